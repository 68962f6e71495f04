# A differential test of Python's transfers and transactions

**Problem.** `mv`, `cp`, `get` and transactions had a test for each known case, and the testers kept finding cases beside them.

**Design.** `python/tests/test_differential.py` runs 25 seeded steps on the file system and on a local directory, and compares all files after each.

| Step | Reference |
|---|---|
| `cp`, `mv` or `get` of a file, a list, two lists, a glob or a tree | The pairs that fsspec's generic copy derives from the local directory. If one pair would replace another's source or result, the call must be refused and change nothing. |
| A transaction with writes from its own thread, a pool and signal handlers, nested starts, and a commit or a rollback | A transaction of `LocalFileSystem`, outside which the handlers write |

`LocalFileSystem.mv` is no reference: it takes one path, and in fsspec 2025.3.0 it makes no parent directory, which failed 149 of 200 seeds in my first version.
No file has a commit marker's name, because a recent marker delays each transfer by a second. `test_transfer_plans.py` covers markers, and `test_transactions.py` the races of threads.

**Results.** All six default seeds fail with the package of 0.2.0. With the fixes, 200 seeds passed with fsspec 2026.9.0 on Python 3.12, and with 2025.3.0 on Python 3.11.
It found no further bug. `DIFFERENTIAL_SEED_COUNT` sets the number of seeds. CI runs only the newest fsspec.

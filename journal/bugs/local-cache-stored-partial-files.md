# Under simplecache::, partial files were stored or served, and compressed ones were lost

**Found by** the testers of the follow-up fixes and of the clients, and by reading fsspec's classes for the fix.

**How it showed.**

| Program | Result |
|---|---|
| A block raises inside a transaction that goes on, a text file is in an `ExitStack`, or `DataFrame.to_csv` fails | The partial file replaced the object |
| `open(path, "w", compression="gzip")`, also under `filecache::` | Nothing was stored, and nothing raised |
| A text file is dropped unclosed | Its finalizer uploaded it |
| A block raises or an upload fails, and the path is read | The local cache served the bytes that were not stored |
| A download fails, and the path is read again | The local cache served 0 of 20 MiB as the whole file |
| A transaction's upload fails | Later writes stayed in that transaction, and were never stored |
| A transaction ends while a file is open, or `open_files` ends | The file was uploaded without its buffered bytes. `open_files` then uploaded it again. |
| An append through `open_files`, or any append with fsspec 2025.3 | The appended bytes replaced the object |

**Cause.** fsspec's `LocalTempFile` and `WriteCachedTransaction` ignore exceptions, and write straight to the cached copy. They do that above every file system.

**Failed attempt.** `put_file` looked for the failed block [on the stack](python-close-misjudged.md). Each way to close a file needed its own rule, and a transaction uploads when the block is long over.
No call reaches this package at the moment that the block fails.

**Fix** (`python/src/ringcache/_local_cache.py`). Above this file system, and no other, subclasses take the place of the two classes. The file shares `AtomicWriter` with the package's own,
so one set of rules decides what a `close` does, and a discarded file leaves the local cache. `get_file` removes a file that it has created and not completed.
Replacing the names in fsspec's module was rejected, because pickles and `isinstance` refer to them, so `__new__` selects the class. A download to a temporary name was rejected,
because programs download into a `NamedTemporaryFile` that they hold open.

**Tests.** In `test_local_cache.py`, 16 cases failed without the fix, and the append failed with fsspec 2025.3. The tester's script holds.

**Cost.** The package depends on two more of fsspec's classes. Under a local cache, a program must close its files, `commit` them in a handler, and close them before a transaction ends.
A process that is killed during a download still leaves a partial file in a lasting `cache_storage`, as above any file system.
fsspec 2025.3 opens a file in mode `r+b` without its `LocalTempFile`, and never uploads it. 2026.9 does.

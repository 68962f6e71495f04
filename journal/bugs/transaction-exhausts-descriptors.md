# A transaction holds a descriptor for each file

**Found by** the tester of the clients.

**How it showed.** Under a limit of 1,024 descriptors, a transaction of small files failed with `EMFILE` at its 1,018th file.

**Cause.** Each closed `FileWriter` keeps its session with the sidecar until the commit.

**Fix.** A closed file below 1 MiB has all of its bytes in Python's buffer. It gives up its session, and starts another at the commit. That costs one more socket and one more call of the sidecar for each.

**Test.** `test_transaction_has_more_files_than_descriptors` in `python/tests/test_transactions.py` failed without the fix.

**Still open.** A larger file keeps its session, and one in a mode that appends or seeks keeps its temporary file (`test_large_or_spooled_files_of_a_transaction_hold_no_descriptors`, expected to fail).
The sidecar would have to hold several uploads for one session, which needs a new protocol version. That was not tried. The failure is an error, and stores nothing.

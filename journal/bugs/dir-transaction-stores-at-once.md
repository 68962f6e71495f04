# A transaction of `dir::` stores each file at once

**Found by** the tester of the clients. **Open.**

**How it showed.** A transaction of `dir::ringcache://` wrote `_SUCCESS` and then raised. The marker stayed in the store. s3fs does the same.

**Cause.** fsspec's `DirFileSystem` starts a transaction of its own, but opens files on the wrapped file system, which has none.

**Test.** `test_failed_transaction_of_dir_wrapper_stores_nothing` in `python/tests/test_known_issues_of_transfers.py` is expected to fail.

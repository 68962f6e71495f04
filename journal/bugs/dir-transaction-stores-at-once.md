# A transaction of `dir::` stores each file at once

**Found by** the tester of the clients.

**How it showed.** A transaction of `dir::ringcache://` wrote `_SUCCESS` and then raised. The marker stayed in the store. s3fs does the same.

**Cause.** fsspec's `DirFileSystem` starts a transaction of its own, but opens files on the wrapped file system, which has none.

**Fix.** Above this file system, the wrapper's `transaction`, `start_transaction` and `end_transaction` are those of the wrapped one.

**Test.** `test_failed_transaction_of_dir_wrapper_stores_nothing` failed without the fix. The tester's script holds.

# A partly stored transaction raised an error that means "not applied"

**Found by** the tester of the clients.

**How it showed.** A transaction appended to two files, and another client to the second. The commit raised `VersionChangedError` after it had stored the first, so the advised
repetition appended that row twice.

**Cause.** The commit passed on the error of the file that failed. So did `open_files`, `put` and `pipe`.

**Fix.** Each writer records its path when it is stored. Once one of these four calls has a record, any failure becomes an `InternalError` that names the stored paths,
with the failure as its `__cause__`. Counting the calls of `pipe_file` instead would be wrong inside a transaction, where they store nothing.

**Tests.** `test_partly_stored_transaction_has_an_unknown_outcome` and `test_call_on_several_files_reports_a_partial_outcome` failed without the fix. The tester's script holds.
Four tests of the order of markers expected `PermissionError` after a stored file. They now expect it as the cause.

**Cost.** A program that catches `PermissionError` or `FileExistsError` of such a call gets it only for the first file.

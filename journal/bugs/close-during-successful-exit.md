# Python discarded a file that was closed during sys.exit(0)

**Found by** the tester of the clients' fixes.

**How it showed.** `finally: file.close()` stored nothing, with exit status 0. A transaction with a retried `with` block committed in part. The fix of cleanup had introduced both.

**Cause.** Every exception counted as a failure, and the transaction committed a discarded file, which raises.

**Fix.** `SystemExit` with status 0 is no failure, unless its traceback has a signal handler, which interrupts a file at any byte. A transaction leaves out discarded files.

**Tests.** `test_close_during_an_exit` and `test_transaction_leaves_out_a_discarded_file` failed without the fix. The tester's cases hold.

**Cost.** A program that calls `sys.exit(0)` in the middle of a file, and closes it, stores that part.

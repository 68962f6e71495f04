# Python discarded a file that was closed during sys.exit(0)

**Found by** the tester of the clients' fixes.

**How it showed.** `finally: file.close()` stored nothing, with exit status 0. A transaction with a retried `with` block committed in part. The fix of cleanup had introduced both.

**Cause.** Every exception counted as a failure, and the transaction committed a discarded file, which raises.

**Fix.** `close` raises `RuntimeError`, so the status is 1. A first attempt stored the file, and [stored partial ones too](exit-after-interrupt-stores-partial-file.md). A transaction leaves out discarded files.

**Tests.** `test_close_during_an_exit` and `test_transaction_leaves_out_a_discarded_file` failed without the fix. The tester's cases hold.

**Cost.** The program must close the file before `sys.exit(0)`.

# Python discarded a file that was closed during sys.exit(0)

**Found by** the tester of the clients' fixes.

**How it showed.** `finally: file.close()` stored nothing, with exit status 0. A transaction with a retried `with` block committed in part. The fix of cleanup had introduced both.

**Cause.** Every exception counted as a failure, and the transaction committed a discarded file, which raises.

**Fix.** `close` raises `RuntimeError`, so the status is 1. A first attempt stored the file, and [stored partial ones too](exit-after-interrupt-stores-partial-file.md). A transaction leaves out discarded files.

**Tests.** `test_close_during_an_exit` and `test_transaction_leaves_out_a_discarded_file` failed without the fix. The tester's cases hold.

**Cost.** The program must close the file before `sys.exit(0)`.

## An exit inside a block

**Found by** the tester of the clients, as a lead. `sys.exit(0)` inside `with file_system.open(...)` or a transaction discarded the file with status 0, and without a warning.

**Cause.** Only `close` had the check, and a block's `__exit__` does not call it.

**Fix.** Blocks and transactions share the check. It now raises `SystemExit` with a message, which has status 1, instead of `RuntimeError`: `Client.write` has such a block, and a retry loop's
`except Exception` would have swallowed the exit of a `SIGTERM` handler.

**Test.** Four cases of `test_exit_inside_a_block` failed without the fix.

**Cost.** A signal handler's `sys.exit(0)` that interrupts a write ends the process with status 1.

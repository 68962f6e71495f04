# sys.exit(0) after an interrupt stored a partial file

**Found by** the second tester of the clients' fixes.

**How it showed.** A program that answered Ctrl-C, an error or an asyncio signal with `sys.exit(0)` inside `with fsspec.open(...)` replaced a good object with a partial one.

**Cause.** An [earlier fix](close-during-successful-exit.md) took `sys.exit(0)` for success unless it recognized a signal handler. The exit status does not tell whether a file is complete.

**Fix.** That exception to the rule is gone: `close` during any exit discards the file. It raises `RuntimeError` in place of an exit with status 0, so the discard is not reported as success.

**Tests.** `test_close_during_an_exit` failed without the fix. The tester's case holds.

**Cost.** A program that relies on `finally` to store a file during `sys.exit(0)` must close or commit it first. A graceful shutdown that discards a file in `close` has status 1.

# close discarded a file for an exception raised before its open

**Found by** the second tester of the clients' fixes.

**How it showed.** An `except` block closed checkpoints that pool threads had opened, and `close` discarded them.

**Cause.** The closing thread's exception was compared with the opening thread's.

**Fix.** The open records the exception of every thread, and `close` compares its own thread's.

**Tests.** `test_handler_stores_a_file_that_another_thread_has_opened_since` failed without the fix. The tester's case holds.

**Cost.** On Python 3.11, garbage collection is disabled during that call. Only Python 3.12 was run.

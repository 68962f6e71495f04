# Two more kinds of cleanup in Python stored partial files

**Found by** the tester of the clients' fixes.

**How it showed.** A dropped `TextIOWrapper` around a gzip file stored a truncated archive. So did a `close` in `finally` in another thread than the opener.

**Cause.** The compressed writer did not learn of its wrapper's finalizer, and only the opening thread's exception counted.

**Fix.** The layers forward `_dealloc_warn`, and an exception counts in every thread.

**Tests.** `test_unclosed_writer_is_discarded_with_a_warning` (gzip wrapper) and `test_cleanup_in_another_thread_leaves_the_object` failed without the fix. The tester's cases hold.

**Cost.** A thread that closes another's file while it handles an unrelated exception must call `commit`.

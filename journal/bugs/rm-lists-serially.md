# fsspec's rm listed directories one after another

**Found by** the tester of the clients' fixes.

**How it showed.** 600 absent paths took 17.7 s instead of 2.2 s.

**Cause.** The fix of `rm` at exit, where no thread can start, had removed the thread pool.

**Fix.** The listings are sent on 32 sessions at a time, without threads.

**Tests.** `test_rm_lists_directories_concurrently` failed without the fix. The tester's case takes 2.8 s.

**Cost.** Up to 32 sockets to the sidecar.

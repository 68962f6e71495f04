# Concurrent globs exhaust the descriptors of a Python process

**Found by** the tester of [concurrent listings](../python-small-requests.md). It was new with them.

**How it showed.** 64 threads each globbed a table of 40 partitions, at a limit of 1,024 descriptors. In two runs, 4 and 8 globs raised `EMFILE`, and 1,013 and 968 descriptors stayed open.
With d893da3a, all succeeded and 79 stayed open. 32 threads succeeded, and kept 545 to 690.

**Cause.** `Client._list_directories` takes up to 32 sessions for each call, with no bound for the process. `Session.release` then keeps all of them in the pool.

**Fix.** A call always sends one listing, and all calls of a process share 31 more. A call takes what is free for each batch and never waits, so a stalled glob
blocks no other, and a signal handler cannot deadlock. A fork starts with all of them. The 64 threads now succeed, and 110 descriptors stay open.

**Cost.** While one glob has the 31, another lists one directory at a time, as all did in d893da3a.

**Test.** `test_concurrent_globs_share_a_bound_on_descriptors`. Without the fix, it counted 272 descriptors where 89 are allowed.

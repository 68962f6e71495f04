# Concurrent globs exhaust the descriptors of a Python process

**Found by** the tester of [concurrent listings](../python-small-requests.md). **Open.** It is new with them.

**How it showed.** 64 threads each globbed a table of 40 partitions, at a limit of 1,024 descriptors. In two runs, 4 and 8 globs raised `EMFILE`, and 1,013 and 968 descriptors stayed open.
With d893da3a, all succeeded and 79 stayed open. 32 threads succeeded, and kept 545 to 690.

**Cause.** `Client._list_directories` takes up to 32 sessions for each call, with no bound for the process. `Session.release` then keeps all of them in the pool.

**Test.** `test_concurrent_globs_share_a_bound_on_descriptors`.

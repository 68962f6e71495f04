# An outer cache serves a write that was rolled back

Open. Found by the last tester of the Python package. Under two nested local caches, a file is written and read through the outer one in a transaction of the inner one. After the rollback, the outer cache still returns those bytes.

**Cause.** `record_change` registers a copy only with the transaction of the chain's last file system, and not with that of a local cache in between.

**No fix was attempted.** The end of a local cache's transaction would have to expire the copies of the caches above it. That was judged too large a change to make without a further test by someone else.

**Test.** `test_read_follows_the_rollback_of_an_inner_transaction`, marked as expected to fail.

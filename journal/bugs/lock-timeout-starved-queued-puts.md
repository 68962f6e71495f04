# Small writes starved the queued PUTs of their key

**Found by** the second tester of the endpoint's fixes. It came with [a bound on the wait for a path's lock](slow-uploads-blocked-other-writes.md).

**How it showed.** 24 PUTs of one key had a transfer of 4 s each, and a small PUT followed every 2 s. No large PUT succeeded after 45 s, and 13 got 503.

**Cause.** The 45 s covered the whole queue. Each small write then overtook the lock's holder, which queued again, so the queue never got shorter.

**Fix.** The bound is removed. A small write again waits for all earlier transfers.

**Test.** `TestSmallWritesDoNotStarveLargePuts` fails without the fix.

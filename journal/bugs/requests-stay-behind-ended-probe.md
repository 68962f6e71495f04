# Store requests stayed queued after a latency probe had ended

**Found by** `TestMover`, whose cases hold 32 DELETEs at the store. With three test processes on one core, 1 of 6 runs failed: only 16 DELETEs were sent, and the next got `SlowDown` after 18 s.

**Cause.** A probe halves the scheduler's window for up to 1 s. Only a response or a new request dispatched the queue afterwards. A worker with no other traffic, whose requests in flight all hung, had neither.

**Wrong guess.** The window had shrunk to its minimum of 32. That would have stopped the 33rd request, not the 17th.

**Fix.** A probe that has filled its window starts a timer for 1.5 s into its period. By then a response has dispatched the queue of any busy worker, whose schedule therefore does not change.

**Failed attempts.** Earlier timers also ended the stall, but shifted the schedule of two seeded tests, which then failed. Neither test nor seed was changed.

- With timers of 50 ms or 1 s, the case of `TestConcurrencyFollowsTheStore` with a latency of 500 ms had 1.003% timeouts against 1%. That case is at its limits: without any timer, two of six seeds of the model miss one.
- With a timer at the probe's end, `TestLoadOfOverlappingListingsWithFaults` met [a bug that other seeds show without it](overlapping-listings-leave-key-uncached.md).

**Test.** `TestRequestsBehindAProbeAreSentWithoutAResponse` admitted 16 of 32 requests without the fix.

**Cost.** One timer per probe that limits requests. In the stall, a request still waits up to 1.5 s.

# Two abandoned requests put admission into a lasting collapse

**Found by** the tester of the cluster fixes, on real processes. The bug was never released.

**How it showed.** 1,000 clients with a timeout of 10 s sent PUTs that took 1.8 s at the store. After another access key had abandoned two HEADs,
about 55% timed out, and 60 a second succeeded instead of 540, still after 100 s.

**Cause.** The attempted fix for [calls that are always slow](admission-stays-at-its-minimum.md) learned a longer target run time, and so a longer slot time.
Starts fell from 80 to 36 a second, and the limit grew just enough that the queue was no longer released at the end of the overload. The resulting
timeouts renewed the overload and discarded the learned time, and the cycle repeated. Its tests had only a fixed arrival rate, not a fixed number of clients.

**Fix.** The learned target is removed. The fairness between access keys and the rule for a release's late calls do not depend on it, and remain.

**The same cause** let hanging calls hold their slots longer, as the tester suspected. Another key's HEAD took 1.8 s on a real worker, and now takes 0.13 s (one run each).
In the model it waited 5 s, and now at most 0.8 s.

**Tests.** `TestAbandonedCallsOfAnotherKeyFailNoSlowCall` (4,961 failed calls before) and `TestHangingCallsHoldSlotsBrieflyAfterSlowCalls` failed without the fix.
The tester's script has no failed PUT, and the full rate after 15 s. Its variant with 1,200 clients, 2.9 s and continual abandoned requests has none either, at 80 a second.

**Cost.** The bug of the calls that are always slow is open again.

# Admission lets go of a saturated worker whose clients never time out

**Fixed** by [admission by queueing](../admission-by-queueing.md). The rest describes the earlier rule.

**Found by** the restoration of a test that was deleted with the [learned baseline](admission-baseline-collapse.md). It was seen only in the model.

**How it shows.** A worker that completes 100 calls a second is offered 1,000, after one call was shed. With a client timeout of 1 s, over 90% of its capacity is useful.
Without a timeout, no call completes from the 10th to the 30th second, and the worker does not count as overloaded.

**Cause.** The overload ends after 4 s, just before the queue would overflow, and the waiting calls are all started. Only a call that is abandoned or shed, or a full heap, starts the next one.
The model has none of these. A real worker would reach its memory limit, which was not run.

**Failed attempt.** The learned baseline passed this case, and was undone for a worse bug.
Keeping the limit for as long as calls wait, however low it is, passes it too. Calls that are slow at any concurrency then fail:
`TestLimitEndsForCallsThatAreAlwaysSlow` fails, and `TestAbandonedCallsOfAnotherKeyFailNoSlowCall` has 256 failed calls. At the minimum limit, both loads show the same run time and queue.

**Tests.** `TestSaturatedWorkerKeepsItsLimitAndStaysUseful` has the case with timeouts, and `TestKnownIssueSaturatedWorkerWithoutTimeoutsLosesItsLimit` the other.

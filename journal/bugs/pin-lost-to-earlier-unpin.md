# An acknowledged pin lost to an earlier unpin

**Found by** the tester of the operator's tools.

**How it showed.** A prefix was pinned and unpinned, and all workers were stopped. One started with a new data directory, and acknowledged a new pin of that prefix. When the others started, the pin was gone.

**Cause.** A change got the revision after the highest that the running workers knew, here 1. An unpin could lose to an earlier pin in the same way.

**Fix.** A revision is also at least the wall clock's time in microseconds. Among workers that have exchanged their rules, the order still needs no clock.

**Rejected.** The [version vector](returning-worker-restored-pins.md) could let a pin outlast any removal that has not seen it. But removals of earlier releases have no vector, so their pins would return.

**Test.** `TestChangeAtNewWorkerSupersedesEarlierOnes` failed without the fix, and `TestChangeSupersedesRuleOfClockThatIsAhead` guards the other side. The tester's script holds.

**Cost.** None. Two changes at workers that have not met are ordered by their clocks, so those must agree within the time between the changes.

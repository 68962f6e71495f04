# During a store outage, `drain` said that the worker had left the ring

**Found by** the tester of the operator's tools.

**How it showed.** With the store paused, `drain` printed "has left the ring", and the ring document still had the worker. It was removed 0.2 s after the outage.

**Cause.** A draining worker ends after about 5 s even if it has seen no epoch without it, and the call did not say which had happened.

**Fix.** The command reports that the removal is unconfirmed. It still succeeds, because the worker serves nothing and can be stopped.

**Test.** `TestDrainWithoutStoreReportsNoRemoval`. The earlier message was reproduced with separate processes.
The tester of the core's fixes found that `--json` still hid the difference. It now has `is_removal_confirmed`, and `TestDrainReportsRemovalInJSON` failed without that.

**Cost.** None.

**A repeated `drain`** still says that the removal is unconfirmed, and `status` keeps that worker's last error of the store, as the same tester saw 15 s after the outage.
A drained worker no longer reads the ring document, so both report what it saw last. Neither claims a removal that has not happened, so they stay, and the manual says to read the other workers' epoch in `status`.

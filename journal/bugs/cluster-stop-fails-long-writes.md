# SIGTERM to every worker failed long uploads

**Found by** the tester of the cluster fixes.

**How it showed.** Three workers each received a PUT of 30 s, and all got SIGTERM. Each PUT was stored, and failed with 500 after 57 s.

**Cause.** [After 20 s](drain-fails-long-writes.md) each worker saw the others in the ring and left, so no ring remained for the writes' syncs.

**Fix.** A worker with unfinished requests leaves only once another member reports that it is not draining. It asks every second.

**Test.** `TestStoppingClusterFinishesLongWritesOfEveryWorker` failed without the fix. The tester's script holds.

**Cost.** While all members drain, they stay in the ring for up to 15 minutes, and each asks every other once a second. Not measured on a large ring.

**The others stop later.** A worker that has left does not return. If the others were stopped over 20 s after it, and exited before its write ended, the write was stored and
failed with 500. It now renews a hold on one member every second, in place of asking for its status. That member's drain waits for the hold as for a write of its own, and
so holds another member before it leaves. `TestLastWorkerWaitsForAWriteOutsideTheRing` replaces the test that was expected to fail, and fails if the member ignores the hold. The cost is that the held member
exits only up to 5 s after that write, even if others stay.

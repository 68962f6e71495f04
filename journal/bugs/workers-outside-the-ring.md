# A worker outside the ring names no member, and misses `evict`

**Found by** the tester of the operator's tools. The first is fixed, and the second is open.

**A drained endpoint.** If every member that an idle client knows has been drained, and its `--endpoints` too, it got 503 until one of them was a member again.
A drained worker answered a request for the ring as a stopped one would: with no ring. Naming the last epoch that it saw was rejected: it never learns of a
deleted document or of a restore, and a client would take that epoch for its ring's successor. It now passes the question on to a member of its own branch, and returns the answer
only if that is a later epoch of the client's cluster. `TestIdleClientFindsTheRingThroughADrainedWorker` failed without that.

**`evict`.** It reaches the members. A drained or stopped worker keeps its disk tier, and 14 of 20 evicted objects returned with it. Blocks are stored by version, so no answer
is wrong. A fix needs a stored record of evictions, like that of pins. `TestKnownIssueEvictMissesWorkerOutsideRing` shows it.

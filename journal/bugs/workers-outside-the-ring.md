# A worker outside the ring names no member, and misses `evict`

**Found by** the tester of the operator's tools. Both are open, and no fix was built.

**A drained endpoint.** If every member that an idle client knows has been drained, and its `--endpoints` too, it gets 503 until one of them is a member again.
A drained worker answers a request for the ring as a stopped one would: with no ring. It could name the last epoch that it saw, but it never learns of a later one, of a
deleted document or of a restore, and a client would take that epoch for its ring's successor. That would also help only until the worker is stopped, which is what it was drained for.
`TestKnownIssueDrainedEndpointNamesNoMember` shows it.

**`evict`.** It reaches the members. A drained or stopped worker keeps its disk tier, and 14 of 20 evicted objects returned with it. Blocks are stored by version, so no answer
is wrong. A fix needs a stored record of evictions, like that of pins. `TestKnownIssueEvictMissesWorkerOutsideRing` shows it.

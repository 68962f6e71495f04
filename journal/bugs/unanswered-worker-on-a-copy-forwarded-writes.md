# An unanswered worker on a copy of the store forwarded writes to the original

**Found by** the tester of the ring's fixes. A member was restarted with `--store-endpoint` set to a copy. If the members that it asked
first had left, or their store was slow, 20 to 28 of about 73 acknowledged PUTs went to the original store.

**Cause.** A joiner that finds its own ID in the document and gets no answer within about 0.7 s replaces its predecessor by its own put.
That epoch kept the original's members, and the router forwarded writes to them until they were removed. Join tokens protected only
the joins that a member writes.

**Fix.** A joiner adds itself only beside members that have its store endpoint (S8). Otherwise it needs a member's answer, or an
unanswered liveness probe, after which it replaces all members.

**A copy under the original's URL** has the same endpoint hash, and stayed open at first. Without any join beside silent members, every restart
after a crash of all workers would miss the promised 12 s. Withholding the ring from the router would not protect a second worker that joins
on the copy. Now the epoch in which the worker adds itself starts a [branch](other-cluster-at-reused-address.md), which the original's members
have never read, so they refuse its router's connections (S12). `TestScriptUnansweredWorkerOnCopyAtOriginalStoreURLHasItsOwnBranch` fails under
the mutation of S12, and `TestCopyAtOriginalStoreURLGetsNoCall` checks a worker's router.

**Tests.** `TestScriptUnansweredWorkerOnCopyAdoptsNoOriginalMember` fails under the new mutation of S8. In the tester's script, with
either trigger, the worker is rejected and acknowledges nothing.

**Cost.** After a crash of all workers, those with differing or changed store endpoints serve after 15.6 s in the simulator
(`TestScriptWorkersWithDistinctStoreEndpointsRecoverFromCrash`). In the fault suite, where each worker has its own proxy to the store,
the slowest read after all were killed took 18.0 s, in one run on a loaded machine.

**With real processes**, a proxy gave the original and the copy one URL, and the members were paused until the restarted worker had added itself. Before
branches, 20 of its 50 acknowledged PUTs were in the original, and 11 of a gateway's 50 in the copy. With them, none was misplaced in three runs.
Where the worker added itself on the original store, which starts a branch too, all 100 PUTs succeeded within 0.6 s.

# A purge misses a copy that is still running

**Found by** the tester of the core.

**How it showed.** A delete got 503 while its copy to the trash continued. `rm --permanent`, `trash purge` and `evict` then exited with 0, and the store committed the copy afterwards.
That takes a store whose copy reads its source first and commits last, such as the sharded emulator.

**Cause.** `purgePage` aborts multipart copies, and neither waits for nor cancels a single CopyObject. `copyVersion` looks at the source afterwards only if the copy has another ETag.

The tester of the operator's tools needed no fault: Ctrl-C on the `rm` of 250 MiB was enough, also on versitygw.

**Fix.** A purge first asks every member of the current ring to wait for its copies of the selection, since any worker can have served the delete. Cancelling them would not do: the store can commit a request
whose connection has closed. For that reason a worker also remembers, for the 15 minutes in which a store can apply it, each request of a copy whose outcome is unknown.
If a copy has not ended in 20 s, or has such a request, the purge deletes the other copies and fails.

**Tests.** `TestPurgeWaitsForRunningCopy` and `TestPurgeFailsWhileTheStoreCanApplyACopy` each fail with their check removed. The script with Ctrl-C holds. The one that keeps the copy held expects the purge to succeed, and now gets that error.

**Cost.** By counting: one call to each member. After a copy has lost its response or got a 500, a purge of its path fails for 15 minutes.

**Still open.** A worker that has crashed or left the ring takes that knowledge with it (`TestKnownIssuePurgeMissesCopyOfDepartedWorker`). The store shows a CopyObject in progress to nobody, so such a history
looks like one without a copy. Two remedies were rejected for their cost, and not built: a multipart upload for every copy, which a purge can abort, takes three requests instead of one;
and failing every purge for 15 minutes after any departure would stop erasure in a cluster that scales.

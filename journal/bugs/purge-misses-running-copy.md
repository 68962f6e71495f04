# A purge misses a copy that is still running

**Found by** the tester of the core. It is open.

**How it showed.** A delete got 503 while its copy to the trash continued. `rm --permanent`, `trash purge` and `evict` then exited with 0, and the store committed the copy afterwards.
That takes a store whose copy reads its source first and commits last, such as the sharded emulator.

**Cause.** `purgePage` aborts multipart copies, and neither waits for nor cancels a single CopyObject. `copyVersion` looks at the source afterwards only if the copy has another ETag.

**Test.** `TestKnownIssuePurgeMissesRunningCopy`.

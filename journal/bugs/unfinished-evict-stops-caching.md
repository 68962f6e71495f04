# A worker that misses the end of an `evict` does not cache its selection

**Found by** the tester of the fixes of access and erasure. It is new with [the refusals](evict-missed-blocks-in-transit.md).

**How it showed.** One of three workers was paused during an `evict`, which succeeded. After the worker's return and a second `evict`, `preload` failed for 39 of 100 objects, and suggested that they do not fit.
After SIGKILL of the command it failed for all.

**Cause.** Only the same command's last step, or 15 minutes, end a refusal. That step goes only to the members of the current ring.

**Fix.** The last step is gone. A refusal ends when its worker applies the entry, which every member has erased by then, or else 30 s after that worker's walk.
If the entry comes later, the worker walks again, and keeps the pinned blocks of existing objects.

**Tests.** `TestCachingResumesAfterKilledEvict` was the tester's marked test. `TestErasureWhoseRefusalHasEndedIsRepeated` covers the late entry.

**Cost.** A second walk on each worker that finishes over 30 s before the slowest. A failed `evict` keeps its selection uncached for 30 s.

# A hung disk tier made writes hang

**Found by** the tester of the fixes to the data path. The fix for [cached attributes](attributes-cached-forever.md) caused it.

**How it showed.** With one worker's disk frozen, four of 24 writes and syncs of cached objects got no response in 75 s, although
that worker left the ring after 7 s. The store had applied the writes.

**Cause.** A sync removes final attributes by writing their block again, and it waited for that disk write without a timeout. So did
the store response that replaces them, and a block from a peer. If the disk was too busy to read the block, the attributes stayed.

**Fix.** All three wait as a fetch does, for at most 2 s per block. After that, or if the block cannot be read, it leaves the disk tier's
index, which needs no disk operation. A read that ends later does not put it back into memory.

**Tests.** `TestHungDiskWriteDoesNotBlockASyncOrABlockFromAPeer`, `TestAttributesAreRemovedFromABusyDisk` and
`TestHungReadDoesNotRestoreADiscardedBlock` failed without the fix. In the tester's case all 24 requests succeed, the slowest in 2.0 s.

**Cost.** Two goroutines for each sync and each store response, and a refetch of the discarded blocks.

A worker that is killed while its disk hangs finds the old block at its next start, but [no longer uses its attributes](attributes-cached-forever.md).

A sync has since [stopped using the disk](late-disk-write-restores-attributes.md), which removed those goroutines and refetches.

# A large listing evicted pinned blocks

**Found by** the tester of the operator's tools.

**How it showed.** A listing of 3 million other objects left 14,733 of 70,000 pinned files on an almost empty disk tier, and 212 of 400
in a memory tier.

**Cause.** Metadata could shrink the block cache's memory to an eighth. That limit also caps the disk tier's index, and pinned
segments were evicted to meet it.

**Fix.** The block cache keeps the memory that its pins need, and metadata's limit falls by as much. Admitting pins only against
the smallest tier would have cut the documented 75% to about 10%.

**Tests.** `TestListingEvictsNoPinnedBlock` failed in 4 of 4 runs without the fix. Also `TestPinnedMemoryKeepsEveryPinnedBlock`.
The tester's cases now keep every pinned file.

**Cost.** A worker with many pins caches less metadata, down to a ninth of the shared memory.

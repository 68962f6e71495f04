# A join during a drain stranded blocks

**Found by** the tester of the operator's tools.

**How it showed.** If the replacement started while a drain moved blocks, 106 to 163 of 6,000 pinned files were at no holder afterwards.

**Cause.** A worker that has left keeps its last ring. Its recipients accepted the joiner's blocks after their own pass for the
joiner had gone by.

**Fix.** A recipient that gets blocks of another holder repeats its pass for that one. The donor needs no newer ring.

**Test.** `TestBlocksOfADrainReachALaterJoiner` failed without the fix. The tester's case now keeps all 6,000.

**Cost.** Those blocks move twice, and each repeated pass walks the cache.

# An interrupted `evict` of over 8,192 paths empties every worker

**Found by** the tester of the fixes of access and erasure. It is new with [the log of erasures](evict-missed-blocks-in-transit.md).

**How it showed.** A key with a grant on one directory evicted 9,000 paths, and the command got SIGINT during the PUT of the log. 13 s later no worker had any of 200 other objects, 100 of them pinned.

**Cause.** Such an entry has no digests. The last step makes a worker forget that it has erased that selection, so its next poll takes the entry for a missed one.

**Fix.** The command splits its selection into entries of at most 8,192 paths, and workers refuse a larger one. A worker also remembers its own walk until it applies the entry.

**Test.** `TestInterruptedEvictKeepsOtherBlocks` was the tester's marked test.

**Cost.** One walk for each 8,192 paths, instead of one for each 2 MiB of them.

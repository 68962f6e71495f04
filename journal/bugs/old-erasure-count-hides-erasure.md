# A stopped worker misses an erasure after the control prefix was emptied

**Found by** the tester of the fixes of access and erasure. [The log of erasures](evict-missed-blocks-in-transit.md) does not cover it.

**How it showed.** A cluster ran one `evict`, and was restarted with an empty control prefix. A worker was then stopped during an erasure. It came back with 43 erased files, and kept them.

**Cause.** `erasure-count` does not identify its log, so a count of 1 from the old log skips the first entry of the new one. A start without a log does not reset it.

**Fix.** The file also has the ID of the last entry, and counts as 0 unless the log has that ID at that position.

**Test.** `TestOldErasureCountHidesNoNewErasure` was the tester's marked test. The fix costs nothing.

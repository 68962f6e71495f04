# Overwrites failed for good after the spool directory was removed

**Found by** the testers of the operator's tools and of the data path.

**Cause.** The directory was created only at start. Without it a body could not be resent, and each retry repeated the wrong guess.

**Fix.** It is created before each spool file, at the cost of one `stat`.

**Test.** `TestRemovedSpoolDirectoryIsCreatedAgain`, which failed before. Both scripts hold.

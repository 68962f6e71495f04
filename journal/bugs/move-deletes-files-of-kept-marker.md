# A move kept a rewritten marker and deleted its files

**Found by** the second tester of the clients' fixes.

**How it showed.** A pipeline rewrote `_SUCCESS` during `fs.mv`. The source was left with the new marker, without the older files.

**Cause.** Keeping a changed source counted as success, so the next stage of deletions ran.

**Fix.** A kept marker ends the move with `ErrVersionChanged` if a later stage exists.

**Tests.** `TestMover/keeps_the_files_of_a_marker_that_changes_after_its_copy` failed without the fix. The tester's case holds.

**Cost.** Both trees then remain, and a rename on the mount returns `EBUSY`.

**What remains.** A marker that is written after the move has deleted the old one does not stop the deletion of the files.

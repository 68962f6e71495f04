# A move kept a rewritten marker and deleted its files

**Found by** the second tester of the clients' fixes.

**How it showed.** A pipeline rewrote `_SUCCESS` during `fs.mv`. The source was left with the new marker, without the older files.

**Cause.** Keeping a changed source counted as success, so the next stage of deletions ran.

**Fix.** A kept marker ends the move with `ErrVersionChanged` if a later stage exists.

**Tests.** `TestMover/keeps_the_files_of_a_marker_that_changes_after_its_copy` failed without the fix. The tester's case holds.

**Cost.** Both trees then remain, and a rename on the mount returns `EBUSY`.

## A marker that is written after the old one was deleted

The move went on deleting the files under it, and reported success.

**Fix** (`internal/cli/transfer/markerwatch.go`). Before each deletion, and after the last, the move checks that the markers above the file are still absent, and otherwise
ends with `ErrVersionChanged`. It syncs and lists a marker's name. A stat would count as a lookup that found it absent, so the first lookup of the next run's marker
could miss that.

**Not restored.** The files that were deleted by then, including up to 32 deletions in flight, are only in the destination. Copying them back was rejected: a writer that appends
to the table needs them, and one that replaces the table would publish the old rows beside its own. Both write the same marker. The store has no DELETE that
depends on another key. `TestMover/known_issue:_deletes_no_file_after_its_marker_is_written_again` shows it.

**Tests.** Both cases of `TestMover/stops_at_a_marker_that_is_written_again` failed without the fix.

**Cost.** In a tree with markers, a sync and a listing per marker above each file. Concurrent deletions share them.

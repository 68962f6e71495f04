# Tree copies published the commit marker before the data

**Found by** the tester of the open leads.

**How it showed.** A reader that waited for `_SUCCESS` saw 83 to 200 of 900 files during `cp -r`, and 0 to 2 of 100 during fsspec's `mv`, `cp` and `put`.

**Cause.** `_` and `.` sort before lowercase names, and copies ran in parallel.

**Fix.** `MarkerOrder.GetStage` orders files, then markers from the deepest directory up, with `_SUCCESS`, `_DONE`, `_last_checkpoint` and `version-hint.text` after the
other markers of their depth. No marker is written after a failure. Moves and recursive deletes go in the opposite order.

**Tests.** `TestCpLosesNothing` and `test_marker_is_written_last_and_deleted_first` fail on the previous release, and `TestMover` without the stages.

**Cost.** `rm -r` lists twice. One failed file withholds every marker of that `cp`.

## Markers of `--commit-markers`

Clients knew only the default names. They now read the cluster's patterns from the ring document, at no further request (`transfer.MarkerOrder`). The default names stay markers, for
earlier workers, and come before the cluster's own in a directory if the cluster lacks them. `TestCustomMarkerIsWrittenLastAndDeletedFirst` failed without the fix.

# A move watched one commit marker per directory

**Found by** the tester of the mount's fixes. A directory with `a.done` and `b.done` was renamed, and a producer wrote `a.done` again during the deletions. The rename succeeded, and that marker published 1 of 201 files.

**Cause.** [The watch](move-deletes-files-of-kept-marker.md) kept only the last marker of each directory.

**Fix** (`internal/cli/transfer/markerwatch.go`). It checks every marker after the last deletion, and the last 4 of each directory before each deletion.

**Still open.** At any other marker the move fails only once it has deleted all files. Checking all of them each time takes quadratic time where every file has its own marker.

**Tests.** Both cases of `TestMover/fails_if_the_first_of` failed before the fix. The one with 5 markers also shows what is open. The tester's script holds.

**Cost.** Up to 4 syncs and listings per directory above each file, instead of 1. Concurrent deletions share them.

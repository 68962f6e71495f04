# A move watched one commit marker per directory

**Found by** the tester of the mount's fixes. A directory with `a.done` and `b.done` was renamed, and a producer wrote `a.done` again during the deletions. The rename succeeded, and that marker published 1 of 201 files.

**Cause.** [The watch](move-deletes-files-of-kept-marker.md) kept only the last marker of each directory.

**Fix** (`internal/cli/transfer/markerwatch.go`). It checks every marker after the last deletion, and the last 4 of each directory before each deletion.

**Open at first.** At any other marker the move failed only once it had deleted all files. Checking all of them each time takes quadratic time where every file has its own marker.

**Tests.** Both cases of `TestMover/fails_if_the_first_of` failed before the fix. The tester's script holds.

**Cost.** Up to 4 syncs and listings per directory above each file, instead of 1. Concurrent deletions share them.

## More than 4 markers

**Fix.** Concurrent deletions share one check per directory, of up to 32 markers. With more, the 4 of the highest stages are in every check and the others in rotation. A failed check ends all later deletions, since the next one may select other markers.

**Tests.** `TestMover/fails_if_the_first_of` failed with 5 and with 60 markers before the fix. The case of 5 was the expected failure.
`TestChecksCoverEveryMarker` tests the rotation alone, and replaces a case of 100 markers on a cluster. The case of 60 was removed with it, and restored once a tester had shown that no other test fails if the move bypasses the rotation. On overloaded cores one run with 100 hung, because the move had ended before the store held 32 deletions, and the older case of 4 once
got `SlowDown` after waiting 18 s for the store's capacity. A stall of the store's queue after a latency probe without a response, [since fixed](requests-stay-behind-ended-probe.md), is the likely cause.

**Cost.** Up to 32 syncs and listings per shared check, instead of 4. A move of 400 files with a marker each took 950 LISTs instead of 634, and, with [its last markers in order](marker-precedes-earlier-marker.md),
11.4 s instead of 9.2 s (one run each, on the emulator and busy cores).

**What remains.** With M markers, over 32, a rewrite is found within (M - 4) / 28 checks, each of which admits up to 32 deletions. `TestChecksCoverEveryMarker/100` is expected to fail. Checking all each time is quadratic, and so is one listing
of the directory, which has the files too. No number of checks covers [the deletions in flight](move-deletes-files-of-kept-marker.md).

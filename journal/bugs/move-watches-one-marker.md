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

## More than 32 markers

With M markers, the rotation found a rewrite only within (M - 4) / 28 checks, each of which admitted up to 32 deletions.

**Fix.** The rotation is gone, and each check covers every marker. Above 32, markers with the same parent and first byte share one synced listing of their common prefix. If that shows one of them, fails, or exceeds
31 entries per marker, they are listed one by one as before.

**Rejected.** Always listing them one by one took 33,995 LISTs and 221 s for the move below.

**Tests.** `TestChecksCoverEveryMarker` tested the rotation, and is replaced: on a cluster, the first check after a direct write of a marker must fail. Its cases of 60 and 100 markers failed before.

**Cost.** The move of a Delta log of 1,000 commits and 1,000 `.crc` files took 75 LISTs instead of 2,072, and 37 s longer than its copy instead of 12 s (one run each, at a store latency of 20 ms).
The checks are still quadratic: about one page per 1,000 remaining files of that prefix for each 32 deletions.

No number of checks covers [the deletions in flight](move-deletes-files-of-kept-marker.md).

## The cost with many files (open)

The tester of that fix moved 5,000 files, 100 of which had a marker with the same prefix. The deletions took 135 s instead of 36 s, and with 6,000 files 192 s instead of 42 s. With 1,000 files and 1,000 markers they took 7.5 s either way.
Each check lists the remaining files in sequential pages (`TestKnownIssueMarkerCheckListsRemainingFiles`). The fix stays, because the rotation deleted files under a marker that existed.
Falling back to single listings earlier was not tried: they were the slower form above.

# A copy wrote a custom commit marker although that of a default one had failed

**Found by** the tester of the mount's fixes. With `--commit-markers 'default,READY'`, `cp -r` failed to copy `index.json`, and still wrote `READY`.

**Cause.** All of the cluster's patterns had one stage, so their copies ran concurrently.

**Fix** (`internal/cli/transfer/markers.go`). A custom marker follows every default marker of its directory, as it did without `default`.

**Test.** `TestCustomMarkerFollowsTheDefaultMarkersOfTheCluster` failed before the fix. The tester's script holds.

**Cost.** `_SUCCESS` now precedes the custom markers of its directory on such a cluster.

**Per-file markers, open.** The tester of the follow-up fixes showed the cost of this order: with `--commit-markers 'default,*.ok'`, `_SUCCESS` is copied although the copy of `part.ok` then fails. A pattern does not say
whether its marker publishes one file or the directory, and `matchMarker` assumes the directory. No fix was tried, for lack of time. `TestKnownIssueSuccessMarkerPrecedesPerFileMarker` is marked as expected to fail.

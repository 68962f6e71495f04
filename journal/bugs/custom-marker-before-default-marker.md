# A copy wrote a custom commit marker although that of a default one had failed

**Found by** the tester of the mount's fixes. With `--commit-markers 'default,READY'`, `cp -r` failed to copy `index.json`, and still wrote `READY`.

**Cause.** All of the cluster's patterns had one stage, so their copies ran concurrently.

**Fix** (`internal/cli/transfer/markers.go`). A custom marker follows every default marker of its directory, as it did without `default`.

**Test.** `TestCustomMarkerFollowsTheDefaultMarkersOfTheCluster` failed before the fix. The tester's script holds.

**Cost.** `_SUCCESS` now precedes the custom markers of its directory on such a cluster.

## Per-file markers

The tester of the follow-up fixes showed the cost of this order: with `--commit-markers 'default,*.ok'`, `_SUCCESS` was copied although the copy of `part.ok` then failed.

**Cause.** `matchMarker` assumed that every custom marker publishes its whole directory.

**Fix.** A pattern of one segment that adds an ending to a variable name, as `*.ok` does, is taken for that of one file's marker. It follows the default markers, except those that end a run, such as `_SUCCESS`.
`READY`, `READY-*` and `log/*.ok` stay last. Looking for a sibling with the marker's stem was rejected: the order would depend on the rest of the copy, and `cp -r` streams.

**Tests.** `TestSuccessMarkerFollowsPerFileMarker`, which was the expected failure, and `TestStagesOfCustomMarkers` failed without the fix.

**Cost.** A marker of a whole directory that has such a pattern precedes `_SUCCESS`. It still follows every file and the other default markers.

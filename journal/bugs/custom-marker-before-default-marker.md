# A copy wrote a custom commit marker although that of a default one had failed

**Found by** the tester of the mount's fixes. With `--commit-markers 'default,READY'`, `cp -r` failed to copy `index.json`, and still wrote `READY`.

**Cause.** All of the cluster's patterns had one stage, so their copies ran concurrently.

**Fix** (`internal/cli/transfer/markers.go`). A custom marker follows every default marker of its directory, as it did without `default`.

**Test.** `TestCustomMarkerFollowsTheDefaultMarkersOfTheCluster` failed before the fix. The tester's script holds.

**Cost.** `_SUCCESS` now precedes the custom markers of its directory on such a cluster.

# A read of a marker's tags invalidates its directory

**Found by** the tester of the coherence fixes. It is new with the sync after every store answer.

**How it showed.** Beside 4,000 stats a second of 100,000 files, one client read the tags of an unchanged `index.json` in their directory once a second. That took
38,000 HEADs in 10 s, and none in 0.2.0. GetObjectAttributes does the same, and one copy of the marker took 4,900.

**Cause.** `syncRevealedPath` calls `SyncPath`. `owner.syncPath` takes every sync of a marker for a write, so it syncs the directory and forgets the marker's confirmation.

**Fix.** `Engine.SyncRevealed` revokes only the marker's path and then looks it up, so R14 syncs the directory for a version that the home has not confirmed. The lookup is
no client's, and leaves no tombstone. An answer that shows the marker absent also ends its confirmation. If the lookup fails, the directory is synced as before.

**Rejected.** A strict HEAD through the router needs no new call, but records an absence that no client was told. A sync of the path alone would let
GetObjectAttributes show a new marker before its directory. The simulator catches that one as a mutation.

**Tests.** `TestTagsOfAMarkerSyncItsDirectoryOnlyIfItHasChanged`, three scripts in `revealedmarker_script_test.go` with a mutation each, and about a quarter of the workload's path syncs.

**Cost.** One HEAD for each such answer about a marker. The tester's load took 10 HEADs instead of 38,000, with a marker that was 8 s old at its first read.

**Wrong guess.** My first test and the tester's script read the marker once, 3 s after its write, and still saw a sync: 11,385 HEADs in the script. `maxDateSkew` is 5 s, so
that read confirms nothing, and the next store response for the marker syncs the directory once more, whatever has asked for it.

**Limit.** If the answer shows another version, and the confirmed one is restored with its Last-Modified before the owner's lookup, the directory is not synced. This is by reading.

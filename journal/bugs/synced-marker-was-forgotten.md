# A worker forgot a restored marker once a listing had synced it

**Found by** the tester of the core's history, as a regression of [the comparison of listed markers](new-listing-ignored-shown-marker.md).

**How it showed.** A file and its marker were rolled back in two steps on versioned MinIO. A listing of one key ran between the steps.
After the second step, a HEAD showed the restored marker, and the next one the replaced file.

**Cause.** After a view had synced a marker that differed from its owner's entry, it removed that entry, so that later listings would not sync again. The next restore then had nothing to differ from.

**Fix.** The entry takes the listed version instead. It is expired, so it answers no lookup, and it ends when it would have.

**Tests.** `TestScriptSyncedMarkerIsRememberedForNextRestore` failed with a violation of P6 without the fix, and a mutation of R14 restores the removal. The tester's three cases of two steps hold.

**Cost.** Such an entry stays for up to two staleness bounds, as every other shown marker's does.

## Open: a marker that was shown from a replica

The same script's other three cases still fail (`TestKnownIssueRestoredMarkerWasShownFromAListing`). A hit in a replica records nothing, so the version is forgotten with the replica.
Hits run concurrently, and cannot add an entry.

An attempt left all markers out of replicas. The test then passed, and so did the scripts of markers and of costs. It was dropped without a run of the seeds: by the code, every stat of a listed marker
would then be a call to the view's holder, and would wait while that worker is paused. That would affect every reader of a table's log, for the sake of restores, which `ringcache sync` makes visible.

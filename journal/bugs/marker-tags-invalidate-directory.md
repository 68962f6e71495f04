# A read of a marker's tags invalidates its directory

**Found by** the tester of the coherence fixes. It is new with the sync after every store answer.

**How it showed.** Beside 4,000 stats a second of 100,000 files, one client read the tags of an unchanged `index.json` in their directory once a second. That took
38,000 HEADs in 10 s, and none in 0.2.0. GetObjectAttributes does the same, and one copy of the marker took 4,900.

**Cause.** `syncRevealedPath` calls `SyncPath`. `owner.syncPath` takes every sync of a marker for a write, so it syncs the directory and forgets the marker's confirmation.

**Open.** `TestKnownIssueTagsOfAMarkerInvalidateItsDirectory` shows it.

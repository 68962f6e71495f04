# Each read of a marker under 6 s old synced its directory

**Found by** the tester of the fixes to the data path. The fix for [equal fingerprints](marker-with-equal-fingerprint.md) caused it.

**How it showed.** `run/latest` was written every 5 s and polled ten times a second, beside readers of 100 files in `run/data/`.
In 20 s that took 1,629 store reads in place of 71, and the median listing took 44 ms in place of 1.7 ms.

**Cause.** A worker judged from the store's `Date` whether a further write could get the marker's fingerprint, and had to allow 5 s
for the skew between that header and Last-Modified.

**Fix.** A worker also measures it on its own clock. Every write with one Last-Modified has started 1.1 s after the store first returned
that version, so a sync that starts later is the last one. That assumes that the servers which set Last-Modified agree within 0.1 s.

**Rejected.** One sync for each version lets a reader of the second write see old files. Delaying lookups until one sync can serve them
all would add up to a second to each pass of a listing of a log that is being written.

**Tests.** `TestScriptPolledMarkerIsSyncedForOneSecond` failed without the fix. `TestScriptMarkerPublishesEqualWriteAtEndOfSecond`
checks the period, and R14 has two more mutations. The tester's case takes 415 store reads, and its median listing 2.5 ms.

**What remains.** Each lookup in a version's first 1.1 s still syncs, so a polled marker that is rewritten every second keeps its
directory uncached: 1,660 store reads in 20 s. `TestKnownIssueMarkerRewrittenEachSecondKeepsSyncing` shows that.

A reader of the first write and one of a second with equal bytes get the same response, so fewer syncs break P6 while each lookup shows the store's
latest version. An owner could instead keep showing one version, sync at each lookup for 1.1 s without a HEAD, and then cache it. That was not built:
the marker's entry would have to outlast the sync of its own directory, and a polled marker would be seen up to 30 s later than it is now.

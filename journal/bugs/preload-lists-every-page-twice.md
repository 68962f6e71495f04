# A preload lists every page twice, in sequence

**Found by** the tester of the coherence fixes. It is new with the internal listing of a preload.

**How it showed.** A preload of 60,000 small files took 29 s instead of 17 s in 0.2.0. Repeated at once, it took 25 s instead of 0.6 s. Each sent 120 LISTs for 60 pages.

**Cause.** By reading: an internal listing leaves no record and gets no read-ahead, and its views answer no later page, not even its own. So each page waits for the store.
The two LISTs are those of the loader's two passes.

**Fix.** The later pages of an internal listing leave a record of their own, which lets only another internal listing repeat them from the cache. The first page is unchanged,
because a mount's lookups use it. Letting any internal view answer would have served a preload from the old view of a mount's `stat`.

**Tests.** `TestRepeatedPreloadTakesItsLaterPagesFromTheCache`, and a script and a mutation for the client's first listing that follows.

**Result,** from one run of the tester's script: cold 17.6 s and 61 LISTs, repeated 1.3 s and 2 LISTs.

**Open.** An internal listing still has no read-ahead, whose views would count as a client's. So it takes one LIST's latency for each page, and a pass that outlasts the staleness bound
leaves nothing for the next. The pages of ListObjects (version 1) have none either. `TestKnownIssueListingsWithoutReadAhead` shows both. I did not attempt either fix.

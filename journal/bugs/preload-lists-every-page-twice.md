# A preload lists every page twice, in sequence

**Found by** the tester of the coherence fixes. It is new with the internal listing of a preload.

**How it showed.** A preload of 60,000 small files took 29 s instead of 17 s in 0.2.0. Repeated at once, it took 25 s instead of 0.6 s. Each sent 120 LISTs for 60 pages.

**Cause.** By reading: an internal listing leaves no record and gets no read-ahead, and its views answer no later page, not even its own. So each page waits for the store.
Why there are two LISTs for each page was not examined.

**Open.** `TestKnownIssueRepeatedPreloadListsEveryPageAgain` shows it.

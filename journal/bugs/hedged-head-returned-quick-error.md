# The quick error of a hedged HEAD won over the other request's success

**Found by** a reading of the hedgers. It was on record at `64f86ac`, and was never seen with real processes.

**How it showed.** The HEAD for a page's dirty key is sent again after twice the mean latency. If either request then failed, as one that is shed does at once,
the page got that error although the other would have succeeded.

**Cause.** `runHedged` returned the first result, and did not know which results are errors.

**Fix.** It returns an error only once no request is pending. The hedges of blocks and of pages already ignored the second attempt's error.

**Test.** `TestHedgedRequestFailsOnlyIfEveryCallFails` failed without the fix.

**Cost.** If both requests fail, the error comes with the later one.

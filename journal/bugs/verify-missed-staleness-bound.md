# `verify` passed workers with a staleness bound of an hour

**Found by** the tester of the operator's tools.

**Cause.** Readers listed the quiet keys with random prefixes, delimiters and page sizes. Those listings kept going to the store and replacing
the cached versions, so no quiet key stayed cached for seconds. The fault suite uses the same workload, and so had not checked P3's bound either.

**Fix.** Two further classes of directly written keys lie outside the listed tree. One gets only stats and reads, the other one fixed listing.
Each target has one more reader for them. The existing clients and their mix are unchanged.

**Test.** `TestWorkloadChecksTheStalenessBound` checks 30 s for 50 s. Workers with 45 s gave 270 violations in 51,972 requests, and none before
the fix; workers with 30 s give none. The tester's script holds.

**Cost.** About 9 requests/s for each target at the default bound, and 80 s of two clusters in the tests.

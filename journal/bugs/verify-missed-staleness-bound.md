# `verify` passed workers with a staleness bound of an hour

**Found by** the tester of the operator's tools, and again by the rerun of that tester's script after the first fix.

**Cause.** Readers listed the quiet keys with random prefixes, delimiters and page sizes. Those listings kept going to the store and replacing
the cached versions, so no quiet key stayed cached for seconds. The fault suite uses the same workload, and so had not checked P3's bound either.

**Failed attempt.** Two further classes of directly written keys, the probe keys, were put beside the listed tree, with one more reader for each
target. The test passed, but the command with its defaults still passed workers with an hour in 2 of 3 runs. A log of the workers' LISTs showed why.
The probe keys sorted directly after the `commit-*/` directories, and range sync often put both in one view. Each commit marker syncs its directory,
so that view was refreshed early, about 6, 10, 16, 28 and 52 s into one run, and each refresh showed the direct writes. Three logged runs gave
54, 384 and 2,065 violations.

**Fix.** The probe keys sort after all other objects of the session. Before the clients start, paced stats make range sync open a view at the
first probe key, so later views end there. The setup also reads 32 of the keys and overwrites them, because a longer bound shows only in writes
that come soon after a LIST: workers with 45 s refresh a view after 38 s. The clients and their mix are unchanged.

**Result** of `ringcache verify` with its defaults against a new `ringcache up`, with up to 10 clusters on one overloaded machine:

| Workers' bound | Runs with violations | Violations in a run |
|---|---|---|
| 1 h | 6 of 6 | 2,144 to 2,803 |
| 45 s | 6 of 6 | 69 to 174 |
| 30 s | 0 of 2 | 0 |

A build with a slower setup ran twice on each cluster, so that the second run met the views of the first. It gave 8 of 8, 8 of 8 and 0 of 4.
The separate view depends on range sync's policy, and an older view can already cover the new directory.

**Tests.** `TestProbeKeysSortAfterAllOtherObjects` fails with the first attempt's layout. `TestWorkloadChecksTheStalenessBound` checks 30 s for 50 s,
and fails with the original workload. Workers with 45 s gave 35 to 122 violations in 7 of 7 runs. It does not show the first attempt's defect:
under its lighter load, that attempt found workers with an hour in 4 of 4 runs.

**Cost.** About 9 requests/s for each target at the default bound, about 1 s of setup for each session, and 80 s of two clusters in the tests.

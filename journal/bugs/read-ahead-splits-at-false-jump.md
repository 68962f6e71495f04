# The read-ahead of a listing took an ordinary gap for a jump, and a test was loosened for it

**Found by** the model that checked the changed tests, which saw that the test of a drifting stampede had become a median of five seeds.

**How it showed.** After join tokens had added random draws, that test's seed took 2,608 LISTs for 1,500 pages, against a limit of 2,400.
Two other bad runs had about 700 read-ahead tasks of 1.5 pages each.

**Cause.** The splitter counted a view of two or three keys as a whole page. It then took the gap before them for a jump between runs
of keys, and split the rest of the listing at that width. Each part wastes part of a page.

**Fix.** The splitter measures a view in fractions of a page, and a view under one page cannot narrow the expected page. The test has
its earlier seed and limit again, and takes 2,216 and 2,179 LISTs.

| Hashed keys, 15 seeds | Median | Maximum | Over the limit |
|---|---|---|---|
| Before | 2,310 | 2,786 | 2 |
| Rejected: no refresh of sections that the last client has passed | 2,271 | 2,778 | 5 |
| Only the bound for views of one page; the test's seed took 2,422 | 2,294 | 2,422 | 1 |
| With fractions of a page too | 2,232 | 2,433 | 1 |

**Also rejected.** Separate random sources for join tokens and epoch IDs made this test pass, but changed the runs of all scripts, and
four others failed: `TestScriptCrashCostsRangeSyncNoBurst`, `TestScriptSlowNetworkGetsLongGrants`, `TestScriptSecondEpochWaitsForFirst`
and `TestColdListingOutlastsCrashAndRestartByOneList`. So those depend on their seeds too. Each was then run with 25 other random streams,
in which no promise was broken:

| Script | Failed | Cause |
|---|---|---|
| Long grants | 3 | A round trip from the slow period renewed the 5 s of long grants, for which the script waited exactly. It now lets those end first, and passed 26 of 26. |
| Second epoch | 4 | Its own check found that the removed worker's lease had ended before the race. |
| Crash in range sync | 18 | Its limit of 12 HEADs fits a worker that holds no view, as at its seed: those took 0 to 7. Holders took 4 to 97, within the 120 of the script for them. |
| Cold listing | 16 | Most runs took 1.10 to 1.18 s against 1.1 s, which is within the takeover's 1 s and one LIST. Five took about 2 s: the request reached a restarted worker before its join, and the simulator's client, unlike the real one, does not ask for the ring during a stalled call. With that added for a trial, none exceeded 1.18 s. |

**Tests.** `TestScriptStampedeThatDriftsApartListsEachPageOncePerPeriod` and `TestShortViewShowsNoJump` failed without the fix.

**What remains.** The limit does not hold for every seed. Most of the excess is sections that are listed again for the slowest clients.

## Scripts that depended on their seed

Two of the scripts above need a state that they cannot force: a removed worker that still has its leases, and a worker without a view. Each now runs one seed after another
until it has reached that state twice, and a failure with any seed fails it. Their limits are unchanged, and the first still fails if settlement ignores earlier epochs.

| Script | Failed random streams before | Now |
|---|---|---|
| Second epoch | 4 of 25 | 0 of 26 |
| Crash in range sync | 18 of 25 | 2 of 26, with 13 and 20 HEADs against 12; not traced |

That limit, the cold listing's 1.1 s and the stampede's 1.6 LISTs per page hold for their seeds, but the product does not meet them for all. They were not raised.
The runs are deterministic, so only a change of the code can fail them.

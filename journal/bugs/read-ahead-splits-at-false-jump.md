# The read-ahead of a listing took an ordinary gap for a jump, and a test was loosened for it

**Found by** the reviewer of the changed tests, who saw that the test of a drifting stampede had become a median of five seeds.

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
and `TestColdListingOutlastsCrashAndRestartByOneList`. So those depend on their seeds too. Their failures were not examined.

**Tests.** `TestScriptStampedeThatDriftsApartListsEachPageOncePerPeriod` and `TestShortViewShowsNoJump` failed without the fix.

**What remains.** The limit does not hold for every seed. Most of the excess is sections that are listed again for the slowest clients.

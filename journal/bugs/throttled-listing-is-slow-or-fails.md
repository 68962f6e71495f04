# A long listing on a store with 25 requests a second is slow or fails

**Found by** [the planner's model](../listing-pacing.md#open-a-very-scarce-scheduler), and then by runs of the real programs. **Open.**

**How it showed.** `ringcache ls` of a cold directory of 2 million files, on three workers. The limit was set after their start. 2,000 pages at 25 a second would take 80 s.

| Requests a second | Result | LISTs that the store served |
|---|---|---|
| 3,500 | 8 s | 2,141 |
| 25 | 121 s, and about 3,600 throttled requests | About 2,960 |
| 25, beside compilers and two other clusters | `SlowDown` after 1.1 million entries | Not recorded |
| 25 | 110 s | 2,727 |

The complete listings had the right number of entries, and the failed one exited with status 1.

**Cause.** Not established. In the model, views that were listed ahead expire before they are read. No fix was attempted.

**Also seen.** With that limit on the control prefix from the start, none of three workers passed its probe of the store in over 3 minutes. Each logged `SlowDown` and tried again. That was one run, and has no test.

**Test.** `TestKnownIssueThrottledListingIsSlowOrFails` in `test/e2e`, with `-cluster-cores`.

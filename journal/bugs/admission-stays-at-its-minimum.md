# Admission stays at its minimum for calls that are always slow

**Found by** a review of admission, in the unit tests' model. The tester of stress then showed it on a real worker with slow request bodies, which are now spooled before admission.

**How it showed.** 1,500 calls a second took 1 s each at any concurrency. After one abandoned call, about 80 a second succeeded for as long as the load lasted.

**Cause.** The target of 400 ms was fixed, so the limit stayed at 64. The queue overflowed, and each overflow extended the overload.

**Fix.** `baseline` measures the run time in windows of 2 s in which the limit is at its minimum, calls wait, and at most 256 are in progress. The last condition
keeps the backlog from before the overload out of the sample. The target becomes 1.5 times that run time. A window with more than one wasted call per eight successes
discards it, and so does a new overload.

| Run time | Successes a second before | The full rate returns after |
|---|---|---|
| 0.5 s | 128 | 15 s |
| 1 s | 76 to 89 | 25 s |
| 2 s | 76 to 89 | 50 s |
| 3 s | 76 to 89 | Not within 60 s: 701 a second, and rising |

**Cost.** Calls that are slow because they queue also raise the target. In the model with a capacity of 100 a second, about 95 calls then run instead of 64,
with the same throughput, at timeouts from 1 s.

**Left.** Expired slots start 80 calls a second. In the model, a worker whose capacity is below that serves nothing useful to clients with a timeout of 1 or 2 s, as before:
`TestKnownIssueVeryLowCapacityIsWasted`.

**Tests.** `TestLimitGrowsForSlowCallsThatOverflowTheQueue` (640 of 7,500 calls without the fix), and `TestBaselineKeepsTheLimitOfASaturatedWorker` for the cost.

**Benchmark.** `bench overload --seed 907` on three workers of 512 MiB, before and after the three changes to admission, side by side on a machine with a load average of 70 to 150.
In the first pair, both missed the target of 80% on the throttled store.
No run had a ring change or an error afterwards.

| Useful share of the capacity | throttled | saturated | slow | few-connections | Highest p90 ratio |
|---|---|---|---|---|---|
| Before, two runs | 56%, 102% | 96%, 98% | 112%, 103% | 109%, 82% | 1.00 |
| After, two runs | 66%, 102% | 94%, 97% | 98%, 100% | 99%, 101% | 1.04 |

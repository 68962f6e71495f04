# Admission stays at its minimum for calls that are always slow

**Found by** a review of admission, in the unit tests' model. The tester of stress then showed it on a real worker with slow request bodies, which are now spooled before admission. **Fixed** since by [admission by queueing](../admission-by-queueing.md), as is the case of a very low capacity.

**How it showed.** 1,500 calls a second took 1 s each at any concurrency. After one abandoned call, about 80 a second succeeded for as long as the load lasted.

**Cause.** The target of 400 ms was fixed, so the limit stayed at 64. The queue overflowed, and each overflow extended the overload.

**Failed attempt.** A baseline measured the run time while the limit was at its minimum, and the target became 1.5 times that. In the model, the full rate
of calls of 0.5, 1 and 2 s returned after 15, 25 and 50 s. On real processes it made a load collapse that had no failure before
([admission-baseline-collapse.md](admission-baseline-collapse.md)), so it was undone.

**Also open.** Expired slots start 80 calls a second. In the model, a worker whose capacity is below that serves nothing useful to clients with a timeout of 1 or 2 s.

**Tests.** `TestKnownIssueSlowCallsKeepTheLimitAtItsMinimum` and `TestKnownIssueVeryLowCapacityIsWasted` are expected to fail.

**Benchmark.** `bench overload --seed 907` on three workers of 512 MiB, before and after the three changes to admission, side by side on a machine with a load average of 70 to 150.
In the first pair, both missed the target of 80% on the throttled store.
"After" includes the baseline, and was not rerun without it. No run had a ring change or an error afterwards.

| Useful share of the capacity | throttled | saturated | slow | few-connections | Highest p90 ratio |
|---|---|---|---|---|---|
| Before, two runs | 56%, 102% | 96%, 98% | 112%, 103% | 109%, 82% | 1.00 |
| After, two runs | 66%, 102% | 94%, 97% | 98%, 100% | 99%, 101% | 1.04 |

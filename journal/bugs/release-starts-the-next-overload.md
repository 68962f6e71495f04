# The end of one overload starts the next

**Found by** a review of admission, in the unit tests' model. Its open part has since been fixed by [admission by queueing](../admission-by-queueing.md).

**How it showed.** After one abandoned call, a fixed number of clients kept failing about 1% of their calls: 13 in every 10 s for 400 clients with a timeout of 3 s.

**Cause.** A trace showed a cycle of about 10 s. The last calls of a release had waited 1.2 s, and then ran for 2 s among calls without a limit. Their timeouts
began a new overload, whose release did the same.

**Fix.** A call that was started late during a release does not begin an overload. In a real excess, calls that never waited time out too.

**Failed attempt.** Keeping the limit for 2 s after the last wait fixed the 400 clients, but not 700 with 5 s, whose slots expire long before their calls end.

| Clients, timeout | Failed calls in 10 s, from 30 s after a stall: before | After |
|---|---|---|
| 400, 3 s | 13 | 0 |
| 700, 5 s | 0 to 17 | 0 |
| 850, 5 s | 8 to 38 | 0, but hundreds in one run of six |
| 300, 2 s | Up to 532, then under 40 | Up to 1,086, then none |
| 350, 2 s | About 1,300 | About 1,300 |

**Open.** The last three rows have another cause, which is random from run to run. With a usual latency of three quarters of the timeout or more, the calls that let new ones pass
start too late themselves, which renews that order. It was seen only in the model: `TestKnownIssueClientsNearTheirTimeoutKeepFailing`.
I tried withholding that order while as many calls succeeded in one timeout as the access key had. That cured the 300 clients, but the 350 still failed up to 1,100 calls
in 10 s, and an open loop at 1.5 times the capacity lost up to 9% of its useful throughput. It was not kept.

**Test.** `TestReleaseDoesNotStartTheNextOverload`: 52 failed calls without the fix, and none in 60 runs with it.

# One slow shard slowed a cold start of 300 workers, and then stopped 111 of them

**Found by** a run of 789fd20a on 300 workers with 2 billion files. The host of one store shard of 20 took 54 to 70% of its CPU time for the first 64 s.
[A second run](../cold-start-of-300.md) with sound shards is the control. Nothing here is new since d893da3a: the polls, the leases, admission and these rules were unchanged.

| Seconds | 4 to 28 | 32 to 40 | 44 to 62 | 74 to 84 |
|---|---|---|---|---|
| Operations/s, of 1.2 million | 17,000 to 183,000 | 123,000 to 431,000 | 14,000 to 85,000 | 322,000 to 548,000 |
| 503s/s | Up to 2,000 | 6,000 to 11,000 | 10,000 to 13,000 | About 1,100 |
| Failed attempts/s | Up to 800 | 600 to 1,800 | 3,300 to 4,700 | About 700 |
| The shard's memory, GB | 0.35 | 0.45 | 0.8 to 1.7 | 2.1 |

## The 503s of 20 prefixes limited all 400: fixed

**How it showed.** From 14 to 26 s, 30 workers held 47% of the callers, most of them in admission. Typical ones were 34 to 40% idle, had 200 store requests queued, used 20 to 60 of a window of 300 to 400,
and got about one 503 a second. They sent 10 to 20 HEADs a second beside 150 LISTs, which is the fair queue's ratio. No metric names the limiter, so that it was the bucket's shared rate is an inference.

**Cause.** 503s on four prefixes started a rate for the bucket. [Only a prefix's repeated 503](../hanging-store.md#a-part-that-answers-503) was excused, and at one 503 a second over 20 prefixes, about half are the first in 15 s.

**Fix.** A shared rate starts only if a fifth of about the latest 32 first attempts were throttled. Retries and the LISTs of a view do not count, since they would overstate one shard's part.
A persistent excess over a limit that really is shared reaches that, because its retries accumulate. A running shared rate is lowered as before.

| The scheduler's model | Before | After |
|---|---|---|
| 20 workers that list views; one shard throttles 30, 90 or 100%: p90 of the other shards' HEADs | 4.4 to 10.6 s | 50 to 57 ms |
| The same with 20 HEADs a second each, and no view | 0.55, 2.2, 2.6 s | 28 ms |
| **The cost.** 300 workers under a shared limit of 3,500: 503s in the first 30 s, in a closed loop; at 110% in an open one | 13,499; 5,546 | 18,483; 15,334 |
| Their failures in 60 s, of 213,000 requests | 1; 1 | 4; 0 |

Both served the whole limit, and had the same share of 503s after 30 s. The fix has not run on a large real ring.
Three real workers ran `bench shared-limit` with a limit of 1,500 and 2,048 clients, side by side with the old code. They served 1,424, 1,504 and 1,448 reads a second against 1,494, 1,423 and 1,428,
with 280, 321 and 432 503s against 326, 303 and 307, and without an error.

| Failed attempt | Result |
|---|---|
| Start once the prefixes with a 503 have a quarter of the requests | The first row was as good, but 300 workers took 66,000 503s to learn a shared limit. `TestFairOrderFailsNoneOfAFixedNumberOfClients` failed, with eight seeds of eight |
| That, without the requests of prefixes that are near their own rates | 426,000 503s and 17,000 failures at 300 workers. The tests of 3 and 30 workers did not show it |

**Tests.** `TestOccasionalThrottlesOfOneShardSlowNoColdStart` fails without the fix. `TestLargeRingLearnsASharedLimitFromFewRequests` bounds its cost.

## The load nearly stopped for lack of misses: fixed

With the callers held, [range sync took the remaining ranges for sparse](../cold-start-of-300.md#callers-that-slow-down).

## Workers stopped serving: by design

The ring document's polls timed out after 5 s, from 34 s on. No other shard was behind, so the document was on that one. A store lease lasts 10 s.
From 48 to 70 s, 111 workers were without one at some time, and 52 at once. They kept their witnesses, so the ring did not change, and each served again after its next answered poll.
An outage lease extends only the files under long rules. The remedy is a control prefix that shares no capacity with the data.

## The ring kept the shard overloaded: open

A shard's refreshes are about 4,400 LISTs a second, and it had under two cores. Its prefixes never finished loading: entries ended at 96%. By 36 s every caller waited for that twentieth,
so the shard also got most of the ring's 11,000 HEADs a second, and retries were 14,000 to 18,000 a second. About 4,000 attempts a second timed out, whose work was probably wasted.
Retries fell to 7,800 a second after 62 s, and the rate returned to a third at 73 s. The circuit breaker and the host, which took only 29 to 36% by then, can both have done that.
These are the known limits of [a part that is overloaded and still answers](../hanging-store.md#a-part-that-is-overloaded-and-still-answers), which `TestKnownIssueShardWithoutEnoughCapacityCollapsesRepeatedly` shows.

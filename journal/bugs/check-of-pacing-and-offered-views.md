# Check of paced misses, offered views, slow departures and the bucket's rate

A tester who wrote none of them ran real processes on seven cores of a shared machine, once for each row. One find is older than these changes:
[two slow workers stay in a small ring](two-slow-workers-stay-in-a-small-ring.md). Another, in the last section, may be new.

## Recorded histories
Clients wrote directly and through the cache, beside 500 to 6,000 unrecorded callers in a closed loop. No answer was wrong or older than the bound.

| Workers | Million files | Faults | Operations | Paced calls; moved views | Oldest answer |
|---|---|---|---|---|---|
| 5 | 3 | 8: pauses, a kill, cut links, packet loss | 44,757 | 27; 12 | 22.1 of 30 s |
| 4 on three saturated cores | 2 | 4: a kill, a pause, a partition, slow LISTs | 23,319 | 563; 6 | 22.8 of 30 s |
| 5 | 2 | Two starved of CPU time; then a slow one cut off | 22,938 | 191; 14 | 20.6 of 30 s |
| 5 | 2 | Two starved, and 12 faults of the others meanwhile | 14,721 | 1,296; 1 | 23.9 of 30 s |
| 5 | 4 | One worker gets 30 Mbit/s from the store, twice; 3 others | 44,478 | 25; 93 | 24.5 of 30 s |
| 5 | 2.5 | One gets 50 Mbit/s, and 10 faults of the others meanwhile | 14,970 | 5; 37 | 11.3 of 12 s |
| 4 on three saturated cores | 30, beyond their memory | None. No worker left in 90 s | 14,484 | 0; 3 | 23.3 of 30 s |

Moved views include those that went to a joiner. After both starvations and the first narrow link, the rate was back within about 10 s. The other narrow links lasted almost to the end of their runs.

## Also held
- A slow worker that was out of the ring started a new one 5.5 s after the others were killed. Requests waited up to 16.4 s, and no stat failed.
- In a busy ring of four, a worker that lost 15% of its packets had the verdict `load` for 40 s, and then left.
- A contended worker rejoined 4 s after a pause had removed it.
- With a third more strict stats than a bucket's limit of 300 a second, over 2,000 prefixes, none failed. The store throttled 770 requests, and 542 at `d893da3a`.

## Offers relieve a narrow link only slowly
With 3.2 million files on four workers, one of them limited to 30 Mbit/s, the rate fell to 6%, and was 65% after 110 s. That worker had then shed two thirds of its view bytes, and stats failed with `SlowDown` throughout.
At `d893da3a` the rate stayed at 4 to 18% once it had fallen. Offering expired views too changed little. While other workers kept failing, at a bound of 12 s, the narrow worker shed nothing in sum, and the rate stayed near 5%.

## Changed tests
| Test | Verdict |
|---|---|
| `TestScriptContendedWorkerRejoinsAfterOnePause`, `TestDialingHeadTakesIdleConnection` | The same scripts, and at least as strict |
| `TestZoneLocalReads` | Justified: its reads and limits are the same, and the hedge is documented. It no longer covers needless hedges under the defaults |
| The deleted tests of the second connection pool | Their code is deleted |
| `TestScriptSlowWorkerStartsARingWhenAllOthersHaveFailed` | Its 16 s are under the 18 s that `TestNewWorkersReplaceDeadRing` allows for the same join. 18 s would be justified |

## A starved worker rejoins while it is still starved
One of five workers shared a core with 24 busy loops, and was paused once. It rejoined four times in 54 s, twice within 5.3 s of its removal, and was out again after 0.03 to 2.4 s.
With the membership rules from before `9468d713` it rejoined twice, after 17 and 20 s. That is one run of each, and no stat failed. In the run with two starved workers, one rejoined four times in 21 s.

The likely cause, by reading: `checkRecovery` holds a suspected joiner only for the verdict `stall`. Both quick rejoins were followed at once by a departure with the verdict `timers`. There is no test for it.

**Not tried:** zones, over five workers, the 20 s limit of the verdict `load`, and the predicted misses of a large cold start.

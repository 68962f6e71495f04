# Where a cold start of 300 workers spends its time

Two runs of 789fd20a had 2 billion files and 30,000 callers, who were offered 1.2 million operations/s. The first had [a slow store shard](bugs/one-shard-slows-the-whole-bucket.md).
**The second had the full rate after 24 s, without a failure. The goal is 14 s.** Workers were sampled every 2 s, so each column is the mean of two seconds.

| Second run, from second | 0 | 2 | 4 | 8 | 12 | 16 | 20 | 24 |
|---|---|---|---|---|---|---|---|---|
| Operations/s, thousands | 188 | 167 | 87 | 87 | 129 | 366 | 718 | 1,268 |
| LISTs/s, thousands | 21 | 106 | 200 | 198 | 143 | 68 | 89 | 95 |
| Bytes of the views, % of their final size | 0 | 6 | 29 | 68 | 94 | 100 | 100 | 100 |
| Entries at their owners, % | 0 | 0 | 1 | 6 | 19 | 42 | 72 | 91 |
| HEADs/s, thousands | 136 | 129 | 69 | 47 | 35 | 17 | 1 | 0.5 |
| Misses that wait for the store or a view, thousands | 16 | 15 | 17 | 22 | 23 | 12 | 0.5 | 0.3 |
| Calls that wait for admission, thousands | 2 | 9 | 11 | 5 | 1 | 2 | 0.7 | 0 |
| Stats that were no hit: thousands/s | 137 | 135 | 74 | 59 | 69 | 129 | 209 | 123 |
| Cores of the workers; idle ones, of 900 | 226; 292 | 286; 261 | 346; 202 | 420; 155 | 437; 145 | 441; 154 | 403; 188 | 300; 281 |

- **Until 3 s, range sync probes.** Callers wait for HEADs and registrations.
- **Until 15 s, the workers list.** Most callers are postponed misses. In a profile of seconds 1 to 9, LISTs took 28%, snapshots 9%, grants 7%, HEADs 5%, revocations 4% and garbage collection 5%.
- **Until 24 s, partitions move,** and a stat without one is redirected. In a profile of seconds 18 to 26, installing took 16%, decoding 8%, grants 7% and system calls 13%.
- **Hits lag behind entries because the loop is closed.** At the full rate a caller has 25 ms for a request. A stat that was no hit took 0.5 s at 8 s, 140 ms at 16 s and 53 ms at 20 s.
  In the first run the last twentieth of the files never loaded, and its misses of over a second held every caller.

## What stands in the way of 14 s

CPU time. Until 24 s the workers took 9,200 core-seconds, and their machines about 15,800 with the network's tunnel and the emulator's frontends. The hosts left them 850 cores, of which 16 to 18% were idle from 6 to 20 s.
**Without any idle time, the same work takes 18.6 s.** The LISTs alone took 15 s at that load. So no change of order or pacing reaches 14 s on these machines: a quarter of the work would have to go even then.
Copying and clearing memory were 17% of both profiles. A page is copied twice after its parse, and a worker's memory grows by 1.8 GB, so much of that is probably page faults. That was not tried.

## Callers that slow down

In the first run the workers sent 100,000 LISTs a second instead of 200,000, on machines that were 30% idle, and almost no view opened from 5 to 9 s. Until 20 s the coordinators started 160 to 470 probes a second,
which they do only for ranges that they take for sparse. The second run had a third as many probes.

[A closed loop justifies a LIST](latency-bound-demand.md) with 0.5 misses per page and period. That is 83 misses a second for a prefix of 5,000 pages. Its 75 callers sent 230 at first, and 42 once they waited for slow workers.
So slow callers stopped the load that would have freed them. The second run was at 105 to 170.

**A closed loop's demand is now its highest miss rate of the last period.** The simulator had 150 workers, one such prefix, LISTs of 600 ms, and three seeds.

| Misses/s after the first two seconds | Seconds to 90% of the rate: before | After | LISTs: before | After |
|---|---|---|---|---|
| 75 | 18, 20, 18 | 19, 19, 18 | 5,559 to 5,573 | 5,557 to 5,573 |
| 60 | 23, 17, 28 | 23, 17, 19 | 5,561 to 6,015 | 5,585 to 5,634 |
| 45 | Over 60 in all | 24, 22, 24 | Never loaded | 5,521 to 5,547 |
| 30 | Over 60 in all | 20, 21, 26 | Never loaded | 5,513 to 5,577 |

The cost: if most callers of a closed loop end, the others count as that many for up to a period. A peak that decays was rejected on paper, because a thousand callers would count for minutes.
Weighting a miss by its wait was too: most of the wait was in the admission of a few workers, which range sync does not see.
With LISTs of 200 ms, the simulated load was nearly planned before the misses slowed, and the change made no difference. It has not run on a large real ring, and should change little in a run like the second.

The default mix ran with this change and the scheduler's, beside the old code: three workers on two cores of a busy machine, 1,500 operations/s for 20 s. It varied too much to show a difference.
Store requests per 1,000 were 29, 32 and 22 against 21, 30 and 34. The p99 was 22, 24 and 14 ms against 10, 24 and 23, and an operation took 158, 184 and 140 µs against 149, 176 and 148.

`TestCostOfClosedLoopWhoseMissesSlowDown` fails without the change.

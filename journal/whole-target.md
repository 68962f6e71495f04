# Toward the whole target

The load is `bench peak`: per worker, 4,000 operations/s over 6.7 million files, from 100 callers. Every figure is from one run, on
virtual machines with shared hosts and a userspace network. Several changes went into each run, so their separate gains are unknown
unless stated. Binaries were built before a rebase, so a named commit can have a few unrelated changes more.
[coherence.md](coherence.md) has the first runs, on 30 machines.

## 100 machines of four cores

| Run | Change | Cold start | A tenth killed |
|---|---|---|---|
| 1 | bab8854: shares ahead of misses, extended replicas, paced reopening | Near the full rate at 63 s | 20 to 40% of the rate for 18 s |
| 2 | c51e02b, with timers around every wait, and 200 callers per worker | 20% of the rate at 60 s, and not converged at 130 s | |
| 3 | dc4e4a7, with the same timers; 22 of 24 generators | Near the offered rate at 75 s | 10 to 35% for 12 s |

The guess after run 1 was that listings of orphaned ranges made every member recall. The timers of run 2 showed something else: one
machine, which lost half its CPU time to its host, answered every call after 3 to 5 s. Each new view waited for it, and each miss in
such a view waited 2 s. It had up to 100 polls with shares in progress, ahead of its revocations, and sent 88,000 retransmissions against
a mean of 12,000. Stalled callers also lowered the demand per page below the cost of a refresh, so finished views expired.

dc4e4a7 bounds the entries being fetched, paces retransmission budgets across links, stops misses from waiting for slow rounds, and
credits young views with the cost of reopening them. Postponed openings fell from 173,000 to 9,400. In run 3 another single machine
held thousands of callers. Its heartbeats overtook its backlog, so membership thought it healthy. The backlog now counts as slowness.
That rule was never compared alone. On 30 machines, two workers later left for slowness, and the second change cost 8 s at a third
of the rate.

Page faults on fresh memory were 30% of a worker's profile in the cold start. After a removal, reports took 2.3 s of the event loop,
because each member's request scanned every registration; 102bba1 indexes them by home.

A page estimate from the samples' costs gained nothing in the simulator (6,100 LISTs either way on 5,000 pages), and stays because it
does not depend on the miss rate. Raising `SubrangeLimitFactor` to 7, with a laxer test for clusters, doubled the cost of slow readers,
and was reverted.

## The mix on 100 machines

Between faults, p99 alternated between 15 and 140 ms. The simulator reproduced a livelock that fits: hot partitions get their own views,
the table's view takes them back by an early refresh, the listings overlap, and all conflict. Ignoring the ranges of narrower views
did not help (29 and 32 requests per 1,000). A doubling delay between early refreshes gave 0.9 (1473c85). The mix was not repeated
on machines.

After a tenth or a zone, the lost bytes return at the prefix's 3,500 requests/s: 12 s and 27 s. Only a second copy of the bytes would
avoid that. Cold prefix syncs ran at 20,000 a second, at 1.4 ms of worker CPU time each.

## 300 machines of five cores

**At once.** The ring changed 26 times in 35 s: 15 workers left for slowness, which is the limit, and 7 were removed. After a minute the
cluster served 12,000 operations/s. A remaining slow worker was reporting 370,000 watches a second. By reading: requests for epochs
that it no longer kept got a full report, and each timeout made a home ask every member again. a98d8ab refuses outdated requests and
repeats only the failed one. This start was not tried again.

**In stages.** Without the 53 machines that had lost most CPU time or been removed, six jobs of 200,000 operations/s and 333 million
files started 30 s apart. The first reached its rate in 12 s. The ramps' reports have 130 million verified operations, no wrong answer,
10 errors and 17 million unsent operations. Later figures are samples of the workers' counters, each over about 6 s:

| Second | Entries, millions | Stats and listings a second | Worker cores | Epoch |
|---|---|---|---|---|
| 110 | 1,313 | 779,000 | 230 | 7 |
| 140 | 1,621 | 959,000 | 238 | 10 |
| 178 | 1,914 | 945,000 | 290 | 16 |
| 238 | 1,962 | 1,130,000 | 206 | 22 |
| 268 | 1,964 | 1,281,000 | 254 | 28 |
| 315 | 1,978 | 1,280,000 | 222 | 30 |

From 502 s came a crash, three restarts, a one-way partition, a tenth and a zone, without replacement of the killed. A generator writes its report
when its phase has ended. None had done so 35 s after the planned end, and they were stopped for the next run, which lost the five
steady minutes too. `verify` had not finished either. So the cluster had probably not recovered from losing 40% of its workers. Use separate
runs for the steady load and for faults.

The samples had 55,000 recalls a second from 230 first listings: one lookup had spread the shares of listed tables to every worker.
db26a64 spreads them only where most misses are lookups.

## Simulator sweep

1.13 million seeds of 5bf02db had no violation, and eight failures of progress. In each, a request waited at a worker that was
staying out of the ring. 25b2c76 refuses such requests, and those seeds pass. Two mutations were missed with 2,000 seeds at 3e7f9a1.
The bound on a miss's wait had disarmed the script for one, which has a new script; a seed catches the other at 25b2c76.
One million seeds of 25b2c76 then had no failure.

## Second series: four cores, 50 callers per worker, 8 callers per client

Single runs again, and no report had a wrong answer. The raw reports were not kept, so these are the figures noted at the time.

| Run | Workers + store shards + generators | Commit | Result |
|---|---|---|---|
| 1 | 30 + 2 + 7 | cff9293 | Full rate at 44 s, with two removals. A tenth degraded it for 20 s and a zone for 40 s. A rejoin halved it for 15 s. |
| 2 | 30, with 10 generators | 4c06ef9 | Full rate (120,000/s) at 24 s, with no ring change. p99 13 to 20 ms against the network's 11 to 15. About 140 µs per operation. A tenth: the rate held, slowest request 2.6 s. A rejoin: 0.66 s. A zone: 25 to 55% for 22 s, slowest 16 s. Capacity about 200,000/s. |
| 3 | 100 + 7 | 4c06ef9 | Collapse to 93,000 of 400,000/s. The store shards were saturated, and all callers waited at one joining worker. `verify`: 50,557 requests, no violation. |
| 4 | 30 + 5 | 4c06ef9, beside spin loops at idle priority | The guess was that idle virtual CPUs wake slowly. p99 was worse. Full rate at 22 s. |
| 5 | 100 + 15 + 31 | 29d2f3f, without the 1/32 credit | Full rate at 44 s, with three departures for slowness. A crash: 2 s at most. A tenth: 37 to 78% for 30 s. A zone: 17 to 33% for over 60 s, not recovered. |
| 6 | 300 + 42 + 90 | 0af13a1 | 113,000/s for the first 100 s, with 4 errors. The 15 allowed departures for slowness were used up, and those workers rejoined after 64 s. About half the rate at 400 s. Stopped. |
| 7 | 300 + 42 + 90 | 75e97f9 | Below |

What the runs found:

- Run 1: guessing split keys had no bound, and stalled the event loop for seconds. 4c06ef9 bounds it, gives each holder a budget of
  shares, and extends replicas after a join.
- Run 3: the rule that gave new requests 1/32 of the event time during a backlog (5eb40f0) capped a busy worker at 700 requests/s. It had
  been tuned on the overload suite alone. bc68bd0 reverts it, and [admission](admission.md) replaces it. Moving owner indexes took 26% of
  the event loop; 29d2f3f moves that off it.
- Run 5: overloaded workers repeated registrations, HEADs and revocations when their timers fired before they had read the replies (0af13a1).
  `waitForRecalls` took 9% of the profile, `waitForReaders` 8 to 13% and span tree visits 9%. The fullest holder had 527 views against a
  mean of 284.
- Run 6: more machines were slow than the ring could do without. 75e97f9 lets one in seven of a large ring stay out, for longer.

### Run 7: the whole target from cold

Only 53 of the 90 generators' reports were copied, because of a size limit. Their share of the offered load was 706,667 operations/s.

| Seconds | Event | Share of the offered rate, in those reports |
|---|---|---|
| 0 to 108 | Cold start, all at once | Near the full rate from 96 to 108 s. `verify`: 27,585 requests, no violation |
| 108 to 420 | Steady | 95 to 97% on average, with one dip to 71%. No error |
| 424, 444 | A one-way partition, a crash | Hardly changed |
| Then | Rolling restart | About 60% |
| 514 | A tenth | 30 to 48% |
| 574 | A zone | **3 to 25% for over 100 s, and 2,952 errors.** `verify` of the faults did not finish |

In the steady part, the workers had 1.98 billion entries and used 0.654 core each, or 165 to 170 µs per operation. That is 1.2 times run 2.
About 272 were members, because 27 had left for slowness. The store, which was not throttled, got about 83,000 requests/s.
The open loop's p99 grew to 134 s: the network's round trip had a p50 of 8.9 ms and a p99 of 42 ms, 15,000 callers need under 12 ms for this
rate, and generators on slow machines fell behind. So the run has no usable p99. The stampede, the default mix and the saturation step were not run.

## 30 machines after the work on ring changes

A run at c3c2282 had a crash, a tenth and a zone. `verify` checked 42,074 requests with no violation or error. Its other reports were lost unread.

The next was at 505468b, with 30 workers and 10 generators of four cores, and 4 store shards of three. It had 200 million files and 120,000 operations/s
from 1,500 callers. [scaling-505468b.svg](scaling-505468b.svg) is its plot. There was no wrong answer or error, and no ring change without a fault. 2.7 million of 27.6 million operations
after the ramp were never sent. `verify` checked 118,419 requests from second 60 on, with no violation or error. Its slowest stat took 1.9 s,
listing 3.4 s and commit 5.5 s.

| Second | Event | Thousand operations/s, in steps of 5 s |
|---|---|---|
| 0 | Cold start | 10, 5, 9, 11, 23, 101, 130, 142, 154 |
| 45 | Steady, at 163 to 196 µs each | 116 to 123 |
| 100 | One crash; restarted at 125 | 113, 121 |
| 113 | One worker's packets to the others are dropped for 8 s | 113, 119, 114, 119 |
| 130, 137, 144 | Three workers drain and restart | 115, 113, 70, 75, 99, 131, 152, 136 |
| 170 | Three crash; restarted at 195 | 84, 123, 111, 113, 112, 116, 126 |
| 220 | Ten crash | 20, 40, 43, 43, 62, 79, 100, 126, 126, 146 |

- The merged p99 is the backlog of the slowest generator, up to 55 s. In four steady samples of 5 s, eight generators had 16 to 66 ms. The other two
  fell behind by up to 1.3 and 7.9 s. The network's own round trip was not measured in this run.
- The zone is no faster than in run 2, which had 25 to 55% for 22 s on other machines. It does end by itself, unlike in runs 5 and 7. One worker used 1.2 cores
  in its first 10 s: 26% for parsing pages, 37% for events, and no function above 6% besides system calls. The machines' median CPU use near the end was 75% of
  four cores, most of it outside the worker.
- The dip in the rolling restart was not explained. It began about 3 s after the second restart.

On one machine with spare cores, six workers of the same size and rate (12 cores, `GOMAXPROCS=3`) had the full rate after 12 s, and then a p99 of 1 to 6 ms in
most steps of 2 s, with 20 ms at worst. After two of them crashed, the slowest request took 1.4 s, the backlog was gone in 6 s, and p99 stayed near 30 ms for another 14 s.

## Figures that the manual had from earlier code

| Load | Workers, commit | Result |
|---|---|---|
| Cold listings of ten files, 200 a second per worker | 10, 5bf02db; 100, bab8854 | All served. Each took 2.0 and 2.7 ms of worker CPU time, with a p99 of 78 and 106 ms. |
| Cold start of 15,000 clients on 4 million files and a saturated store | 100, 102bba1 | All 48,000 operations/s after 10 s, with no error |
| 3,000 clients list 5 million cold entries, beside 150,000 operations/s on 12 million files | 300, 5bf02db | Every first page within 0.73 s, and 203 million entries/s, with no error or ring change. It was stopped after 60 s, 81% done. Both loads took 46,800 LISTs. |
| The default mix, 67,000 operations/s on 400,000 files under one prefix | 100, 6d14c75 with the change of e964bcd | Slowest request 1.0 s after a crash, and 10.0 and 11.5 s after a tenth was killed or paused. After a zone, 28.6 s, a third of the rate for 27 s, and 42 reads failed with `SlowDown`. `verify`: 109,000 requests, no violation or error, slowest 3.4 s. |
| `peak` | 30, 5bf02db | Full rate after 32 s, and two departures for slowness. A tenth and a zone each halved the rate for over 30 s. `verify`: 29,000 requests, no violation, three failed writes, slowest stat 7.2 s and listing 26 s. |

## Simulated costs by ring size

The simulator counts the messages of single operations in an otherwise idle ring, with their registrations and demand reports.
These figures are from one seed at `6d2fc87`. They include no CPU time or bandwidth.

```sh
go test ./test/simulation -run Scale -v -ring-sizes 8,300,1000
```

| Simulated | 8 workers | 300 | 1,000 |
|---|---|---|---|
| Messages for a cached stat or page, or a write outside any view | 0 | 0 | 0 |
| For the first miss in a directory | 7 | 9 | 9 |
| For a cold listing page | 13 | 13 | 13 |
| For a write inside a view | 2 | 8 | 8 |
| For a prefix sync with five sharers, without its two for each other member | 10 | 14 | 14 |
| Takeover after one crash; after a tenth crashes, s | 0.77; 0.80 | 0.82; 0.83 | 0.75; 0.83 |
| The same after a power loss, s | 1.70; 1.83 | 1.79; 1.84 | 1.68; 1.83 |
| Restart of all workers, s | 11.8 | 11.7 | 11.8 |
| Largest share of paths, over the worker's weight | 1.04 | 1.06 | 1.08 |

# A store that is slow or hangs in part

## Problem

[With 300 workers](where-the-time-goes.md), one store shard of 15 fell behind and never recovered, and the ring served 1 to 2% of its load.
Both were reproduced in the scheduler's model, whose store goes on working on requests that have timed out. Figures are from that model.

## Backing off without a 503

300 workers with 30,000 callers; the store's capacity falls to between 1,800 and 4,600 requests/s.

| Build | Timeouts of the first 8 s | Afterwards, per 8 s |
|---|---|---|
| Before | 60,000 | 0 to 100% of the capacity, oscillating; up to 20,000 timeouts |
| A timeout cuts the window to the requests in flight, unless a later request was answered | 32,000 | 62 to 101%; up to 6,800 |
| And for five minutes the latency target stays under half of the timeout | 32,000 | 87 to 100%; up to 600 |

- The window was twice the requests in flight, so every timed-out request was replaced at once: a second flood.
- Timeouts on new connections lowered only the connection limit. When that grew back, the old window flooded the store again.
- Noisy probes raised the baseline step by step, until the store's queue reached the timeout.

The first flood of 30,000 is already in flight. The store needs 7 to 16 s for it, and nothing is served meanwhile.
The test has 100 workers: 80% of the capacity and 19% timeouts before, 99% and 0.6% now.

## A part that hangs

400 callers on 10 workers, 3,541 requests/s; a tenth of the prefixes stops answering.

| Build | Requests/s in the hang | 3 s after it |
|---|---|---|
| Before: hanging prefixes get half of the window | 3 | 941 |
| A circuit breaker per prefix, which fails first attempts | 27 | 3,611 |
| It fails retries too | 79 | 1,362 |
| **It trips by time after two timeouts, and all prefixes share two probes a second** | **3,053** | **3,759** |

The first two rows of the breaker failed for one reason: a worker has only a few callers for each prefix. Counting four timeouts took most of a minute, and
probes for each prefix let nearly every request pass. The rows were measured 40, 40, 20 and 20 s into the hang.

Treating a timeout like a 503 was not built: at 300 workers that controller needs about 50 events to reach its minimum, and minutes to return.
A timeout on a new connection first counted as a hang, which failed 1,043 requests at a store with few connections.

Callers still wait for the first 12 s, as they do in an outage, so that a pause of one part fails nothing. A pause of the whole store is only limited.

On a real cluster, this breaker also refused slow prefixes. [The check](bugs/check-of-admission-and-the-circuit-breaker.md) has the corrections.

## A part that is overloaded and still answers

In the second run with 300 workers, one shard of 20 fell behind and stayed down for 220 s, at 4.4 GB and 5,500 failed requests a second.
The model now has such a shard. It serves its queue in random order, abandoned requests included, and a long queue halves its capacity.
Its load is 71% of its capacity, which falls to a tenth for 5 s. With 300 workers it gave the same picture: 4,000 to 5,900 timeouts a second and a queue of 188,000 after 70 s.
The figures below are from 10 workers that each have the load and the member count of that ring. They are the share of the shard's requests that was served in each 10 s after the stall.

| Build | 10 s | 20 s | 30 s | 40 s | 50 s | 100 s | 150 s |
|---|---|---|---|---|---|---|---|
| Before | 31% | 33% | 30% | 26% | 22% | 15% | 10% |
| Now, the worse of two seeds | 31% | 24% | 10% | 64% | 122% | 102% | 100% |

**Cause.** A slow answer ended the breaker, and a worker sends one request a second to each of the shard's 20 prefixes, so each prefix learned too little.
**Rule.** When an attempt of 12 s times out, every prefix with recent timeouts is limited to the shared probes for 24 s, and slow answers do not end that.
Eight answers in a row exempt a prefix. A store that always answers within 12 s never starts this. Most of the 40 s is the wait for that timeout and the queue of 70,000 that has formed by then.

| Variant | Result |
|---|---|
| Only the prefix's own long timeout holds its breaker | A queue of 14,000 and 45% served after 80 s |
| Late answers add to the saved tokens | Recovered at 40 s and collapsed again at 65 s. They now leave at most one |
| Timeouts cancel the tokens | With a tenth of a prefix's files hanging, 870 of 12,000 requests for the others failed |
| A prefix joins whenever it times out | A slow prefix beside a hanging one had a p90 of 15 s instead of 7 s |
| Prompt answers on other paths keep a prefix out | No gain, so it was removed |

**Costs.** A prefix that takes 3 s after a hang of 20 s served 3 of 30 requests a second in its first 10 s, against 10. A prefix that became slow 10 s after another began to hang had a p90 of 14 s instead of 7 s, without failures.
**Not solved.** A shard that keeps 60% of its capacity and sends no 503 drains, serves 70% for a while, and collapses again when the limit expires. Its mean goodput is poor, and [its queue grows](#turns-for-probes) with each collapse.

## A part that answers 503

If the same shard keeps 60% of its capacity and throttles, its 20 prefixes started the bucket's shared rate. LISTs of the other 380 then had a median of 7.3 s, and only 69 to 96% were served.
Now a prefix's repeated 503 does not lower the shared rate while such prefixes have under a quarter of the bucket's requests. The median is 0.2 s, all are served, and the shard serves as much as before.

Neither change has run on a real ring of that size. The audit's `overload` ran once with them and once without, on four cores of a busy machine, and failed both times,
as it [can](bugs/check-of-admission-and-the-circuit-breaker.md): 2,276 and 679 violations of availability, and no wrong answer. The 40 that the first run printed were refusals by admission before the store was throttled.

## The emulator's shard

One shard had one core of a busy machine, 150 frontends in one process, and an open loop of full pages with a timeout of 2 s. Each row is one run.

| Build | Offered/s | Served/s | Memory |
|---|---|---|---|
| Before | 16,000 | 0 after 10 s | 625 MB and growing |
| Now | 5,000 | 4,981, none refused | 143 MB |
| Now | 12,000, for 20 s | 3,700 to 7,200, at a mean of 1 s; up to 1,000 timed out | 280 MB, steady |
| Now | 16,000 | 4,200 to 6,300 | 324 MB, steady |
| Only abandoned reads are dropped | 7,000, beside a linter | 1,800 to 2,200 | 269 MB after 6 s and growing |

A limit in the shard was not built: the backlog is in socket buffers, and a refusal there needs the same HTTP/2 work as an answer.
A frontend without a recent answer sends a call that has no latency, and answers `SlowDown` while that has waited over 300 ms. Its next probe carries their number to the shard's counts.

The run's 322 warnings about `BadDigest` were the workers' checksum probes: each came in the seconds in which workers started. They are no longer logged.

The [wave of refreshes](refresh-waves.md) has its own entry.

## The audit on idle cores

The audit's `overload` had failed on four busy cores with and without these changes. On 16 idle cores, 3cd9345 and e9f90bc ran side by side twice, and all four runs passed.
`pipelines` with 17 workers passed once on 22 cores. One pair of the default mix took 5.07 and 5.06 store requests per 1,000, with a p99 of 0.81 and 1.00 ms.

## The collapse on real processes

Three workers, each with a frontend, ten shards and `bench peak` shared four busy cores. The load had the target's proportions: 400 prefixes, 0.6 operations a second for each page, and 40 for each caller.
It had 8 million files unless stated, so a shard got about 40 requests a second. Two patches kept the scale: the schedulers counted 300 members, and one shard served its calls, probes and abandoned ones included,
one at a time with a fixed cost, which doubled at a queue of 300. Starving it with `SIGSTOP` failed, because the shortest slices still served this load.
"Before" is 28dbbd8 without b846f02 and f41f747. Each row is one pair, run side by side. No answer was wrong in any run. The second row and the pauses also had the new spread of refreshes.

| The shard's capacity | Before | With both changes |
|---|---|---|
| 8 a second for 10 s, then 5 times its load | 1 to 53% of the rate for 50 s after the stall; 163 errors | The full rate 5 to 10 s after it; 1 error |
| The same, then 1.8 times for 80 s | 5% on average; 1,486 errors | 15%; 60 errors |
| The same in a cold start of 12 million files, then 1.7 times | 1 to 16%; 2,384 errors | 2 to 12%; 183 errors |
| Paused for 20 s | Not run | The full rate for 5 s, then 1 to 27%, and full within 5 s of the end; 18 errors |
| Paused for 400 ms in every 3 s | Not run | The full rate, and no `SlowDown` |
| Sound, behind a proxy with round trips of 20 to 100 ms; 12 million files | Not run | No `SlowDown` in two runs of 130 s |

- Both builds were at their full rate within 10 s of the shard's full capacity, where a run lasted that long. With a frontend that never refuses, and 6 million files, b846f02 alone took 25 to 30 s after a stall of 15 s.
- **The other shards' paths do not keep their rate,** because the callers are shared and soon all wait for the one shard. The workers went on listing the other shards.
- **A shard with under twice its load does not recover from a stall.** Its views expire, and then the stats under them are HEADs, which compete with the LISTs that would end them.
  The scale makes this harsher than in a large ring, since one view's pages are 300 ms of this shard's time.
- The wrong guess was that the cost rule lets those views expire for lack of demand: refreshing all of them regardless also gave 15%. With 100 attempts after a 503 as well, instead of 12, the rate returned after 70 s,
  since one failed page discards all pages of its view. That was one run, and would keep a throttled store's retries alive for minutes, so it was not adopted.
- Behind the proxy, up to 230 requests were queued in every second sample, without a 503. Probably the jitter passes for a queue, so that the workers probe their windows every 2 s. It was not traced.
- After the pause, the emulator had counted 2,570 refusals, and the workers 2,536.

## Turns for probes

`TestKnownIssueShardWithoutEnoughCapacityCollapsesRepeatedly` has this cause: the prefixes race for the worker's two probes a second, and some get none. They then have no timeout for a minute, so their limits expire while the shard is still behind.
The table has the model's LISTs a second, of 75, for six seeds.

| Build | Half of the capacity, from 90 to 300 s | Its queue at the end | A stall of 5 s: the first 90 s | Afterwards |
|---|---|---|---|---|
| Probes by chance | 2 to 3 | 4,100 to 4,600 | 56 to 59 | 74 to 75 |
| Probes in turn | 20 to 23 | 59 to 152 | 46 to 51 | 59 to 61 for five seeds, which stay limited |
| In turn only during a drain period | 23 to 25 | 34 to 1,174 | 52 to 56 | 75 to 76 |

On real processes the last build was a trade-off. With a shard at under twice its load and no 503, it collapsed once instead of three times. From 80 s after the stall, for 210 s, it had 46 errors instead of 601,
but 8.7% of the ring's rate instead of 13.6%. With 60% of that capacity, both builds stayed at about 5% for 110 s. Each is one pair. It does not meet the test's limit either, so it was withdrawn.
The commit "Give a draining shard's prefixes their probes in turn" has it, with a test.

`TestKnownIssueWholeStoreBecomesVerySlow` was left too: a worker can tell a slow store from a queue only by sending less, which fails the requests that the test counts. No change was tried.

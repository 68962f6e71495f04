# A zone's loss on machines without spare CPU time

## The problem

Once [the lost listings are reopened](bugs/lost-listed-views-are-not-reopened.md), a recovery is limited by its slowest machines. Callers pile up at them while the others idle.
A profile of five such workers in the 12 s after a zone's loss is flat: requests 16%, LISTs 12%, grants 5%, extensions 5%, polls 5%, range sync's search for gaps 4%, and system calls 24% across those.

## Method

15 workers had views of 7 pages, which gives a partition the size that it has with 300 workers. At the end of the ramp, five of the survivors were moved to one core, and the other five to two.

```sh
ringcache bench faults --workers 15 --worker-cores 1-3 --load-cores 4-5 --files 15000000 --rate 12000 \
  --generator-flag=--clients=192 --generator-flag=--prefixes=15 --ramp 22s --phases steady:5s,zone:22s,steady:1s
```

An idle machine of 32 cores ran six such clusters at once, one for each row, and rotated their cores. Runs alternated between 12,000 and 15,000 operations/s, with 192 and 240 callers.
One write or read failed in 66 runs, in a row that was not kept; its cause was not examined. On a busy machine, the same build had 2 and 20 s under 95%, so runs in sequence showed nothing.

## Results

Cells have the runs in order. The first series had a zone phase of 30 s, and its processors waited 97 to 304 s for their host.

| First series | Seconds under 95% | Worst five seconds, % |
|---|---|---|
| Before | 11, 14, 12, 13, 14, 14 | 31, 31, 34, 31, 42, 23 |
| **A. Misses in a view that is being replaced are not reported** | 9, 14, 6, 11, 13, 13 | 45, 35, 53, 38, 39, 34 |
| A, and reopenings three times as fast while the worker is not saturated | 7, 14, 9, 12, 11, 11 | 45, 29, 42, 44, 39, 28 |
| A, and always three times as fast | 8, 10, 9, 9, 10, 11 | 21, 16, 30, 15, 24, 14 |

| Second series, all with A | Seconds under 95% | Worst five seconds, % | Slowest request, s |
|---|---|---|---|
| A alone | 6, 8, 5, 8, 5 | 72, 60, 62, 52, 81 | 2.4, 3.0, 2.2, 2.9, 2.0 |
| **B. An owner under 10% idle fetches a quarter as fast after a removal** | 4, 5, 3, 5, 4 | 100, 37, 84, 51, 99 | 2.8, 3.8, 2.2, 3.0, 1.7 |
| Reopenings always three times as fast | 6, 9, 8, 9, 4 | 52, 36, 32, 43, 71 | 4.2, 5.5, 5.0, 4.5, 2.4 |
| That and B | 4, 6, 5, 5, 4 | 68, 51, 55, 47, 50 | 2.6, 2.9, 2.8, 3.1, 3.1 |
| B, and three times as fast while not saturated | 5, 2, 3, 7, 3 | 74, 87, 83, 51, 80 | 2.1, 1.5, 1.8, 3.3, 1.5 |
| B, and all reopenings at once | 4, 3, 3, 5, 4 | 61, 53, 64, 39, 73 | 3.7, 3.4, 2.6, 3.8, 2.0 |

A and B are kept. B lasts for a staleness, which covers the measured phase. **Its cost:** the view servers answer that owner's redirected stats for longer, and its reads and S3 requests
wait longer for records. Those were not measured. CPU time per operation stayed within 5%.

## What failed, and wrong guesses

- **Faster reopenings save HEADs and up to 9% of the CPU time, but no seconds.** Each revokes its replicas at every owner, the saturated ones included.
  Reopening only with idle CPU time may add to B, but five runs do not show it. With 300 workers it would also take about 138,000 LISTs a second (calculated), near what that store refused.
- **B first applied at any time,** in two more rows of the first series. The cold start then seems to have left successors without replicas, so that they reopened their views at once. The first four seconds had 3 to 8% of the rate.
- **Pacing the view server's grants** was rejected on paper: a saturated server would answer the redirected stats instead, which costs it about as much within a staleness.
- **Batching the rounds of reopened views** was not changed. They already share the batch of every 0.96 s, and a revocation's cost is in its handling.

## What stands in the way

A ninth of the stats take a HEAD until their views reopen, for up to 24 s, and a machine that is nearly full at 1.5 times its load has no time for them. Moving its views to idle workers would help,
and [came later](overloaded-view-servers.md), with figures for 72 and 300 workers.

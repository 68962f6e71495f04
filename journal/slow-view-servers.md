# The slowest view server in a cold start

## Problem

[300 workers](many-machines.md#the-full-rate) sent the store 190,000 to 270,000 requests a second from 2 to 12 s, and about 80,000 from 14 s. Yet the callers had under a fifth of their rate until 18 s.
Those machines' processors differ by a factor of two, their hosts took up to two fifths of the time, and hashing gave each an equal share of the pages.
The slowest being last is an inference: that run has no figures for each worker. The simulator shows what follows from it. With one of eight workers at a third of the others' LIST rate, an equal share would take 20 s.
It took 34 s or more, probably because a queue lengthens the lead of the refreshes, which then go before the first listings.

## Decision

A server with 256 new pages in progress offers each further prefetched view to the second member for its hash. The offer has the time that the view would take: the backlog over the recent rate.
The second member opens it if it would be faster. After a refusal or any error, the first does. Any member may serve any view, so no safety rule changes.
The view stays there until its hash has another owner, and after a failure it is reopened at the hash as before.

| Option | Verdict |
|---|---|
| Refuse a view above a fixed backlog | Rejected on paper. The coordinator would plan the same start again, and so choose the same server |
| Vary the start of a refused view | Rejected on paper. It leaves gaps or overlaps, and neighbors could not be merged |
| Compare the pages in progress | Rejected on paper. The slow server would end with as many, and need three times as long for them |

## Measurements

| | Before | After |
|---|---|---|
| That simulation, three seeds: seconds until under 1% of the stats read the store | Over 40, over 40, 34 | 13, 13, 15 |
| The slow worker's share of the view bytes | 104, 96, 86% | 44, 39, 44% |
| `bench faults`, 20 million files, five workers on two cores and five on one, alternating on a busy machine: seconds under 95% | 17, 15, 11 | 15, 11, 10 |
| Its slowest request, s | 15.2, 13.6, 9.4 | 12.6, 9.4, 8.9 |

The cost is one more call for each view of a backlogged server, and more views on the fast workers. `TestPeakColdStartGivesASlowWorkerFewerViews` fails without the change.

## LISTs that a load wasted

Three simulated workers of 5,000 pages each received 450 pages a second, with 30% of their processors idle (`TestPeakColdStartSpendsItsListsOnNewPages`, three seeds).

| | Seconds | LISTs per page |
|---|---|---|
| Before | 19, 19, 17 | 1.55, 1.57, 1.35 |
| Early refreshes pause while 256 new pages wait | 17, 16, 17 | 1.35, 1.31, 1.31 |
| A queue of 128 subranges is also joined under 40% of idle time, not only under 20% | 15, 15, 15 | 1.20, 1.21, 1.18 |

**Joining such a queue at any idle time failed.** A load that only the store's latency limits lost its parallelism, and took two seconds longer.

## All of these changes on real workers

96 workers loaded 100 million files on 24 cores, eight of them on one core, with and without this file's changes, [the view size](view-size.md) and [level refreshes](level-refreshes.md).
**The result is inconclusive.** The machine's processors waited 420 to 1,330 s for their host in a run, less in each later one, which favors the new code. No operation failed.

| In order | Before | After |
|---|---|---|
| Mean share of the rate in 42 s | 3, 6, 43% | 11, 33, 50% |
| Seconds under 95% | 42, 42, 39 | 42, 42, 33 |
| The wait for the host, s | 1,326, 891, 516 | 1,051, 628, 424 |

The default mix on three workers has about 70 pages for each, which is below every threshold here. Four pairs ran side by side, two at a time on five cores of a busy machine, for 30 s and without an error.

| | Before | After |
|---|---|---|
| Store requests per 1,000 | 4.6, 4.6, 4.6, 4.6 | 4.6, 4.8, 4.7, 4.5 |
| Worker µs per operation | 91, 93, 89, 94 | 92, 93, 93, 91 |
| p99, ms | 6.7, 6.7, 9.2, 9.7 | 7.2, 7.7, 11.8, 9.7 |

The p99 was higher in three pairs, by less than it varied between the two series. That was not repeated on an idle machine.

## What stands in the way of 14 s

The total CPU time. These are calculated for the machines of the full-size run, which listed about 190,000 pages a second.

| Step | Seconds | From |
|---|---|---|
| Probing | 2 | That run's store requests |
| 2 million pages at 1.15 LISTs each | 12 | That rate, less the pairs that larger views save |
| The last subranges, batch and round | 1 to 2 | The simulator |
| Partitions: 3.7 core-seconds a worker here, and 500 MB through its network | 4 or more, part of it during the LISTs | 15 real workers: 215 ns to grant an entry, 200 ns to install it, and the transport |

Until its partition arrives, a stat is redirected and takes twice the packets. The least contended run above had 20 to 80% of its rate for twelve seconds after its LISTs.
So 16 to 22 s is likely there. In a profile of 15 workers with partitions of that size, the LISTs took 16%, and grants and installations 4% each.

**Wrong guesses.** A revocation is not the cost: it took 24 µs, and 5% of a profile of 15 workers with 5,500 views. Clearing memory was 2% here.
Holding misses for twice as long would save about 5% of the load (calculated), and brings a busy worker's admission queue closer to its timeout, so it was not tried.

# A zone's loss overloads the slowest view servers

## The problem

With 300 workers and 30,000 callers (789fd20a), the rate was under 95% for 25 s after a zone's loss, and fell to 23% again within a minute. No other worker left, and the store's shards were over half idle.
The table has the calls inside the workers, in thousands. Each worker was sampled every 2 s.

| Second | 1 | 3 | 6 | 10 | 14 | 17 | 21 | 24 | 28 | 37 | 44 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Rate, % | 9 | 23 | 22 | 36 | 43 | 46 | 89 | 48 | 138 | 76 | 117 |
| Stats | 7 | 16 | 17 | 17 | 18 | 28 | 18 | 19 | 11 | 19 | 15 |
| Listings | 1 | 8 | 8 | 3 | 1 | 1 | 2 | 8 | 5 | 4 | 1 |
| Waiting for admission | 0 | 0.7 | 5 | 7 | 10 | 8 | 6 | 6 | 4 | 2 | 1 |
| Misses in progress | 0.2 | 12 | 12 | 10 | 8 | 15 | 11 | 11 | 5 | 19 | 16 |
| HEADs in progress | 0.4 | 1.1 | 0.7 | 0.6 | 0.4 | 0.3 | 0.2 | 0.1 | 0 | 0 | 0 |

Five of the 100 surviving machines were 3 to 11% idle, and had the longest admission queues. [The cold start](slow-view-servers.md) had left most of their workers 27 to 40 views, where others had 50 to 70.
The reopenings went by the hash alone, and raised that to between 64 and 91. One machine's workers then had 2,000 to 4,500 store requests queued for most of the phase, and sent about 450 LISTs a second.
Later, idle workers had up to 130 misses each that took seconds. That they waited for this machine's expired views is an inference.

## Decision

Both rules act only at a server of 256 pages or more, and use the cold start's offer to the second member for the hash. No safety rule changes.

- **An overloaded owner offers a prefetched replacement.** Overloaded means under 10% idle, or a store queue of 0.44 s. An overloaded member refuses, and the owner then opens it.
- **A server whose store queue is 3 s long offers its due views instead of refreshing them,** at the pace of the moves to a joiner. A refusal stops that for a staleness.

The simulator has six workers of 600 pages, one of them with a limited rate of LISTs (`overloaded_server_test.go`). Cells have three seeds.

| | Before | After |
|---|---|---|
| A zone is lost, and that worker can list 1.2 times an equal share: mean latency in the first 28 s, ms | 26, 19, 14 | 4.6, 4.5, 4.2 |
| In the next 30 s | 105, 110, 65 | 0.7, 0.7, 0.7 |
| Its view bytes, % of the earlier ones | 166, 118, 137 | 99, 58, 98 |
| No fault, and it can list two thirds of that share: mean latency in the third period, ms | 219, 871, 393 | 0.7, 14, 0.7 |
| Failed requests then | 155, 471, 130 | 0, 0, 0 |

The second rule counts as `view_moved`. With the second seed it also moved 16 views after the zone's loss, so that seed fails the test's check that no view moves.
It sheds more than it must: the slow worker kept 31 to 42% of its views, where two thirds would do.

**Cost.** An offer takes one call, and a moved view a round and a restoration at every owner. The faster workers hold more views. Neither rule has run on real processes yet.

## The earlier changes on 72 workers

`bench faults --workers 72 --ramp 26s --phases steady:5s,tenth:8s,rejoin:8s,zone:22s,steady:1s` ran alternately on an idle machine of 32 cores, 22 of them for the workers.
The first run of d893da3a waited 77 s for its host, and met the tenth with a backlog. No answer was wrong. Each build had three failed operations; those in the output were writes at killed workers.

| | d893da3a | 7bf30861 |
|---|---|---|
| A tenth: worst five seconds, %; seconds under 95% | 78, 100, 100; 3, 1, 1 | 100, 100, 100; 1, 2, 1 |
| A zone: worst five seconds, % | 56, 69, 76 | 84, 91, 100 |
| Seconds under 95%; slowest request, s | 7, 4, 2; 4.5, 4.2, 3.9 | 2, 2, 2; 2.5, 2.1, 2.0 |
| Worker µs per operation | 201, 192, 191 | 176, 181, 172 |

## Wrong guesses

- **The HEADs of the lost views are not the wait:** at most 1,100 of 30,000 callers had one in progress. Reopening a view every 0.15 s while a worker is idle was tried on 24 workers, in twelve pairs.
  It saved a tenth of the store requests and no second, and was not kept.
- That trial gave two workers a core with three or six busy loops. Both builds had one to three seconds under 95%, so it did not reproduce the slow machines.

## What stands in the way

- **A zone in 10 s.** For the first 15 s the ring extended 120,000 to 195,000 replicas a second, and the median machine was 21 to 29% idle. Yet a stat that missed took over 100 ms at idle workers,
  of which its HEAD was 35. It also needs a registration, a fetch or a round at another worker, and no metric says which it waited for. The slowest machines' admission limit was near its minimum of 32.
- **A miss waits for an expired view's LISTs for a timeout that grows with the slowest round trip in the ring.** Answering at once behind a long queue was not tried: a throttled prefix has that queue too, and there the HEADs would lengthen it.
- **A tenth at 95%.** Its seconds had 96, 54, 76, 71, 90 and 109%, so 77% in the worst five. In seconds 1 to 3, 7,000 to 13,000 listings waited, during the reopenings and up to 133,000 reports a second for the homes' rebuild.
  Then up to 14,000 misses did, spread evenly, while owners restored 95,000 replicas a second. Neither rule above addresses that.

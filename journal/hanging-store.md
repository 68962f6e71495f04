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

# What the callers saw at 300 workers

The run of `789fd20a` had 300 workers and 1.2 million operations/s from 85 clients. From second 570, the load moved to 6,375 separate TLS clients.

## The separate clients

**These phases did not measure clients.** They had 10, 2 and 5% of the rate, but the ring had collapsed by second 545, after the loss of a zone.

| | Measured |
|---|---|
| The separate clients' first two intervals of 5 s | 115,000 and 119,000 of their 120,000 operations/s |
| Connections at the workers | 407,000 at 570 s, 1.29 million at 580 s, and 1.82 million at the end |
| Handshakes in the profiles of three workers | 0.15 core each, or about 0.5 ms a connection |
| Workers that left | None |
| Idle time of the workers' machines | 59 to 64% |
| Waiting misses | 42,000 to 52,000, about 165 at each worker |

One worker stood in the way. From second 580 it sent at most 3 LISTs a second, but kept about 80 views. It used 1.25 cores of a machine that was 40% idle, and its own waiting misses grew to 4,250.
Its verdict was `load`, so it stayed. The ring retransmitted up to 16,000 calls a second, against 660 in the steady phase. I infer that the other workers' misses waited for its views. It was not profiled.
A caller that waits sends nothing, so the hits stopped too. The cost of the full rate without batching is still unmeasured.

## The stalled machine

Both of its workers were out after 2.5 s. The worst five seconds had 99% of the rate, against a goal of 80%, and no operation failed.

## Failed operations

A generator records one message for each second, so the split is approximate.

| Second | Count | Error | Cause |
|---|---|---|---|
| 360, 490 | 1, 8 | The outcome of a write is unknown. | Its worker was killed or stopped. An accepted write waits 10 s for a silent worker. |
| 513 to 548 | About 900 | `SlowDown` | The admission queues of the workers that the zone's loss had saturated |
| From 553 | About 54,000 | `ServiceUnavailable`, a timeout | The collapse |
| From 577 | About 140 | A write is stored, but not synced. | The collapse |

## The steady phase

`native_errors_total` rose by 260 a second (224 stats and 34 listings), and by 570 in the worst 4 s. No caller saw an error, and no call was refused or shed.
That metric also counts a call that its client has cancelled, as it does when a hedge wins. I infer that these are such calls: there were 500 `StatInViews` a second, usually two for a hedge,
and a worker had 0.5 errors a second if its host took under 2% of its CPU time, and 9.4 above 30%. I left the metric as it is, since a client's timeout is a cancellation too.

The missing 0.8% of the rate, and the p99 of 38 s, are those of two generators. Their hosts took 63 and 55% of their CPU time, and they reached 52 and 65% of their rate.

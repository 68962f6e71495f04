# The known issues of ring changes and overload, row by row

The eight rows whose tests need no exhausted cores were run again, and still reproduce. The five on CPU time and memory were not run.

| Row | State | Reason |
|---|---|---|
| An idle client gets 503 | [Fixed](workers-outside-the-ring.md) | |
| A silent worker's paths wait up to 12 s | [Fixed for a few stalls in a large ring](../slowest-requests.md#what-300-workers-showed) | The test stalls one of 30 workers every second for up to 4 s, and then expects a takeover in 2 s. For 4 s a dead worker looks like those, so it conflicts with `TestOverloadedRingBacksOff`, which allows 12 removals in 120 such stalls. |
| Cached reads wait when one of three workers fails in a store outage | Cannot be fixed without a worse case | The survivors cannot tell this from a partition in which the third has the store. If they served on, that one could not fence them, and the loss of two of three would take a store lease. |
| A write at a cut-off worker waits 35 s | Cannot succeed | Its sync needs the owner (P2). It could only fail sooner, and with it [the writes that now outlast a short partition](write-at-a-cut-off-worker.md). |
| An expired worker has no successor | Open | Leaving [fails its accepted writes](staggered-expiries-failed-writes.md), and staying blocks new connections. Both last until the request ends. |
| Several workers fall silent in turn | Open; an attempt below | |
| The whole store becomes 3 to 10 s slow | Open | From its smallest window of 32, the ring needs four doublings for the test's 300 requests in flight. Each takes a round trip of 5 s to tell from a queue, and requests are shed after 18 s. So failures can be shortened, but not avoided without flooding a store that has a queue. |
| The first worker is unreachable; evicted blocks return | Open, not attempted | They need a probe of the worker's own address, and a stored record of evictions. |
| A large ring's rate after a zone's loss; a crash without spare CPU time; throughput in an overload; the closed loop; the small worker | Open | [CPU time](../admission-by-queueing.md#second-reading) |

## A standby that only probes

[The earlier standby](reads-in-faults-exceed-stated-delays.md) contacted every member. This one probed only the reported suspects, and collected the acknowledgments
as soon as the sender of the latest announcement was a suspect. It passed `TestScaleOfRingChanges`, with 14.4 links per worker in a crash.

| | Seeds over 2.4 s | Longest | The test's seed; its limit is 2.5 s |
|---|---|---|---|
| Before | 5 of 40 | 3.27 s | 3.27 s |
| With it | 4 of 100 | 3.10 s | 2.62 s |

In the seeds that were traced, the collector died just before its settlement. The next round then also waits for the grants of the members that have died meanwhile.
Only a second collector of every epoch would avoid that. The row would have stayed, so the change was dropped.

## The long run

`TestLongRun -long 15m` ran on four cores of a machine with a load average of 30 to 65: 73 faults, 1,609,167 requests, no violation, no removal of a healthy worker and no growth.
It **failed**: 14 restarts exceeded the limit of 2 s for a read, with up to 3.3 s. Its closed loop saturates four cores.
On 12 cores of another machine, 12 of the same crashes had a slowest read of 1.23 to 1.47 s. In their traces a disconnect took 0.3 to 0.46 s, the epoch 0.13 s more and its settlement 0.62 s.

The audit's `overload` passed in its one run after that day's changes to admission, on four cores of that machine: 783,196 observations, no violation, and no failure in its first phase.

# Admission by queueing

## Problem

[Admission](admission.md) took two symptoms for an overload: a client that left, and a call that ran for over 400 ms. Neither says that
the worker has too much to do. A call is also long during a takeover and at a slow store, and a client without a timeout never leaves.
Each wrong conclusion had got a special case (a gradual release, a limit that was too low to count, late calls of a release), and four
known issues remained, in the model of a worker that serves 200 calls a second:

| Load | Before | Now |
|---|---|---|
| Ten times the capacity, clients without a timeout | No call completes from the 10th to the 30th second | Over 90% of the capacity |
| 1,500 calls/s of 1 s at any concurrency, after one was abandoned | About 80 a second | All |
| A capacity of 50 calls/s, and a timeout of 2 s | Nothing useful | Over 80% |
| 350 clients whose latency is 1.75 s of a 2 s timeout, from 10 s after a stall | About 1,300 failures in each 10 s | None |

The first two are the same observation, a long run time at the lowest limit, and need opposite reactions. So no rule on run times can pass both.

## The rule

**A worker starts only as many calls as keep its queues for the CPU and the store short.** A call's queueing is its run time, but at most what the
queues explain: the store scheduler's delay for its path, and 12 times ([at first 32](bugs/check-of-admission-and-the-circuit-breaker.md)) the delay of a probe that passes a timer, the Go run queue and the event loop.
The same figure starts an overload, moves the limit, and ends it. While nothing queues, the limit doubles in each run time, which replaces the release.
The probe runs only while calls are slow, so a steady worker pays nothing.

| Option | Outcome |
|---|---|
| Count the peers' delays too | Not built. One slow worker would bring every other's limit to its minimum. |
| A limit for each top-level prefix | Not built. With 400 prefixes, their minimums alone exceed a CPU. |
| Keep a slot while the CPU is short, instead of letting it expire | Not built. Calls that wait for a failed worker would hold all slots during a recovery. |
| Refuse whenever the queue is full | Replaced. A cold start or a takeover fills it for a second or two, so it refuses only after 4 s without being empty. |

## The order

Newest-first with credit sustained itself: it delayed the older calls, whose timeouts renewed the credit. Calls now start in order, and one that is too
old to finish within its client's timeout is set aside. That shortens the others' wait, so a fixed number of clients stops failing by itself.
The timeout is learned from calls that were started and then abandoned. A call that outlasts it returns to the front.

My first version adapted the permitted wait until 3% of the started calls were late. That passed in the model. On real processes an eighth were late,
because a call's age lacks its time in the client, so the learned timeout ranged from 1.5 to 2.2 s for a true 2 s. Calls are now set aside early, but only while
the calls present exceed what can finish within the timeout (Little's law). Under 1% were then late.

A backlog without timeouts cannot be told from a batch that a client has sent at once, so it is not refused unless the queue overflowed.
New calls pass it instead, while arrivals are under three quarters of the starts.

## On real processes

`bench overload --phases cpu,cpu-timeout --duration 16s`: cold reads at twice the capacity that a closed loop has just measured. Three workers of 1 GiB share one core of an idle
32-core machine. Three alternating runs of 7bf49d0 and 15e59b6:

| | Before | After |
|---|---|---|
| Timeout of 2 s: useful share | 75, 50, 54% | 86, 97, 94% |
| The same in reads/s | 1,599, 1,491, 1,511 | 2,096, 2,349, 2,081 |
| No timeout: useful share | 59, 69, 69% | **58, 74, 49%** |
| The same in reads/s | 1,427, 1,793, 1,883 | 1,877, 2,042, 1,516 |
| No timeout: p90 from 8 s after the excess, over the normal one | 10.6, 14.3, 49 | 1.2, 1.2, 1.2 |
| No timeout: the largest worker's peak memory, MiB | 437, 506, 472 | 361, 365, 361 |
| `bench faults`, 18 workers on 6 cores: cold start, seconds under 95% | 13, 9, 9 | 9, 9, 9 |
| The same, a zone killed: slowest request, s | 1.11, 0.98, 1.02 | 0.95, 0.25, 0.98 |

The measured capacity itself ranged from 2,135 to 3,211 reads/s. No run had a ring change or a wrong answer in the `cpu` phases. The recovery at 5 s was not measured.
On three busy, shared cores, seed 907 had 66% against 81% before on the throttled store, in one run each.

**So 90% is reached with timeouts in two runs of three, and not without them.** A call that waits here already has a goroutine with a deep stack.
In a profile at twice the capacity, collection took 13% of the worker's time instead of 4%, admission 15% instead of 5%, and responses 7% instead of 2%. Skipping needless comparisons of flows, and the
responses to cancelled calls, followed that profile and were not timed apart. The next step is to keep the excess as bytes, or refuse it, in the connection's read loop.

A mix of reads, listings and writes shows a lower share although no more work is lost: the kinds have equal slots, so the expensive ones double while reads fall.

## What remains

| Case | State | What stands in the way |
|---|---|---|
| Hits at twice the capacity | Not changed, and not measured again | They never reach admission. `system/overload` stays, because a refusal of a hit has to come before its goroutine. |
| 30 workers on three cores, offered 20 times their normal load | 936 of 1,505 calls/s | The cost of the excess calls, as above. |
| A worker of 64 MiB | 110 MiB resident | The [fixed costs](bugs/small-workers-exceed-their-limit.md) are unchanged. |
| A closed loop with a 2 s timeout on a store of 225 ms | 405 errors in 7,952 operations, and one at a quarter of the load | One request in 1,000 takes the store over 2 s by itself, so no order reaches zero. The 405 were not traced. |

## The audit's `rolling`

It had two causes. One 250 ms timeout started an overload, which no longer happens. And while every worker had just restarted and waited for its store lease,
the waiting calls filled a worker's 2,048, and clients gave up on its refusals after 2 s. Within 15 s of a ring change, such a refusal now tells the client to keep retrying.
The scenario then passed on three cores, in its one run.

## The audit's `overload` still fails

Only its first 10 s, before any throttling, must have no failure. On three cores of a busy machine, that load exceeds the CPU: 1,000 requests failed before
this change and 2,270 after it, in one run each. Neither had a wrong answer. On 12 idle cores that phase had no native failure in three runs of either build.
Those runs are no pass: they were cut to 26 s, and their Python driver exited at its start, for a reason that I did not find.

## Second reading

**The CPU factor of 12 assumes that the calls cause the probe's delay.** From 33 ms on, the limit falls to its minimum whatever does: a recovery, a CPU quota or a busy host.
Calls that wait for other workers then hold the 32 slots for 0.8 s each, so a worker starts 40 a second, and refuses the others after 18 s.
A call that has waited 9 s now starts while under 256 run, if the queue is neither growing nor draining, the store has no queue and nothing was shed.
In the model, 2,000 clients had 4,432 refusals in a minute, and have none. Starting every such call failed `TestNewCallsPassTheBacklogOfAnExcess`.

The circuit breaker had no defect by reading. Its loop over the waiting requests is safe, since a rejection dispatches nothing.

### A sustained excess without timeouts

The earlier runs ended after 16 s. Longer ones show a collapse: a worker is removed, and the ring then serves almost nothing while 30,000 callers retry. Two changes followed:

- **For 8 s after an overflow, the read loop refuses the misses of the busiest flows,** and keeps a backlog of one second.
- **The limit stays in force if the lease lapses in that time.** In the model, a lapse started 7,270 calls at once.

`bench overload --phases cpu`, three workers on one core of a machine with a load average of 50 to 120. The capacity itself ranged from 1,440 to 2,340 reads/s. A star marks a ring change.

| Useful share | Excess of 16 s | 30 s | 40 s | One worker's GETs in the last 15 of 30 s, without a ring change | Its goroutines then |
|---|---|---|---|---|---|
| Before | 45, 61% | 78, 46, 37%* | 11% | 4,509 | 4,800 |
| Early refusals | 63, 74% | 22%* | 49% | | |
| Both | | 62, 44%*, 51% | | 6,118; 5,975 | 1,000 to 4,600 |

**So 90% is not reached, the shares differ by less than their noise, and a removal still happens.** Its causes were [found later](bugs/takeover-started-every-backlog.md). One collapse began with a garbage collection among 4,600 goroutines.
The benchmark also overstates the capacity: it measures it before the watermarks and registrations of the misses begin to expire, which takes 10 to 17% of the CPU time in the excess.

Hits were measured again, twice on that machine. A closed loop of 150 callers got 66,000 and 68,000 operations/s. Offered twice that by 1,500 callers, the ring served 88% and 79% of it, without an error.

### Why `system/overload` stays

It refuses by the age of a socket's input, which is the only sign of an excess of hits: those never wait inside the worker, so admission has no queue to measure. A gateway has no admission at all.
Merging the two would move the code and keep both rules.

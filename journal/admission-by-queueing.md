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
queues explain: the store scheduler's delay for its path, and 32 times the delay of a probe that passes a timer, the Go run queue and the event loop.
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

The cost: in a lasting overload the served calls have waited for most of their timeout, where newest-first served some at once.

A backlog without timeouts cannot be told from a batch that a client has sent at once, so it is not refused unless the queue overflowed.
New calls pass it instead, while arrivals are under three quarters of the starts.

# Network jitter hides a stalled worker (fixed)

**Found by** the [run of 300 workers](../many-machines.md#the-full-rate).

**Symptom.** Both workers of a machine were stopped for 96 ms of every 100, for 15 s. One logged its departure as slow after 10 s. The other logged its removal as failed after 3 s,
rejoined about 2 s later, and was a member for the last 10 s. The ring served 35% of its rate.

**Why it rejoined.** `checkRecovery` applies only to a worker that had left as slow. A first removal after a pause delays no join, since a pause is taken to be over once the worker runs.

**Why it stayed.** Three rules protect it. The logs have no delays, so they do not show which one decided.

1. A new incarnation starts with an empty window, and needs seven slow seconds. Its neighbor took as long as this one had.
2. Its delay must be five times its witnesses'. This fault delays a timer by at most 96 ms, so witnesses with 20 ms hide it. That network's p99 round trip was 64 ms.
3. The event queue, whose delay has no such bound, does not count in the first 30 s of an incarnation whose predecessor was not slow (`joinGracePeriod`).

**The guess that the limit on slow workers was reached was wrong.** It was 42, and about 22 were out. The two premature removals added 13 s of backoff, and its first level needs 60.

## In the simulator

A worker is paused until its removal, and then stopped for 96 ms of every 101. A twentieth of all messages have the given delay. Each cell has rings of 5 and 56 workers,
with three seeds each, for 30 s. The simulator has no event queue, so it shows rules 1 and 2.

| Delay | Before the fix: it rejoins within 0.4 s, and leaves after | With `checkRecovery` for every removed worker: it rejoins after |
|---|---|---|
| 0 | 7.3 to 7.4 s | Never |
| 10 ms | 7.3 to 28.7 s | 15 to 24 s in four runs of six |
| 15 ms | 9.5 to 13.4 s among 56, never among 5 | 13 to 25 s in five runs |
| 20 ms | Never | 13 s, and it stays |

Rule 2 needs no rejoin: it hides a member that was never removed too.

## Options

| Option | Why not |
|---|---|
| `checkRecovery` for every removed worker | It uses the same comparison, so the jitter defeats it. It also delays the rejoin of a healthy worker from under 1 s to 13 s, which fails `TestSilentWorkerIsTakenOver` |
| A factor of 1 instead of 5 | The stalled worker leaves, but so do members of a ring that is slow as a whole (`TestRingOfSlowWorkersRemovesNobody`) |
| A joiner waits while its own timers are late, whatever its peers report | Not built. It can keep a ring on a busy machine from regrowing, and does nothing for a member |
| No grace period after a removal | Not built. A healthy joiner's backlog would keep it out of a large ring for nine minutes |
| Compare the share of time for which timers are late with the witnesses' share | Chosen. The network cannot affect that measure |

**Fix.** [A worker leaves when most of its timers are late](../slow-departures.md). One that is removed as failed while over a third are late, and twice its witnesses' share, waits like one that has left as slow.
A single pause still delays no join.

**Tests.** `TestNetworkJitterDoesNotHideAStalledWorker`, `TestScriptStalledMachineLeavesALargeRing` and `TestScriptWorkerThatIsRemovedDuringAStallStaysOutUntilItsEnd`.

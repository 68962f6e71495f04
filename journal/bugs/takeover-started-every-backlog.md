# A takeover started every overloaded worker's backlog at once

**How it showed.** In a sustained excess, a worker was removed, and the ring then served almost nothing.

**Reproduction.** Three workers on one core had no removal in four runs without a fault, at up to six times their capacity. Their queues overflowed, or their leases held.
Ten workers of 1 GiB on one core did. They got the cold reads of `bench overload --phases cpu`, changed to offer a fixed rate. A build with extra
log lines showed this sequence, with four busy loops on that core:

| Second | Event |
|---|---|
| 0 | One worker's lease lapses, and its membership tick is 1.1 s late. |
| 0.7 | Admission takes the lapse for a takeover, and starts 3,105 waiting calls. |
| 1.7 | The next tick is 0.7 s late, with 387 runnable goroutines. The others remove the worker. |
| 2.2 to 3.5 | That is a takeover for all, and eight of the nine others start 2,500 to 3,300 calls each. |

**Causes.** There are two.

1. *The collapse.* A takeover lifted the limit, so that calls which wait for it hold no slots. An [earlier fix](../admission-by-queueing.md#a-sustained-excess-without-timeouts) kept the limit only after an overflow.
   A queue of 3,000 never overflows its 4,096, and that of a worker of 4 GiB holds 16,384.
2. *The first late tick* is a garbage collection. With `gctrace`, each of six removals without an injected fault came during or within 2 s after a mark phase of 1.5 to 2.1 s, at about a sixteenth of a core.
   It scanned about 20 to 30 MB of stacks, with 3,000 calls waiting.

**Fix.** A takeover lifts the limit only if no more calls wait than the limit. So it at most doubles the started calls. Membership is unchanged.
If the takeover does block the calls, the CPU is idle, and the limit grows past the backlog by itself.

**Results.** Three alternating runs of each build, ten workers on one core of a machine with a load average of 46 to 90. No answer was wrong.

| Load | Figure | Before | After |
|---|---|---|---|
| 6,600 reads/s for 30 s, and one worker paused for 2.5 s; no timeout | Reads/s in the worst 2 s from the pause on | 185, 283, 212 | 1,675, 1,720, 2,357 |
| | Mean reads/s | 2,293, 2,601, 2,645 | 2,578, 2,777, 3,045 |
| | Removals besides the pause's | 1, 1, 0 | 0, 0, 0 |
| The same with a timeout of 2 s | Worst 2 s | 93, 1,155, 19 | 902, **681**, 1,897 |
| | Mean | 1,909, 2,209, 1,710 | **1,885**, **2,083**, 2,594 |
| 6,000 reads/s for 60 s beside six busy loops; no fault and no timeout | Removals | 1, 4, 0 | 0, **1**, 0 |
| | Worst 2 s | 564, 177, 1,494 | 1,303, 482, 1,628 |
| | Mean | 2,021, 2,108, 2,238 | 2,122, **2,034**, **2,204** |

In an earlier pair with a timeout, the new build also removed the paused worker a second time, 6 s after it had rejoined. In the pair without one, its mean was lower: 1,897 against 2,126.

Ring changes without an overload cost the same. `bench faults`, 12 workers on one core at 12,000 operations/s, three alternating runs, no error:

| Slowest request, s | Before | After |
|---|---|---|
| A zone killed | 1.2, 1.6, 1.2 | 1.4, 1.2, 1.4 |
| It rejoins | 0.95, 0.85, 0.75 | 1.3, 0.85, 0.69 |
| Rolling restart | 1.6, 0.92, 0.92 | 1.1, 0.69, 1.1 |

**What remains.**

- A collection can still remove a worker that has a small fraction of a core. Waiting calls without goroutines would shorten it, which is a redesign of the read loop.
- The share at twice the capacity does not depend on this rule, and stays under 90%. One run of three workers on one core, before the fix, served 79% without timeouts. The rate fell by up to half in the samples with a collection.
- From the code: a takeover that blocks all calls for over about 3 s lets the limit grow, and those calls then continue together.

**Tests.** `TestTakeoverDoesNotStartABacklogAtOnce` failed without the fix, with 2,008 started calls. `TestLongTakeoverRefusesNoCallOfAFixedNumberOfClients` passes with and without it, and guards against refusals.

# Check of admission by queueing and of the circuit breaker

All runs shared a busy machine. "Old" is 8dba8e2.

## A slow prefix was refused (fixed)

Three workers and the emulator. Open loops sent 30 strict stats, 3 listings and 3 PUTs a second to one prefix, and 30 stats to another.
A `hold-request` fault lasted 40 s. Each cell is one run, and counts the failures among the 1,200 stats of the affected prefix.

| Fault | Old | With the [breaker](../hanging-store.md) | With the first fix below |
|---|---|---|---|
| The prefix takes 3 s | 0, at 5.1 s each | 637 | 0, at 3.0 s |
| It takes 5 s | 76 | 1,158 | 0 |
| It takes 10 s | 623 | 1,186 | 62, all from the first 10 s |
| Its LISTs take 10 s (of 120 listings) | 61 | 91 | 15, all from the first 10 s |
| It hangs | 607; the last 15 s wait and succeed | 1,186 | 1,187 |
| Both prefixes take 5 s | 649 | 1,197 | 648 |

**Cause.** A read's first attempt times out after 2 s and its second after 4 s, and the breaker took those timeouts for a hang. The model could not show it: no answer in it took over 2 s.
**Fix.** One attempt of a silent prefix gets a timeout of 12 s, and only such a timeout confirms a hang. A slow answer ends the limit and gives that timeout to the following attempts.
In the model of a hanging shard, those attempts hold callers, so the rate in the hang fell from 3,053 to 2,465 of 3,541 a second.

The healthy prefix had no failure in any run. After a hang, and after an outage of both prefixes or of the whole store, every request that began after its end succeeded, with a median of at most 0.2 s.
A mutation is refused only before it is sent, and each call of the store client sends one attempt: none of 32 refused PUTs was in the store.
The ring document has a client without a scheduler. Slow large uploads and long copies were not run. From the code, an attempt that ends with an answer never counts toward a hang.

## A store that was slow after a pause got the smallest window for five minutes (fixed)

After one timeout, the latency target was capped at 1 s. In the model, a store of 1.5 s then served 18 of 60 requests a second, and the old scheduler all.
The cap now ends after 20 s at the smallest window. Ending it at once brought the flood back (6% timeouts in `TestRingBacksOffFromAStoreThatLosesItsCapacity`).
At 4 s and more, one worker in three still stayed at its minimum, because its requests outlast each probe. It now takes its smoothed latency as the baseline.
The full rate returns after about 60 s at 3 s, 90 s at 5 s and 200 s at 10 s. That delay is a known issue; the old build failed as much in its 40 s run.

## The two suspected regressions

**A throttled store: not confirmed.** Seed 907, side by side on four cores each: 79 and 65% useful, against 73 and 73% for the old build. On two cores each, 40 and 40%. These runs are bound by the CPU.

**The audit's `overload`: confirmed.** Its unthrottled first phase leaves under 5% of eight cores idle in every build. Failed native and Python requests in that phase:

| Build | Runs |
|---|---|
| Old | 2,113; 1,401 |
| A call's CPU delay is 32 probe delays | 3,215; 3,448; 1,554 |
| 12 delays, with samples of at most 40 ms | 0 |
| **12 delays, with samples of at most 100 ms** | 270; 0 |

A factor of 32 overstated the queueing, and kept the four limits at about 400 calls together, against 950 now. The third row caps the estimate at 480 ms, which fails the probe's test.
With three workers on one core, `cpu-timeout` served 1,044, 1,472 and 1,054 reads/s at 32, and 1,163, 1,138 and 1,240 at 12. The throttled store had 68 and 72%. The measured capacities varied too much to compare shares.

The only full run of the last row passed with unchanged limits: 1,544,533 observations and no violation. The other run, of the first phase alone, would have failed.
So the scenario is at the limit of eight cores. The first full run, at 32, had no wrong answer either.

## Verdicts on changed tests

| Change | Verdict |
|---|---|
| The model reports its CPU and store queues | Confirmed: they are the controller's new inputs, and no limit changed. Removing the deferral, the burst rule, the passing of a backlog or the store's delay each fails a test. No test fails without the slow start. |
| `TestTakeoverRefusesNoCall`, unchanged | It passed without the takeover rule. `TestTakeoverWithAStoreQueueRefusesNoCall` fails without it. |
| The deleted test of the LIFO credit | Confirmed: it tested a removed function. Three tests of behavior still cover the isolation of access keys. |
| Four known issues as assertions | Confirmed, with equal loads and limits. `TestCallsThatAreAlwaysSlowAreNotLimited` never began an overload, and now sheds a call first. |
| `TestOverloadChangesNoRingAndLeavesNoWork` names its phases | Confirmed: they are the same four. |
| [The starved PUT](../faster-direct-writer.md) | Confirmed by reading, as long as an abandoned write must never replace a later one. The store cannot tell the two histories apart. |

My own change: the scheduler's model now honors an attempt's `MinTimeout`, as the store client does. No limit of a test changed. Nobody else has checked it.

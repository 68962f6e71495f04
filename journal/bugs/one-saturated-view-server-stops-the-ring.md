# One saturated view server stops the whole ring, for good

**Found by** the run of 300 workers at `789fd20a`.

**How it showed.** 51 s after a zone's loss the rate began to fall, and it stayed at 1 to 29% for the last 100 s of the run. The machines were 60% idle,
100 to 250 misses waited at each worker, and 50,000 requests timed out. The zone's return came nine seconds after the start of the fall, and deepened it.

| Ten seconds until second | 520 | 530 | 540 | 550 | 560 | 570 | 580 | 600 | 630 |
|---|---|---|---|---|---|---|---|---|---|
| One worker's fetch messages a second | 318 | 1,273 | 525 | 744 | 744 | 715 | 339 | 787 | 597 |
| Those of the 101st busiest worker | 30 | 22 | 20 | 22 | 23 | 36 | 30 | 76 | 96 |
| That one worker's LISTs a second | 522 | 399 | 484 | 245 | 277 | 184 | 66 | 1 | 3 |
| The ring's retransmissions a second | 47 | 57 | 398 | 2,761 | 8,412 | 4,121 | 4,210 | 9,997 | 17,050 |

**Cause.** There is no profile of that worker, so the steps are inferred from metrics, and the second and third are reproduced in the simulator.

1. Its machine was slow (0.67 cores in the steady phase, against a median of 0.44), and the reopenings took it from 31 to 88 views. It could not refresh them, and they expired.
2. A miss in an expired view costs its server a fetch, a revocation and a recall. So 0.5% of the paths collected all 30,000 callers, and their calls all waited at one worker.
3. Its own LIST responses and replies waited behind them until their deadlines: from second 580 its writes took 30 s and failed. It could refresh nothing, so the misses went on.
   Callers that timed out sent new calls, and retransmissions added more than it could handle.
4. A joiner's homes need every member's report (R10), and a new view every sharer's reply (R4). So the 100 joins waited for it too.
5. It did not leave the ring, because its verdict was `load` throughout. That exemption came after `d893da3a`. It now [ends after 20 s](../slow-departures.md#one-worker-that-stayed-stopped-the-ring).

**Fix of the third step.** [Pacing](../../internal/protocol/peer/pacing.go): when two fetches or revocations of misses have been unread at a worker for over a second, further ones wait at their sender.
A call is unread until it or a later one has a reply. Each reply releases two, the newest first. All other calls pass, and find a short queue.
A ping shows whether the calls are unread, or only wait in their handlers. A ring whose workers all answer within a second sends what it did before.

**Figures,** in the simulator, before an overloaded server could offer its views or leave: 30 workers, 10,000 stats a second and 3,000 callers. One worker handles 150 messages a second, and 15 for 30 s. It needs under 20 while it is warm.

| Seed | Before: rate after 110 s; failed stats | With pacing: full rate after; failed stats |
|---|---|---|
| 1 | 29%; 11,889 | 60 s; 4,200 |
| 3 | 26%; 11,512 | 30 s; 2,355 |
| 4 | 64%; 7,592 | never lost; 1 |
| 5 | 100%; 0 | never lost; 0 |

**Failed attempts,** with seed 1.
- A call that had timed out freed its slot. All slots then freed at once, and the queue still grew, by 200 messages a second instead of 450.
- Oldest first. The queue stayed at 400 to 800 messages, but the rate at 10 to 56%. Presumably the calls reached their deadlines in it.
- Replies to polls, which have their own queue, no longer showed that a call had been overtaken, so that it was not retransmitted. Alone it left the rate at 7 to 45%.
  With pacing it gave 3,501 failures instead of about 3,900, in one run, which is too little evidence to keep it.

**What remains.** Pacing bounds the queue, and gives no CPU time. The ring is slow until that worker has refreshed its views, and callers still collect at it meanwhile.
At 60 messages a second, under a fifth of the rate of its own lookups, the simulated ring did not recover in 160 s. Such a worker has to leave. Nothing was measured on real processes.

**Tests.** `TestRingRecoversFromOneSaturatedViewServer`, `TestScriptMissesWaitAtTheirOwnerForABackloggedServer` and `TestScriptWaitingHandlersAreNoBacklog`, with five mutations.

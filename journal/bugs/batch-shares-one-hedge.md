# The paths of a batch shared a new client's one hedge

**Found by** CI, in which `TestBatchTakesADetourAroundAPausedOwner` failed on busy cores. It was new with the [smaller credit for hedges](idle-clients-multiply-a-stall.md).

**Symptom.** A batch of 500 stats waited until the connection to its paused owner timed out.

**Cause.** A client starts with credit for one hedge, and a batch's call for hits earned that of one answer, whatever its size. When the owner is silent, its paths need their hedges at once.
They took turns with the one, and each waited longer after every refusal. One hedge that lost to a late answer left none at all.

**Fix.** Each further path of the call adds the credit of one prompt answer in advance, which is a twentieth of a hedge. So the credit follows the client's rate, as intended, and a client of single requests gains none.
The cost is up to one failed hedge for 20 paths, in a stalled ring or a cold dataset. That was not measured.

Ten processes repeated the unchanged test on one core, for 15 s at a time. The builds ran side by side, and changed cores between rounds.

| Build | Failed runs | Medians of the rounds, s |
|---|---|---|
| Before | 120 of 236 | 1.4 to 1.7 |
| The former credit for 32 hedges, as a control | 0 of 792 | 0.43 to 0.50 |
| Credit for all paths once a hedge has ended the call for hits | 11 of 389 | 0.46 and 0.49 |
| **Credit for each path in advance** | 0 of 573 | 0.41 to 0.50 |

The third build probably failed when the test's first call had lost the only hedge. A double refund for each hedge that shows a slow owner failed 9 of 111 runs with 24 processes on a core.
At that load the control failed too, in 5 of 183 runs, and the fix was not run. A hedge ends after two detours have timed out.

**Test.** `TestBatchAddsHedgeCreditForItsPaths` fails without the fix on idle cores too.

# A check of the changes for large rings and sustained overload

A model that had written none of these changes read them against P1 to P6 and the leases, and ran the audit.

## The changes

| Change | Finding | New test |
|---|---|---|
| Backoff by a removal's share of the ring | No defect. It only changes when a member is suspected, and a takeover still waits for the grants. Rings of up to 30 behave as before. | |
| The joiner's grace | No defect. It starts once in an incarnation, never after slowness, and hides neither a slow disk nor late ticks. | `TestGracePeriodStartsWithTheJoinAndExemptsOnlyTheBacklog` |
| Withdrawals in bulletins, and fewer polls | No defect. A watch that closes late only adds a target to rounds. One that closed early would let a sync miss another owner's replica. | A mutation does that, and `TestScriptBulletinWithdrawsViewAfterItsRecalls` catches it as a violation of P2. |
| Starved calls start | No defect. They then take the usual path, with its leases. | |
| Misses refused in the read loop | **They were missing from the usage by key and from the access log,** so `ringcache top` understated the very key that caused the overload. They are now recorded. A refusal follows authorization, and serves nothing. | `TestOnlyTheMissesOfAnExcessAreRefused`, and an assertion in `TestRefusedMissFailsAlone` |
| Ring queries through a drained worker | No defect. Only a later epoch of the client's ring is passed on, and a peer's query never is, so there is no cycle. | |

## Changed fault tests

| Test | Verdict |
|---|---|
| `TestIdleClientFindsTheRingThroughADrainedWorker` | **Weakened:** it had lost its timeout of 3 s. That is restored. |
| `TestTrash`, the restore before a crash | Success is stricter than an unknown outcome. But **no test checked any longer that a failed repetition is not reported as a rejection.** The case now has a second restore, whose result is overwritten before the crash, and expects `ErrInternal` for it. |
| `TestCommandsFailAtHungDisk` | As strict. Only the way to hang the disk has changed, and the test requires the error that names the disk. |
| `TestRingQueryDoesNotWaitBehindCalls` | As strict. The class is still full before the query, which times out without `CallAhead`. |
| `TestZoneStaysWarmThroughRingChanges` | Its sleep is replaced by a line of each transfer source's debug log, which follows its first announcement. The read still does not wait for the blocks, and may fetch none. The change has had no second reader. |

## A batch waited for a paused owner after one late detour

A batch's call for hits was hedged once, and given up only if that detour took under 25 ms. After a slower one it waited 1.4 s for its connection's timeout.
`TestBatchTakesADetourAroundAPausedOwner` passed even so: 2 of 65 runs with `-race` on loaded cores took 1.9 s instead of 0.3 s.
A hedge is now repeated while its owner stays silent, if its detour was late or timed out. It also ends the call if the owner has been silent for twice the detour's latency.
The repetitions borrow no more from the budget of hedges. `TestBatchRepeatsALateDetourAroundAPausedOwner` fails without this.

**Left:** once its owner is unreachable, a request takes one detour, and then waits for the takeover. The older test has no takeover, so it fails if that detour takes over 150 ms.
With `-race` on a quarter of a busy core, 4 of 8 processes waited like that, or at least did not finish; on four cores none did. Further detours could delay the request after a takeover, and were not tried.

## Two tests of zones failed on a busy machine

Both failed in one full run at a load average of 150. Neither injects a fault, their assertions are unchanged, and the changes have had no second reader.

| Test | Cause | Reproduced by | Change |
|---|---|---|---|
| `TestZoneLocalReads`, a second zone's read | It took over 30 s, so metadata expired. A small file that the zone lacks then takes one GET, by design, although another zone has its bytes. | A pause of 31 s before that read | A staleness bound of 10 minutes |
| `TestZoneFillFromStore` | Hits over 50 ms were hedged, and the zone's only worker has its second choice in another zone. | Thresholds of microseconds: 4 of 4 failed, and none of 4 after the change | Two workers in each zone |

A hedge can still fetch from the store, so the tests that allow no store bytes can fail if hits keep taking over 50 ms.

## The audit

Four cores of a machine with a load average of 60 to 160, one run each.

| Run | Observations | Result |
|---|---|---|
| `-strict -rules -partitions` | 951,530 | No violation, and no missing copy in the trash |
| `-scenario takeover -workers 6` | 3,691,098 | The same |
| `-all-interfaces -strict`, after the fixes above | 1,296,742 | The same |
| `-scenario overload`, after them | 1,260,600 | **Failed** its check of availability: 2,296 reads failed, and the 40 that it printed got `SlowDown` before the first fault. No answer was wrong. It is the known failure on few cores; whether early refusals add to it was not measured. |

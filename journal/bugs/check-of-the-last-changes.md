# Check of the last changes

A model that wrote none of these changes read them and ran single tests at 7ba2df6. It ran no cluster under load and no sweep of seeds.

## The outage lease

| Change | Verdict and reason |
|---|---|
| c62dbbd: a drained ring waits too | Accepted. `TestScriptRestoreOfDrainedRingWaitsForTheOutageLease` is the former known issue as a plain assertion, and fails without the new condition. |
| `TestScriptConfirmedDrainedRingRestartsWithoutTheOutageLease` | Accepted. The old test required the unsafe shortcut. The new one has the same workers and the same 15 s, which include the confirmation. It confirms at every worker; `TestScriptConfirmationCoversTheLaterEpochs` has the case of one. |
| The default lease of 0 | Unchanged: `getUnrecordedOutageLease` returns 0 in both branches. See the times below. |
| 53e35d9: a worker waits for its own longer lease | Accepted: it only lengthens a timeout. Without the comparison, both crashed cases of its script fail. |
| 53e35d9: a confirmation covers later epochs | Accepted, by reading: the flag counts only while the worker is a member, so it has been one of every epoch since the confirmed one. Its script fails without the flag. |

Simulated times with 3 workers that all drain, and restart without a confirmation:

| Lease | Drain, with and without the condition | Restart without it | Restart with it |
|---|---|---|---|
| 0 | 0.403 s | 10.171 s | 10.171 s |
| 1 min | 0.403 s | 10.171 s | 60.721 s |

## Other tests

| Change | Verdict and reason |
|---|---|
| `TestOverlappingListingsLeaveNoKeyUncached` | Accepted: the same 20 seeds and 500 ms, now asserted for each seed. It passes. |
| `TestPeakMessagesPerWorkerAreBounded` | Accepted at the default of 30 workers: the limit is 12 again, and the rate is 6.6. **Not as strict above 100 workers:** 20 instead of the first 12, which the recorded 17.3 at 300 workers exceeds. That size was not run. |
| Memory pressure, low limits and method faults in the seeds | Accepted: no check or kind of fault is removed, and the range of limits is the same. Each earlier method is drawn less often, 11 in 13. |
| The mutation "S5: only epoch 1 skips the timeout" | Accepted: it compiles, and the lease invariant catches it. |
| `concurrent-search` | Accepted, and passes. It rejects a search that always takes two listings, and now requires the hedge. Unlike the first version, it lets four of five lookups take two, which a hedge can cause. |
| `TestMisorderingLastsWhileDeletesContinue` | Accepted, and passes. The old expectation was the loss. `TestMisorderingAcrossParentsAndRenames` requires the copy there, and has four cases without one. |
| `TestHotKeysUnderFaults` | New, and not checked. |

## Open

`comparisons.go` only adds copies, but reading it shows two more sorts across parents that get none. Neither was reproduced on a mount.

- The exact stat and the sampled one are `sortDuration` (1 minute) or more apart.
- `exactByHash` reaches `directoryTimeCount` and is cleared between the two stats.

# A cached read can wait for a paused store (open)

**Found by** `TestLongRun`, in which a read of an unchanged key waited 5.10 s in a store pause of 5 s. The limit is 1 s.

Builds that logged each store request for such keys showed three causes, on a machine with a load average of 50 to 170. None is fixed.

| Cause | Evidence | Why it remains |
|---|---|---|
| A view's refresh starts 4.3 s before its expiry, so a pause of 5 s that starts just before then outlasts the view. | The released code waited about 1.0 s in 3 of 54 pauses. `TestKnownIssueViewExpiresInStorePause` shows the mechanism. | A lead of 5.6 s failed `TestCostOfRefreshesIsNearItsFloor`, with 2,544 to 2,619 LISTs against a limit of 2,500, and `TestScriptRangeSyncResumesAfterPrefixSync`. |
| In a file's first 6 s, a rewrite can get its fingerprint, so each new view of it ends its attributes. Their HEAD then waits. | The first pause of each session comes 4 s after its keys are written. It held a read for over 5 s in 6 of 6 sessions. One of the other 30 pauses had a read over 1 s, of 1.74 s. The released code did not stall there. | The owner cannot tell whether another version was shown in between. See [new-views-end-attributes.md](new-views-end-attributes.md). |
| Several overlapping views open at once, as when waiting listings resume, and an unchanged key is clean in none. Its miss goes to the store. | About 25 such misses were logged in 3 minutes, in bursts near the ends of pauses. | Not attempted. |

The third would explain the original 5.10 s, because the long run pauses the store right after a worker has rejoined. That is not shown:
18 pauses in that order, under a lighter load, held no read.

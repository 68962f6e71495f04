# A cached read waited for a paused store

**Found by** `TestLongRun`, in which a read of an unchanged key waited 5.10 s in a store pause of 5 s. The limit is 1 s.

Builds that logged each store request for such keys showed three causes, on a machine with a load average of 50 to 170. A first attempt fixed none.

| Cause | Evidence | Why it remained |
|---|---|---|
| A view's refresh starts 4.3 s before its expiry, so a pause of 5 s that starts just before then outlasts the view. | The released code waited about 1.0 s in 3 of 54 pauses. `TestKnownIssueViewExpiresInStorePause` shows the mechanism. | A lead of 5.6 s failed `TestCostOfRefreshesIsNearItsFloor`, with 2,544 to 2,619 LISTs against a limit of 2,500, and `TestScriptRangeSyncResumesAfterPrefixSync`. |
| In a file's first 6 s, a rewrite can get its fingerprint, so each new view of it ends its attributes. Their HEAD then waits. | The first pause of each session comes 4 s after its keys are written. It held a read for over 5 s in 6 of 6 sessions. One of the other 30 pauses had a read over 1 s, of 1.74 s. The released code did not stall there. | The owner cannot tell whether another version was shown in between. See [new-views-end-attributes.md](new-views-end-attributes.md). |
| Several overlapping views open at once, as when waiting listings resume, and an unchanged key is clean in none. Its miss goes to the store. | About 25 such misses were logged in 3 minutes, in bursts near the ends of pauses. | Not attempted. |

The third would explain the original 5.10 s, because the long run pauses the store right after a worker has rejoined. That is not shown:
18 pauses in that order, under a lighter load, held no read.

## The fixes

| Cause | Fix | Test, which failed without it | Cost |
|---|---|---|---|
| A view expires in the pause. So does an entry, whose refresh started only 0.5 to 0.9 s early. | A busy view or entry is refreshed 5.5 s before its expiry. A lightly used view keeps its 4.3 s, and so waits up to 0.7 s in such a pause. | `TestScriptBusyPathsOutlastStorePause` | By the periods, 5% more LISTs for a busy view and 20% more HEADs for a busy entry |
| A new view ends the attributes of a file under 6 s old. | For a single-part file of up to 64 KiB, an owner takes a response for the last write of its fingerprint if it requested that 2 s after it first saw the version. If a view has ended such attributes before, it renews them in the background at that time. | `TestSmallVersionIsTheLastWriteSoonAfterItWasFirstSeen` and `TestAttributesThatANewViewHasEndedAreRenewedOnceTheyCanOutlastOne` both failed with the rule taken out, and the second without the renewal | At most one HEAD. It assumes that the store applies a small PUT within 1 s when another write of the key overtakes it. The earlier rule allowed 1 to 4 s, by the skew of `Date`. |
| Overlapping views leave an unchanged key in none. | A floor dropped its response after 3 s, so a slower LIST conflicted on every name, after it had revoked them. A small response now lasts as long as its floor. | `TestScriptSlowOverlappingListingsKeepUnchangedKeysCached`. With 5 listings, 14 of 60 seeds took a HEAD before, and none after. | Up to a 64th of the metadata's memory, beyond its limit |
| Any ring change ended the proof by registration (R15), so the next view took a HEAD of every young file. | It ends only for the paths that another worker can have owned. | A mutation of R15 | None |

**Failed attempt.** The longer lead for all views again failed `TestCostOfRefreshesIsNearItsFloor`, with up to 2,611 LISTs against 2,500, and three scripted tests.
With it for busy views only, no test was changed.

**What remains.** Attributes from a version's first 2 s end with a new view. That view can have followed another which showed a second write, before a
third restored the fingerprint, and the owner gets the same revocations in both cases. `TestKnownIssueNewViewEndsAttributesOfNewFile` shows it.
A worker that has just joined also has to fetch the attributes of its paths, and waits if the store pauses first.

## The long runs

All had 5 cores of a busy machine. The test's own load saturates those: about 1,000 checked reads a second completed, and some took over 1 s in
faults that remove no worker. **None passed at its own load.** A run on more cores is at the end, and later ones are in
[miss-waits-for-overlapping-listings.md](miss-waits-for-overlapping-listings.md#the-long-runs).

| Commit | Arguments | Faults | Result | Slowest read after a kill; limit 2 s | Slowest cached read in a short outage of the store; limit 1 s |
|---|---|---|---|---|---|
| `9298d90`, before the fixes | `-long 15m` | 42, then stopped | 12 failed | 2.96 s | 1.83 s |
| `ee718b6` | `-long 15m` | 27, then stopped | 7 failed: 6 kills and a pause | 2.69 s | 0.19 s |
| `0f255e6` | `-long 15m -readers 4 -bench-rate 1000` | 91 | Passed, with 2.6 million requests checked | 1.52 s | 0.23 s |

Three short runs of builds with logging had selected faults. The first, with 12 store faults at a light load, passed. The second, with 12 faults that kill a worker, had the one failure that led to
[crash-behind-a-proxy.md](crash-behind-a-proxy.md). After that fix the third, with 6 such faults at the test's own load, passed with 1.67 to 1.88 s.

**A lead.** In the last of those, the slowest misses asked 11 to 16 holders in turn for 1 s, and then for another 0.23 s after their registration, before they
read the store. That was left alone, because shorter searches send more requests to the store in an overload.

**A run on 13 cores,** at `70fc8fa` and the test's own load, with other work on the machine and at first on three of those cores: **failed** 1 of 85 faults. In "one broken link", one listing of the wide directory took
3.34 s against 3 s; the cause was not traced. There was no violation in 3.1 million checked requests, and no growth of goroutines, descriptors or memory. It was not repeated.

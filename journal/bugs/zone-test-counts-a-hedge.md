# The test of zone-local reads fails when a worker counts as slow

**Found by** CI at `789fd20a`, with the race detector on very busy cores. In `TestZoneLocalReads/every_kind_of_read`, the second read of 60 files took one of them from the store.

**Cause.** The test was wrong. After three hits of over 50 ms, a router hedges a worker's reads to the zone's other worker. That one lacks the block, as do the other zones, so it fetches it.
The manual says that avoiding a slow worker can cost store requests, and the test allowed none.

CI's log names no hedge, so its cause is inferred. With one of the zone's workers paused for 80 ms in every 100, and a log line for each hedge, the same assertion failed with 100,000 store bytes for each hedge.

| | `d893da3a` | `789fd20a` | With the replaced test |
|---|---|---|---|
| With those pauses: failed runs of 4 | 4 | 3 | 0 |
| Race detector on two busy cores: failed runs of 6 | 0 | 0 | Not run |
| On one core with three busy loops: slow hits in 3 runs | 15 | 10 | Not run |

No run without pauses had a hedge at the test's client. **Nothing shows that the commits between the two made it likelier.** They left the hedges of blocks unchanged. The hedges of lookups did change,
but `Get` needs attributes and so takes none. Extents apply only to files with pages.

| Option | Why not |
|---|---|
| Allow some store bytes | Less strict, and one hedge can fetch a whole run |
| Warm both workers of the zone first | It would hide a read that goes to the wrong one, and the cold read has hedges too |
| Hedge only to a worker that has the block | Usually none has, so a slow worker would delay every reader |

**Fix.** The test's clients and workers count no worker as slow, by `router.Config.IgnoresSlowWorkers` and the hidden flag `--test-ignore-slow-workers`. Its reads and limits are unchanged.
`TestOneStallCausesNoHedge`, `TestSlowStoreCausesNoHedge` and `TestZoneStaysWarmThroughRingChanges` still check that the defaults do not hedge without a cause.
`TestIgnoredSlowWorkerCausesNoHedge` checks the switch.

**Left.** On that one core, where the case took twice as long as in CI, one run of `d893da3a` fetched one block for the second zone, without a hedge. The 500 ms of `searchTimeout` are the likely cause, which was not traced.
`TestZoneStaysWarmThroughRingChanges` expects no store bytes either, and can meet a hedge.

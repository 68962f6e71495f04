# Check of kept seed connections, repeated parts, batch hedges and keep-alives

A tester who had not written them ran them as separate processes on the emulator.

**Found.** [Dropped idle connections stall large reads](dropped-idle-connections-stall-reads.md), which is new since d893da3a.

**Held.**

| Area | Tried |
|---|---|
| Seeds | 183 gateways started while proxies delayed their handshakes and sent 30% to another cluster with the same keys. Each read and wrote in one cluster only, or refused to start |
| Leaks | With slow seeds, or a load balancer as the seed, each of 62 gateways kept one connection to each member and one for its write |
| Parts | 507 parts and 15 files of 40 MiB beside overflowing queues, and 18 files across 29 resets within parts. No byte was wrong |
| Batches | 57,000 stats beside overwrites, four pauses and a restart were fresh. 3,000 cold paths took 3,000 HEADs |
| Writes behind the firewall | The first PUTs after the idle time took at most 0.23 s |
| Removed extents, and the bound on listings | Repeated column queries took no store bytes from their seventh round. 64 concurrent globs left 110 descriptors. Queries and globs were right across a kill |

A gateway passed on 12 refusals of parts without repeating them. It cannot rewind a body, and a worker reads a small part before its store queue refuses it.

**Changed tests.**

| Test | Verdict |
|---|---|
| `TestRingPollUsesAnOpenConnection` | As strict. It failed 5 of 5 runs when the poll ignored open connections |
| `TestZoneLocalReads` | Justified, but alone less strict. When every hit counted as slow, its former first case failed and the new one passed. `TestZoneStaysWarmThroughRingChanges` and `TestZoneCopiesOutlastTheirMetadata` failed, so the suite still detects that. `TestOneStallCausesNoHedge` and `TestSlowStoreCausesNoHedge` did not |
| `TestOneTimeoutClosesAllIdleStreams`, `TestDialingHeadTakesIdleConnection` | As strict, by their diffs |
| `TestRequestsOfTreeWalk` | Stricter than its first replacement, by its diff |
| The deleted tests of the second store pool | They left with their code. The store's transport is that of d893da3a |

**Not run.** Seeds with TLS or roles, a restore during `Dial`, and the store's transport under faults.

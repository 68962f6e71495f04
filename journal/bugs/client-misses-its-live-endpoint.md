# A client still misses its live endpoint

**Found by** the tester of the [questions to seeds](client-skips-its-endpoints-after-most-workers-leave.md). The table has the slowest read of 12 idle gateways, in each run.

| Trigger | With that fix | Before it | 0.2.0 |
|---|---|---|---|
| All 24 workers are killed, and the three in `--endpoints` restart. | 503 after 30 s; 19.9 s | 503 after 30 s | 0.5 s |
| `--endpoints` has 16 members and one new address. A worker starts there, and the 16 stop. | 503 after 30 s, in both runs | 0.1 s | 6.4 s |

**Cause.** `refreshFromSeed` ignores `ErrOtherCluster` from a member, which `refreshRing` follows with a handshake. It also draws one seed from all of them every 2 to 4 s, where it drew only from those outside the ring.

**Fix,** by the tester: ask one seed outside the ring and then one member in each round, and follow `ErrOtherCluster`. Both tests hold with it.

**Tests.** `TestClientAsksItsSeedAfterRestartOfFewerWorkers` and `TestClientAsksItsSeedOutsideTheRing`.

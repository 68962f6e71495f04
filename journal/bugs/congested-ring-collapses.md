# A ring that is short of CPU collapsed after a cold start or a prefix sync

**Found by** runs on slow machines, and then by the tester of the core on one machine.

**How it showed.** 30 workers on three cores serve 20,000 stats, 100 PUTs and 150 listings a second when they are warm. From cold, or after
one prefix sync, they fell to a few hundred stats a second and stayed there.

**Cause.** Fixed timeouts turned waiting into work. Those cores handle about 35,000 peer messages a second. The misses queued at a few workers,
mostly for seconds, and then each of these expired:

| Timeout | What followed | In one collapsed run, per second |
|---|---|---|
| 250 ms for a reply | A copy of the call, every other time through a relay | 4,000 copies and 4,700 relayed messages |
| 29 ms for a holder's answer | A fetch from each other view of the path | 800 hedges |
| 1 s for a view | A HEAD, a revocation at the same slow holder, and a dirty name that every listing had to resolve | 600 HEADs and 4,000 messages for dirty names |
| 2 s, or none, for a view's round | The listing's own view, whose round conflicted with the first | Up to half of the new views could show nothing |
| 117 ms of slack for the age of floors | A second revocation | 1,100 |

A worker also sent its miss reports at a fixed rate. In the simulator, those alone overloaded their coordinator.

**Fix.** A worker measures the round trips of revocations, recalls and polls, less the time for which the handler waited. While the longest recent
one exceeds 50 ms, those timeouts and the interval of the reports grow in proportion, to at most half of the request timeout. Misses are then not
hedged, and a listing waits for the running update of a view that has its range. A call is not sent again while its target still answers
earlier ones. A crash or a broken link yields no measurement, so it lengthens nothing. No safety rule and no message has changed.

**Wrong guesses.** The tester's guess, that listings revoke range-sync views, is one of the loops. With only that removed, the ring still collapsed.
The first fix used the median round trip over the links, so that one slow worker would change nothing. It failed: waiting callers accumulate at the
slowest worker, and the median stays low. Postponing all range sync during congestion did best in the simulator, but was left out, because range sync
is what ends the misses of a large ring.

**Tests.** `TestCongestedRingRecoversFromColdStartAndPrefixSync` in `test/simulation` lets each of 12 workers handle 250 messages a second. Without the fix,
its two loads fall to 0 and 4% of their rate. With it, 30 seeds of 30 pass. `TestColdStartWithScarceCPU` in `test/e2e` has the real processes, and needs
`-cluster-cores`. It served 260 stats/s before, and all 20,000 after.

**Remaining.** At 125 messages a second, some seeds of the simulated ring still collapse. The real workers above handled about 1,000 each.

**Cost.** For some seconds after a slow round trip, a miss or a listing waits longer for a view before it asks the store, and a link that breaks
then is avoided later.

**Overload scenarios**, on five cores that the load shared. `sync-storm` missed its p99 before (717 ms, with a ring change) and after (151 and 190 ms, with none).
`noisy-neighbor` met its target. `overload --seed 907` had no ring change, and no error after an excess. Its throttled store had 95% useful throughput before, and 73% and 114% after.
The other three stores had 95 to 102%. The remaining scenarios were not rerun.

**A cost that the tester of this fix measured.** While one worker stalled for 0.6 s at a time and LISTs were slow, the slowest stat took about 4 s, against 1.9 s before the fix and 1.4 s without stalls.

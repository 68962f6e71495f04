# The slowest requests in a fault

## Problem

A zone's rejoin had a slowest request of 1.0 to 1.2 s, a rolling restart 0.3 to 3.7 s and a nearly stopped worker 0.4 to 1.8 s. The goal is 0.5 s,
and [none had been traced](where-the-time-goes.md).

## Method

A temporary build logged each client request over 200 ms with all its calls, each miss and page over 150 ms with its steps, each peer call over 150 ms,
and each adoption and settlement. It ran `bench faults` twice:

- **Small:** 9 workers on three cores of a busy machine, 6,000 operations/s, 5 million files. It has spare CPU time, so it shows the waits of the design.
- **Large:** 72 workers on 22 cores at the reference load. Its processors waited 962 s for their host, and it never left its cold start.
  So it has no valid rate, but shows where requests wait in an overloaded ring.

## What the slowest requests wait for

| Fault | Slowest | Steps | Least that those steps can take |
|---|---|---|---|
| A zone killed, small | 0.98 s | Disconnect at 0.12 s, the epoch at 0.30 s, its settlement at 0.91 s | The last grant, 0.8 s |
| Its rejoin, small | 0.25 s | Three epochs in 0.4 s. A joiner answers `NotOwner` until it has adopted one | A poll and a settlement, 0.06 s |
| Its rejoin, large | 3.4 s | The registration of a miss: 2.7 s. Each of three epochs makes the joiners collect every member's registrations (R10), and those calls took up to 1.4 s | One round trip with spare CPU time |
| Rolling restart, small | 0.49 s | A miss waits for the LISTs of a view that is being reopened, or for a HEAD in the store's tail (441 ms) | Two pages of 0.2 s |
| Stopped 96 of 100 ms, small | 1.28 s | A path that its view cannot answer, at the stopped owner: arrival 0.26 s, registration 0.2 s, HEAD 0.5 s, round 0.3 s | Five wake-ups, 0.5 s |
| The same, large | 4.3 s | The same steps, behind that worker's backlog | |

**The guess about the stopped worker was wrong.** Its slowest requests are not those of its views, but the misses that it owns: no other worker may answer for
a dirty or absent path (R13, R20). They last until it leaves, after 6.6 s, and take at least five of its periods. So 0.5 s needs its removal within about
a second. That would also remove every worker with a hiccup, which `TestWorkerThatIsSlowForFiveSecondsStays` forbids.

## The first second after a zone's loss

Placement by zone cannot give those requests a second source (calculated for three zones).

| Placement | Requests without a source | 800 callers at 64,000/s are blocked after | Cost |
|---|---|---|---|
| Today | 13%: a ninth of the stats, and a third of the listings | 0.09 s | |
| Views placed by zone | The same. A view has 32,000 paths, and a third of their owners are in its server's zone, wherever that is | 0.09 s | |
| Owners chosen outside the view server's zone | 3.3%, the listings | 0.38 s | Clients would need every view's range to route a stat, and each view that opens would move paths |
| A second replica for those paths | 3.3% | 0.38 s | A third more replicas, recalls and fetches |

A listing cannot have two views, since each revokes the other (R4). Nor can the store answer before the settlement: the old owner may be alive and serve
an older version afterwards, against P2. So a closed pool stalls for at least half of the takeover in any placement.

## What was tried

**Handing every view over before a drain,** not only those with listings. Rolling restarts of 9 workers, two alternating runs each:

| | Before | With it |
|---|---|---|
| Slowest request, s | 0.62, 0.56 | 0.62, 0.30 |
| Requests over 200 ms | 79, 16 | 29, 34 |
| Store requests per 1,000 | 54, 50 | 44, 44 |
| Recall messages per request in a drain (simulator, 30 workers) | 0.000 | 0.04 to 0.06 |

The tail did not change beyond the noise, and a recall from every member is what a large ring can least afford. It was not kept.

## What 300 workers showed

The logs of a run on 150 virtual machines, whose hosts took up to 47% of their CPU time, had three causes that no small ring has.

| Symptom | Cause | Change | Check |
|---|---|---|---|
| A silent zone took 5.5 s to be removed, and 30 restarted workers 8 to 12 s to join | Five workers had been removed while they were only stalled. Each added a minute of backoff, as it does among 30 workers, so timeouts and the spacing of joins were four to eight times as long | Above 30 members, a premature removal counts by its share of the ring | Simulator, 150 workers, four stalls: the backoff was at level 2, and is now 0 |
| Two of eight restarted workers left as slow, 8 and 14 s after their joins; three of the other 280 did in that minute | Probably a joiner's event queue, which is long until it has its replicas. The logs do not name the input | That queue does not count in the first 30 s, unless the worker was slow before | A unit test only |
| 1,200 stats got `SlowDown` on machines that were 30% idle | Probably [admission at its minimum](admission-by-queueing.md#second-reading) | Starved calls start beyond the limit | The model: 4,432 refusals, now none |

None of the three has been measured again on that many machines.

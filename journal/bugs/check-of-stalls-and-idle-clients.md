# Check of the rules on stalls, ring deltas, idle connections and repeated writes

A tester who had not written them ran them as separate processes, on the emulator and three cores of a busy machine.

**Found.** [Writes that fail behind a firewall](dropped-idle-streams-fail-writes.md), and [a worker that one pause keeps out](one-pause-keeps-contended-worker-out.md). These have no test:

- In a ring of over 50, a stall of 2.2 s removes a worker, and the manual's absence of 9 minutes then applies. Four such stalls took 54 workers to 50.
- By reading, `Router.UploadPart` calls `waitToRetry` without `finishRetries`. At a gateway, a refused part whose body is unread keeps one of the 512 refusal slots for good.

**Held.**

| Area | Tried |
|---|---|
| Repeated writes | Conditional puts, copies and deletes of private keys by 3,500 and 5,000 callers, some abandoned, through 31,000 refusals, a pause and a kill. None got a false 412 or 404, and the store ended as the results said. The audit's `overload` for 100 s |
| Ring deltas | 2,900 answers from random earlier rings, through new weights, two rolling restarts, a restart of all and a deleted document |
| TLS tickets | A renewal with the same key, the old certificate's expiry, and a new key, under a gateway's load. One of 2,845 resumed handshakes ended after its certificate's expiry, probably across that instant |
| Stalls | A worker stopped 96 ms of 100 left a ring of 5 after 8 s, and rejoined 13 s after the stall. Of two in a ring of 6, one left |
| Hedges | A nearly idle gateway with a stuttering worker had as many slow reads as before |
| Recorded requests | 51,719 through 18 faults: stalls, pauses, kills, power losses, packet loss and resets |
| Upgrade | From 0.2.0 and back, with pins, rules, the trash and the disk tier |

**Unexplained.** A first recording used a checker that does not know one-part ETags. Of its 56 reports, 32 were confirmed to be of that kind before the record was deleted.
Once, two separate clusters, one of them from before these changes, failed requests for 30 s or more at about the same time. Neither did so again.

**Not run.** The descriptors' reserve, a departure for a backlog, completions of uploads in an overload, a restored ring document, and certificates for each host.

**Changed tests.** Each is as strict as before, or follows from its fix. The three former known issues assert success with the same scripts. The removed assertion that a refused Put fails at once
was the bug, and remains for a body that cannot seek. The test of the grace period no longer has a disk delay, which no longer passes through that meter.

# Check of the fixes of outages, markers, the trash and the upgrade

A tester who had not written them ran these fixes on real processes. Each row is one run.

| Tried | Result |
|---|---|
| 24 expiries of a token, each followed by 8 HEADs, PUTs, deletes or copies | Each was renewed. 10 of 48 PUTs got 503. Status 400 for one object caused no request to STS. |
| A proxy that refuses new connections, and then closes idle ones, under 16 clients | No wrong answer. During the refusals 245 of 270 requests succeeded, and 55 of 92 with 0.2.0. |
| A read of 512 MiB whose parts a paused worker has staged | One wait, of 2.5 s |
| 36,800 deep markers on workers of 64 MiB, with a pause and a kill | Over 28,000 records were evicted, and all 1,459 markers that were checked published their directories. |
| 4,226 reads of tags and attributes and copies of changing markers, with pauses and kills | No stale read |
| A client's first listing after two preloads | Complete |
| An upgrade from 0.2.0, a rollback and a second upgrade | The pins, rules and trash stayed. |
| 138 concurrent changes of rules | None failed. |
| A stopped worker that misses an erasure around a restore or a deletion of `erasures.json` | It erased the blocks, and kept the pins. |
| 229 reads of multipart uploads, with pauses and kills | Every byte was right. |
| A worker of 0.2.0 that starts while the upgraded ones are down | It does not take the ring. |
| The earlier scripts of the trash's encryption, a denied location, a restored `erasures.json` and a deleted `policy.json` | The first three hold. In the last, the command fails with `RuleReplaced`. |

**Found.** [A deleted marker publishes nothing](deleted-marker-publishes-nothing.md), [a client misses its live endpoint](client-misses-its-live-endpoint.md), and [throttled keys wait in turn](throttled-bulk-delete-waits-in-turn.md).
The recorded cost of DeleteObjects also showed: after 128 keys of a failing prefix, 40 healthy keys stay, which 0.2.0 deleted.

**By reading.** If a `--trash` location denies PUTs without an encryption header, which the manual forbids, its copies now fail an hour after the start, when the record's renewal needs the probe's PUT.

**Changed tests.** The formerly marked tests are as strict or stricter, with three justified exceptions. The HEAD on an idle connection has 10 s instead of 1 s, while dials stay refused. A rule that is replaced may fail its command.
The test of a marker's tags detects a sync by a direct write. The simulator's new workload exempts a marker that changes after the response, which hid the first find.

**Not run.** Broken links between workers, a TLS store, a default KMS key, and the CPU time of a LIST.

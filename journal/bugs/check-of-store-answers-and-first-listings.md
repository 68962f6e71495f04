# Check of the watermarks, the sync after store answers, and first listings

A tester who had not written these fixes ran them as separate processes on five cores, beside 0.2.0.

**Found.** [A marker's tags invalidate its directory](marker-tags-invalidate-directory.md), [0.2.0 takes an upgraded ring](previous-release-takes-upgraded-ring.md),
[a preload lists every page twice](preload-lists-every-page-twice.md), and [attributes go back](attributes-go-back-after-version-read.md).

**Cost,** from one run each. ListObjects (version 1) gets no read-ahead, so it pays one LIST's latency for each page.

| Load | 0.2.0 | Now |
|---|---|---|
| 3,000 clients on 100 sets of connections list a cold directory of 5 million entries, for the first 30 s | 443 LISTs, 22.5 million entries/s | 413 LISTs, 24.2 million entries/s |
| 30 clients list that directory to its end | 5,397 LISTs, 21 s | 5,264 LISTs, 25 s |
| 100 stats on a mount of the parent of an empty strict directory | 0 LISTs, 0.1 s | 100 LISTs, 2.8 s |
| First ListObjectsV2 of 200,000 files that stats keep cached | 3.2 s | 10.3 s |
| The same with version 1 | 3.0 s | 46 s |
| 1,500 pages with a random `start-after` in 200,000 cached files | 0 LISTs | 1,527 LISTs |

**Held.**

| Area | Tried |
|---|---|
| Recorded load | 187,000 operations with tags and strict reads, through 58 faults and 90 rule changes. The only reports were for the documented new ETag after an abandoned write, which the checker does not know, so it could not check those versions' bytes. |
| First listings | 300 new directories after random preloads, stats and listings of the parent, in both ListObjects versions. On 0.2.0, 25 of 100 were incomplete. |
| Reads by `versionId` | Bytes after eight kinds of change, with three sizes and five cache states, through a worker and a gateway, on MinIO and versitygw |
| Tags, attributes and copies | Narrow grants, missing keys and buckets, and a paused worker: the statuses of 0.2.0 |
| Upgrade, rollback and second upgrade | Pins, rules, quotas, the trash and the disk tier were kept |
| Mixed releases | No old read in a rolling update, a rolling rollback, or beside a resumed worker of 0.2.0 |

**Not run.** Mounts under faults, outage leases, and the 3,000 listings to their end.

**Changed tests.** By their diffs, the oracle is stricter, the workload only gained cases, and the two edited mutations remove the same rules. The test of `versionId` follows the new interface with
the same assertions. The edit of `TestUpgrade` is incomplete: one message still expects version 5 of the current release.

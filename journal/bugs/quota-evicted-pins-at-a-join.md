# A quota evicted pins at a join

Found in a review of usage metrics, quotas and the S3 read options, by a tester who had not written them.

## The loss

400 MiB were pinned under a quota of 600 MiB on two workers, and four more joined. Only 249 MiB stayed cached. Each worker lowered its part of the quota within a second of the ring change,
and evicted blocks that it had not yet moved, as well as those that it kept. A pin fetches nothing by itself, so they stayed lost.

| Option | Result |
|---|---|
| Delay the lower share by a fixed time | A move takes as long as the disks are large. Not built. |
| Count a joiner only after its pass | Not enough: the moved blocks are still there, and the quota cannot tell them from the worker's own. The test keeps 26 of 40 of those. |
| Also drop every moved block that has a rule | All 400 MiB stay. But under an ample quota those blocks would have served if the joiner failed. |
| **Drop them only under a quota or reserve that the lower share exceeds** | Chosen. |

The cluster can exceed a quota during the move, by the joiners' shares. A larger share applies with the ring change, and no longer at the next poll, because a worker that drains sends its blocks at once.
Four drains in a row kept all 400 MiB.

A joiner that failed during its pass still lowered the share, after three attempts 200 ms apart and so before the ring had removed it. Its blocks then lost their only copy.
It now counts only after a minute, if it is still a member. Repeating the pass until it succeeds was rejected: one broken link would leave the quota exceeded for good.
`TestFailedJoinerLowersNoShareBeforeItsRemoval` got a third instead of a half without the change.

## Smaller finds

- With `--access-log=-`, SIGPIPE ended the worker when the log's reader exited. Lines are now dropped and counted.
- A key without a grant could add a row for any prefix, with a request that gets 501 or 405.
- A prefix can have 1 KB, and a scrape repeats it eight times. Prefixes over 160 bytes now count as `(other)`.

The scrapes are of one worker, after requests of 80 keys to 400 prefixes. CPU time is the mean of 40 compressed scrapes on a busy machine, and includes the worker's background work.

| Names | Series | Size, and with gzip | CPU time |
|---|---|---|---|
| Idle | 555 | 61 KB, 8 KB | 8 ms |
| Short prefixes | 2,095 | 175 KB, 14 KB | 19 ms; 16 ms with one descriptor for each metric |
| Prefixes of 1,000 bytes, before | 2,098 | 1,149 KB, 533 KB | 99 ms |
| The same, after | 1,106 | 103 KB, 11 KB | 9 ms |

300 workers at the limits have 630,000 series. Omitting counters that are zero was rejected: `rate` would miss their first increase, and the hit rate of a prefix without a miss would have no value.

## What held

| Check | Result |
|---|---|
| The Go SDK's transfer manager, by parts and by ranges, with and without `versionId`, during 36 overwrites on MinIO | 1,481 right bodies, none wrong; 10 downloads without an ID got 412 |
| A read of 96 MiB by `versionId` while its path is overwritten, deleted, evicted or synced | Right bytes, and plain reads then have the new state |
| `versionId`, `partNumber` and GetObjectAttributes outside a grant, in the trash and under the control prefix | 403 |
| The access log on a full file system | 77 whole lines and 243 counted drops for 320 requests |
| Pins and a keys file of e32fee3, and `policy.json` in format 2 | Every pin and rule stays |
| A reserve after a kill and a restart, beside a scan of three tiers | 100% |
| The same without the kill, in two zones that both read the dataset, with a reserve for one copy | 92%; the manual counts both copies |
| `policy set --quota` at a hung disk | It fails after 32 s and names the disk; the quota holds once the disk responds |

In a bucket that got versioning later, `versionId=null` reads a deleted object, and needs no knowledge of an ID. So read access now reaches deleted data, unless the workers lack `s3:GetObjectVersion`.

The author removed the cases that expected 501 for `partNumber` and for a read with `versionId=null`. None was a fault test, and `checkReadOptions` is stricter: it compares each answer with the store's.

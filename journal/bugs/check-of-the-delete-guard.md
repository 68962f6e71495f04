# Check of the delete guard, the mover and the Go `Writer`

By a tester who did not write [the guard](../delete-guard.md). All runs shared three cores of a busy machine.

## Moves with real clients

Three workers and a gateway. Each client starts just after one direct overwrite and one direct creation in a cached directory. The fault comes between its copy and its delete,
so the four single commands meet only the skewed clocks. Each of the 22 new versions of a run is then looked for in the destination, the store and the trash, by its bytes.

Clients: `aws s3 mv`; `aws s3 sync` and `rm`; `rclone move`; `rclone copy` and `delete`; `s5cmd mv`; `s5cmd cp` and `rm`; `cp -r` and `rm -r` on s3fs 1.90, with the CLI and on the mount;
`mv` on the mount; Python's `cat_file` and `rm`. One run each.

| Fault | Lost at `e32fee3` | Lost now | Only in the trash now |
|---|---|---|---|
| None; a killed worker; a worker paused for 8 s; the store 10 minutes behind | 0 | 0 | 0 |
| A worker's native port cut off | Not run | 0 | 0 |
| The endpoint's worker restarts | 5 | 0 | 4 |
| The gateway restarts | 4 | 0 | 4 |
| The store 10 minutes ahead | 8 | 0 | 0 |
| The response to a HEAD arrives 4 s after its `Date` | 0 | 0 | **7 before the fix below,** 0 after |

`s5cmd mv` to a local directory can exit with 0 and leave an outdated copy, also at `e32fee3`. The source stays.

## Three refusals on a record had been lost

Each delete succeeded, with the version in the trash.

| Case | Cause | Test |
|---|---|---|
| Mount and sidecar: the read bytes were replaced through the cache and written again just before the read (the author's report) | Either of two questions to the owner excused a read. At `e32fee3` each interface asked one | `TestHistory` |
| S3: a read misses a direct write, which a write through the cache then replaces | The same | `TestDeletes/after_a_write_that_replaced_a_missed_version` |
| Every interface: the guard's HEAD is answered late | `Date` was taken for the store's time at the response's arrival, which dated each record too early | `TestSlowHeadChangesNoVerdict` |

Each interface asks its own question again. Demanding both would be one rule, but it refuses a delete after a write through the cache whenever the store's clock is over 2 s ahead. That was rejected on paper.

`Date` now counts from the request's start, unless this host's clock agrees with a later time during the request. The start alone would refuse needlessly after a HEAD that has queued.
That remains only where the clocks disagree.

## Markers

A directory's `*.done` markers are deleted in parallel again, and the last one after the others, so that a failure never exposes an older one as the newest.
Seconds, at the emulator's default latency; the three builds ran at the same time.

| Job | `e32fee3` | One at a time | Now |
|---|---|---|---|
| `rm -r` of 2,000 markers | 4.1, 2.5, 2.3 | 111, 106, 103 | 4.0, 3.7, 3.3 |
| Python's `mv` of 400 markers | 40, 36, 35 | 77, 77, 75 | 52, 47, 45 |

The copy of a move was one at a time already, and stays so. Its remaining 30% was not profiled. An operator's pattern such as `*.ok` is still deleted one at a time, because `*.commit` has the same form and can be a log.

## N9 cannot fall

The find has no script, so the workload is a reconstruction that gives its fifth. One program deletes random keys of 1,000 on two threads. Another lists twice a second and reads five times a second.
A direct writer makes up to 8 writes a second. 75 s a run, before the fixes above.

| 412 per delete | `64f86ac` | `e32fee3` | Now |
|---|---|---|---|
| One identity | 0, 0, 0% | 20.0, 20.2, 19.8% | 19.7, 19.8, 20.4% |
| The lister does not read | 0% | 22.1% | 21.4% |
| The lister has another `User-Agent` | 0% | 0% | 0% |

The 4% of `64f86ac` did not show. In the clients' own logs, 79 to 84% of the refusals follow a listing that really lacked the version after its write had begun, with no read since:
the requests of `aws s3 sync` and `rm`. The rest, 3 to 4 points, are listings within the 2 s allowance, which `Date` and Last-Modified in whole seconds cannot order. So nothing was changed.

## Size

Removed: the last estimator of the store's time, which had one caller, and the weights and eviction callback of `recentmap`, which had none. With the fixes that is 30 lines fewer.
No fallback for missing evidence remains in the delete path. `AdmitCompletion` refuses without a record, but it prevents a truncated copy, which the trash cannot hide.
The 600 lines are not there without dropping the records of listings.

## Verdicts

| Row | Verdict |
|---|---|
| L15 | Confirmed. The mover compares after a sync, and a DELETE has no condition on metadata. The test runs both sides, and fails if the mover leaves the source. A copy to the trash lengthens the interval before the DELETE. |
| W4 | Confirmed. No DELETE can depend on another key. The test runs both sides. Under both mutations that end the move before that DELETE, a test waited for the held request until `go test` timed out, instead of failing at once. |
| W17 | Confirmed on MinIO: both sides list only `d/out`, and both read the key. Not mutated. |
| Deleted scripts of evicted pages and records | Accepted. They asserted the fallback that the design removes. The cases of a slow PUT, a multipart upload and a skewed clock remain with a record, and the restarts above restore the bytes. |
| Scripts that now expect `delete missed` | Stricter: they also assert the retention. |
| The mount's history tests, as scripts | As strict, but their fake answered `WasReplaced` so that it hid the first case above. It now answers true. |
| The marked tests of W8 and L14 | Replaced by assertions. `Writer` was read, and not tried with a real client. |

## `TestBlocksMoveWithTheRing`

It passed 40 of 40 beside other work. With four copies on three cores it failed once in 27: "timeout waiting until every pinned block is pinned at its holder after a join".
An instrumented first step then failed 14 times in 83, each time with `ENOSPC`: the machine's disk was full. A pinned block whose disk write fails stays in memory without its pin, and a hit does not write it again.

That is the likely cause of the first failure, whose logs had no disk error but were on the same disk. It is no proof for the author's. Another candidate: one run fetched 4 MiB again, and the limit is 5.6 MiB.

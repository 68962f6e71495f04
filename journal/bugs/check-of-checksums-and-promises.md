# Check of checksums and promises

A model that wrote none of the checked code made these runs, on a machine whose load average was 70 to 180 on 32 cores.

## Parts without a checksum failed

One program sent 142 multipart uploads to each store, to a worker of e32fee3 and to a current one. They varied the upload's algorithm and type, the part's
checksum or copy, its size (100 bytes, 2 MiB) and the list of parts. versitygw accepts a part without a checksum under `FULL_OBJECT`, computes one and returns it.
8 such uploads passed directly and at e32fee3, and failed through the cache, for two reasons:

- A streamed part carried the worker's CRC32, which an upload of another algorithm rejects. The client got 400, or 503 if the store closed the connection first.
- The part's response lacked the store's checksum, so the client could not list it, and the completion got 400.

| Option | Result |
|---|---|
| Put the algorithm into the upload ID | IDs would differ from the store's, and from those of ListMultipartUploads. Rejected. |
| Ask for the algorithm before a part | One more request and permission for each upload of rclone, s5cmd and the native clients. Rejected. |
| **Ask after a part has failed, and resend it from the spool with `Content-MD5`** | Chosen. Only such uploads pay: a ListParts, and the beginning of the part twice. |

The response now has the store's checksum. That left a streamed part of a CRC32 upload: its checksum cannot be told from the worker's own, which versitygw rejects in the list of an upload
without an algorithm. So after a 400, a completion takes the missing checksums from ListParts, for equal ETags only, and is sent once more. A wrong listed checksum still fails.
The test is `TestClusterRunsOnVersityGateway/PartsWithout*`; both cases fail without the change.

Every upload of the 142 that passed at e32fee3 and still fails (34 on versitygw, 60 on MinIO) also fails when sent directly. One passes directly and gets 501, as at e32fee3:
a streamed CRC32 part that is listed without its checksum, in a completion that names the object's checksum.

## A client refused its own cluster after a drain of all workers

The first `rolling` run had 64 errors with `belongs to another cluster, with other data directories`. The workers had drained one after another, so the client's last ring had one member.
It refused the restarted ring for 4 s, until that member returned. Had it not returned, the client would have been stranded, although the manual says that it follows a directory
which the ring had a minute earlier. A client now also knows the directories that have left, until a member answers more than a minute later.
`TestRouterFollowsOnlyDirectoriesThatLeftRecently/recent` fails without the change, and `/expired` keeps the refusal of a disk that left long ago.
In `rolling`, that message appeared 38 times in another run without the change, and never in the run with it.

## Checksums under faults

On each store, four writers used three workers for 70 s, with all eight algorithms as headers and trailers, in PUTs and multipart uploads, and five in copies. A worker was killed every 8 s, and a
proxy dropped one in eight responses to PUT and POST. Readers sent strict, cached and range reads, also of a key that was overwritten directly about 30 times a second. These runs, at 2cf5113, precede both fixes.

| Store | Acknowledged writes | Multipart uploads across a kill | Lost responses | Reads with a checksum | Wrong bytes or checksums |
|---|---|---|---|---|---|
| MinIO | 345 | 11 | 140 | 1,217 | 0 |
| versitygw | 430 | 15 | 141 | 2,019 | 0 |
| Emulator | 394 | 12 | 131 | It keeps none | 0 |

No range or cached read had a checksum, and no body with a wrong one was stored. The store had the client's checksum, except for the three algorithms that MinIO lacks.
With the fix, uploads of 20 MB by the AWS CLI, boto3, PyArrow, rclone and s5cmd, and copies by the first two, passed on MinIO and versitygw.
300 simultaneous probes at 3,500 requests/s passed in 13.2 s, with 41,347 requests.

| Outcome "same as the reference" | Verdict |
|---|---|
| The ACL after a move or append | Confirmed. The test passes on moto and runs both sides; the default ACL grants nothing to others. CI does not run it. |
| Object Lock after an append | Confirmed. The test passes on MinIO and runs both sides; the locked version stays. By reading, the mount and Python send the tested `KeepsMetadata` write. |

## The promises

| Promise of the requirements or the manual | Checked by |
|---|---|
| P1: the store holds an acknowledged write | A HEAD at the store after each write, and of every key at the end |
| P2: no older version, also in listings. P3: the staleness bound, and syncs | Each key's history, in the audit and in `verify` |
| P4, P5: the bytes and attributes of one version; errors, never guesses; a rejected write is not applied | Every answer against its write |
| P6: first lookups, first listings and commit markers. An abandoned write expires | The audit's commits, and `pipelines` |
| A strict read or listing sees every acknowledged direct write | `verify`, and the audit's new `-strict` |
| A direct write that the cache deletes or overwrites is in the trash | New in every scenario: a copy's ETag must be the MD5 of that version |
| Reads through other workers do not fail in a single fault | The audit's `availability` |

Both new checks can fail: with `--no-trash` and without the strict setting, 15 s gave 1,012 and 462 violations. Each run had three cores.

| Run | Commit | Answers | Required copies | Wrong or lost | Result |
|---|---|---|---|---|---|
| `rolling` | 2cf5113 | 1,153,677 | Not checked | 0 | Failed: Python did not start without fsspec, which the manual now names |
| `-all-interfaces -partitions` | 2cf5113 | 747,559 | 2,787 | 0 | Passed |
| `-strict` | 2cf5113 | 1,249,149 | 5,475 | 0 | Passed |
| `takeover` | 2cf5113 | 6,711,258 | 4,777 | 0 | Passed |
| `pipelines` | 2cf5113 | 813,764 | 615 | 0 | Passed |
| `overlap -workers 5 -strict` | 2cf5113 | 3,957,063 | 4,143 | 0 | Passed |
| `rolling` | 2cf5113 | 1,090,366 | 9,047 | 0 | **Failed:** 1,725 reads got `SlowDown` |
| `rolling` | 27888b5 | 1,188,253 | 9,144 | 0 | **Failed:** 24 reads got `SlowDown` |
| `ordered` | 27888b5 | 577,518 | 35,585 | 0 | Passed |
| `prefixes` | 27888b5 | 1,410,095 | 8,504 | 0 | Passed |
| `overload` | 27888b5 | 598,193 | 13,537 | 0 | **Failed:** 1,108 failed requests; the 40 printed got `SlowDown` |
| `verify`, 150 s | 2cf5113 and the checksum fix | 294,949 | | 0 | Passed with `--allow-errors`; 10,588 errors |
| **`-all-interfaces -strict -partitions`** | **2a2ead1** | 813,317 | 2,994 | 0 | Passed |
| **`verify`, 150 s** | **2a2ead1** | 328,630 | | 0 | Passed with `--allow-errors`; 12,562 errors |
| **`-all-interfaces -strict -partitions`** | **6cea524** | 652,341 | 2,541 | 0 | Passed |
| **`verify`, 150 s** | **6cea524** | 282,773 | | 0 | Passed with `--allow-errors`; 11,308 errors |

`rolling` and `overload` [failed so before](final-checks.md), and are not fixed. The load average reached 180 during the two last `rolling` runs, so their counts do not compare.
`verify` used a mount, under kills of one, two and all workers, pauses of a worker and of the store, store errors and lost responses.
Four runs could not build on a full disk, and I stopped one `ordered` run that lacked fsspec.

## Not run

- Anything against Amazon S3, or on several machines.
- Under faults: the trash's `close`, `truncation` and `replaced` copies, restores, purges and expiry; strict mounts, gateways and Python clients; a restored ring document and damaged disks.
- The two checksum repairs under faults, and any test of them on a store other than versitygw.

Only `rolling`, `ordered`, `prefixes` and `overload` had answers older than 3/4 of the staleness bound, so the other runs say little about its last quarter.

# An independent audit of the promises

`verify`, the fault suite and the simulator share one checker, so one wrong assumption could hide in all three.
`go run ./test/audit` has its own recorder and checker, written from the documents by a model that wrote none of the
product. It uses only minio-go and the public client.

## What the documents promise

| Promise | Check |
|---|---|
| P1: an acknowledged write is in the store | A store HEAD after each write-through, and of every key at the end |
| P2: that version or a newer one afterwards; never back; absence is a version | Every stat, read and listing against every earlier write and answer |
| P3: a direct write within the staleness bound, or after a path or prefix sync | The same; most direct writes are never synced |
| P4: bytes, size and user metadata of one version; a body is cut, never spliced; an open file is pinned | Every byte against the ETag |
| P5: no guessed data; 4xx, 501 and 503 mean not applied | No unknown ETag or key, and no rejected write is ever shown |
| Pages are ordered, only the last is empty, and an omitted name was absent during one of two requests | Every page, for every key in its range |
| A directory is listed while it has a shown file, and gone after an acknowledged or synced delete | Directories of one file |
| Every read succeeds once the faults end | A last read of every key |
| Only the owner changes a version, and revokes first; installs apply only to paths owned since before the LIST | Read, and seen through P2 and P3 |
| Attributes are kept only once they can no longer change | Read; finding 2 |
| No client reaches the control prefix | Read; finding 1 |
| Grants on native calls, copy sources included; an admin port without command line or paths | Read only |
| Overlapping writes to one key, client conditions, delays per fault, partitions, damaged disks, the gateway, the mount, TLS | Not covered here; see `verify` and the fault suite |

## Method

Each key has one write at a time, with unique content, so the store's order is known. A write with an unknown outcome is
its key's last, so it excuses nothing but itself. The checker gives each answer the oldest version that explains it,
which is exact for a total order.

| Prefix | Keys | Purpose |
|---|---|---|
| `dense/` | 8,000, never listed | Range sync |
| `wide/` | 6,000, listed with and without a delimiter | Read-ahead, and range sync under served views |
| `tree/` | 120, in pages of 40 | Revocations and directories |
| `hot/` | 3 at a time | Contention |
| `large/` | 4 at a time, 1 to 11 MiB | Several blocks, runs and parts; slow readers |

In 170 s: kills of one, two and all workers; SIGTERM; pauses of about 1 s, 2.5 s and 12 s; a pause during a rejoin; store
pauses of 4 s (with a kill) and 12 s. A run fails if range sync, partial installs, read-ahead or revocations never happened.

## Results

The machine was shared, at load averages of 40 to 100. An observation is one key in one answer.

| Commit | Variant | Observations | Writes applied / rejected / unknown | Violations |
|---|---|---|---|---|
| before 29bb2cc | 4 workers | 2,375,316 | 52,997 / 658 / 77 | 0 |
| 29bb2cc | 5 workers, 5 s bound | 2,051,694 | 43,795 / 678 / 86 | 0 |
| after e98bcd8 | 3 workers, `GOFLAGS=-race`, logs not yet searched | 628,450 | 24,259 / 538 / 78 | 0 |
| 365b8af | 4 workers | 1,708,614 | 37,984 / 656 / 64 | 0 |
| 365b8af | 3 workers, `GOFLAGS=-race` | 697,603 | 25,788 / 626 / 77 | 0, and no race |
| after e98bcd8 | **Broken on purpose:** installs ignore `isPartial` and `ownedBefore` | 1,489,196 | 34,929 / 546 / 73 | 6,562 |

The unit tests have a bad history for each kind of violation. The check of the plain staleness bound is the least
sensitive, because refreshes usually come first: against 3/4 of the bound, the three runs without `-race` have only 20 to 25
violations. A mistake in the first two runs: every upload of more than one part failed in the audit's own client. Printing
the errors by message showed it.

## After standby copies and handover

The general scenario met standby copies only by chance, and injected no store errors. `-scenario takeover` writes, deletes
and syncs 400 range-synced keys just before each fault of one worker and 400 more during it, and reads them at once, after
1 s or after 5 s. It repeats pages for the XML cache, and fails HEAD, PUT and DELETE under one prefix. It also fails if a
read or listing of the Go client fails during a single crash or pause, or a write during a drain.

| Commit | Scenario | Observations | Violations | `standby_served` / `standby_revoked` / `version_handed_over` / `head_hedged` |
|---|---|---|---|---|
| c498044 | general | 2,388,036 | 0 | 298 / 46,452 / 7,022 / 133 |
| c498044 | takeover | 12,389,952 | 0 | 168 / 17,206 / 10,723 / 302 |
| 89a80a1 | general | 2,471,649 | 0 | 246 / 38,949 / 7,657 / 140 |
| 89a80a1 | takeover | 11,990,440 | 0 | 125 / 17,308 / 9,377 / 269 |
| c498044 | takeover, 75 s, **broken on purpose** | 5,723,139 | 62,855 | |

The broken build had three defects, each seen under its own prefix: no revocation at the heir (420 violations under
`standby/`), cached XML used without comparing the entries (61,244 in S3 listings of `pages/`), and status 200 with an error
document taken for success (16 of P1 under `faulty/`). A print statement in it counted 2,249 hits beside a merge.

The Go client's slowest read, on a shared machine, took 0.78 s in a crash, 1.74 s in a pause, 0.32 s in a drain, 11.1 s after
two crashes at once and 14.7 s after all four. One write took 10.3 s to fail while a worker was paused for 12 s.

Overload shedding is as good as unchecked: stopping a worker for 120 ms of every 123 shed one call in one run and none in
the other. Mutations that the store applies late are not injected, because the checker lacks their documented exception.

## Findings from reading

1. **The control prefix could be read on a store that merges slashes.** versitygw returns `b/ctl/x` for `b//ctl/x`, and
   copies from it, while the guard compared text. It now also compares the resolved path. The guard had no test.
2. **Replaced attributes could stay cached.** A response counted as final if its Date was 2 s after Last-Modified, but a
   store can read the object, stall, and date the response afterwards. The request's duration is now subtracted. The
   emulator dates a response on arrival, so the first regression test passed without the fix; the test now shifts the Date.

Reading found no bad interleaving in range-sync installs, backward clock bounds, the shared clock reading of a batch, combined
lookups or sendfile. One error seen earlier in the fault suite, "the worker returned 0 bytes, expected 216594", did not
recur and remains unexplained.

## Changed fault tests

| Change | Verdict |
|---|---|
| The thousand deletes of the empty-page case are concurrent | As strict: the same deletes and assertion, and any error still fails it |
| The proxy finds a sender by netlink | Stricter: a partition that blocks no connection now fails. The offsets match `inet_diag_req_v2` and `inet_diag_msg`. |
| Full disk: a file size limit on a running worker, and a tmpfs in the long run | Stricter in the long run (real ENOSPC from the start). Weaker by default, where no worker starts on a failing disk any more. Both did cause failed writes, but neither asserts it. |

One run of the tmpfs fault alone, six times beside two audits, had no violation and no failed read, but failed its 2 s
limit once with a listing of 2.08 s. It was not repeated.

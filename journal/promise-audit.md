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

## After partial standby copies and direct LISTs

Neither scenario made a takeover overlap a LIST except by chance: `takeover` has 2 `standby_partial` events in a run. Neither
failed a LIST. `-scenario overlap -workers 5` holds the range-sync LIST responses for 1.3 s, starts the refreshes with a prefix
sync, and then kills, terminates or pauses up to three workers at once. After the takeover it writes again and kills one more,
whose heirs answer from the copies of the partial installs. LISTs under one prefix get errors, error documents with status 200,
lost responses, and short or empty pages. It fails if a read of the Go client fails outside that prefix.

`-other-binary PATH` makes the workers restart with another release during every second fault, so the ring is mixed.

Each run had 4 cores of a shared machine.

| Commit | Scenario | Observations | Writes applied / rejected / unknown | Violations | `standby_partial` |
|---|---|---|---|---|---|
| 648e8a6 | general | 1,697,497 | 41,900 / 590 / 58 | 0 | 80 |
| 648e8a6 | takeover | 11,104,556 | 30,872 / 274 / 456 | 0 | 2 |
| 648e8a6 | overlap | 3,808,250 | 23,922 / 625 / 49 | 0 | 236 |
| 648e8a6 | takeover, mixed with d3e8955 | 9,283,577 | 29,413 / 293 / 363 | 0 | 2 |
| 648e8a6 | overlap, mixed with d3e8955 | 3,435,381 | 23,438 / 621 / 43 | 0 | 222 |
| 648e8a6 | general, 3 workers, `GOFLAGS=-race` | 712,923 | 28,821 / 644 / 78 | 0, and no race | 32 |
| 1c3bcc4 | overlap, **broken on purpose:** the heir ignores the tenure | 3,710,698 | | 23 | 295 |
| 1c3bcc4 | overlap, **broken on purpose:** no revocation in a partial install's copy | 3,607,115 | | 1,814 | 248 |

Nine runs on earlier commits of the same changes had no violation either. On 648e8a6 without the other release or the race
detector, no read of the Go client failed, apart from the prefix with store faults, the readers with a timeout of 250 ms, and open
files whose version was replaced. The slowest took 0.73 s in a crash, 1.73 s in a pause,
11.1 s after two crashes at once, 14.1 s after three of five and 14.9 s after all four.

The check of the plain staleness bound stays weak: against 3/4 of the bound, `general` has 7 violations and the other scenarios
none. The audit's listings are too short for a delayed read-ahead, and it does not cut the body of a LIST response. Both were
only read.

Reading found no wrong answer in the tenure epochs, the LISTs without middleware, the rate limiter, the LIST pacer or the router.
It found two losses of speed, and missed a third, the revocation of moved paths in [standby-copies.md](standby-copies.md).

1. **A congestion window never reopened.** An hour after one store pause of 1.5 s, 240 reads of 1.1 s each took 32 s. That was
   fixed, and the windows were later removed.
2. **The first clients of a listing were delayed where that could not help.** With 12 simulated clients, the slowest at half
   the speed, the fastest took 78 s instead of 61 s for 1,416 LISTs instead of 1,427. The delays now end once a tenth of the
   pages have been repeated, and a ring change ends one. Clients of equal speed no longer wait. In the case above, the fastest
   client still takes 81 s, now for 1,262 LISTs.

No existing fault test changed. The changed unit tests have the same assertions, and the simulator's table of removed rules has
two more entries.

## After range sync in key order

Every earlier scenario read at random, so nothing listed ahead on purpose, and few reads fell on the staleness bound. Two scenarios
now run open-loop jobs through 11 faults (kills, a termination and pauses), with a third of the LIST responses held for 0.5 s. Both fail if a
read of the Go client fails.

| Scenario | Prefix | Job |
|---|---|---|
| `ordered` | `scan/` | Stats and reads 110,000 unlisted keys in order, 667 a second |
| | `rewrite/` | Overwrites 35,000 keys in order through every endpoint, 200 a second |
| | `listed0/` to `listed3/` | Lists 4,000 keys once and then reads them for 75 s; one starts every 30 s |
| `prefixes` | `sample*/`, `shard*/` | Reads 30,000 keys shuffled and 90,000 in order, each under its own top-level prefix, around an ordinary dataset |

Keys just ahead of each job are written or deleted, half through the cache and half directly. A directly written key is read again at
the staleness bound or in its last quarter. Most reads are native stats, because a HEAD or GET would repair a stale entry.

| Promise of the documents | Check |
|---|---|
| P1 to P5, as in the first table | As there, now also on entries that were listed ahead, and under views that span the bucket |
| A stale condition from range sync neither loses nor misapplies an overwrite | Direct writes ahead of `rewrite/`, and a store HEAD after each write |
| No read of the Go client fails in a crash or a pause; about 1 s, 1.6 s, and 11 to 15 s for several workers | Failures are violations; the delays are printed |
| Range sync lists ahead of readers and overwriters, takes over from a listing, and spans small prefixes | Events. Alone (`-group`, 38 s), `scan/` caused 18 `range_read_ahead`, `rewrite/` 9, and `listed0/` 2 `range_dense` with 1 probe. |
| Workers can be upgraded one at a time | `-other-binary` |
| Request counts, throughput and latency | Not covered here; see `ringcache bench` |

Each run is `go run ./test/audit` with these arguments, on 4 cores of a shared machine. A mixed run adds `-other-binary` with d3e8955.

| Commit | Arguments | Observations | Writes applied / rejected / unknown | `range_read_ahead` | Violations |
|---|---|---|---|---|---|
| a5f7113 | `-scenario general` | 1,687,109 | 41,010 / 615 / 61 | 13 | 0 |
| a5f7113 | `-scenario ordered` | 573,931 | 196,060 / 843 / 47 | 84 | 0 |
| 28350d9 | `-scenario general` | 1,774,953 | 42,902 / 615 / 67 | 22 | 0 |
| 28350d9 | `-scenario ordered` | 577,951 | 196,002 / 884 / 42 | 132 | 0 |
| 28350d9 | `-scenario prefixes` | 1,329,484 | 132,928 / 201 / 9 | 36 | 0 |
| 28350d9 | `-scenario takeover` | 9,722,705 | 30,489 / 293 / 468 | 0 | 0 |
| 28350d9 | `-scenario overlap -workers 5` | 4,123,214 | 24,336 / 626 / 44 | 66 | 0 |
| 28350d9 | `-scenario general`, mixed | 1,693,494 | 43,100 / 585 / 69 | 10 | 0 |
| 28350d9 | `-scenario ordered`, mixed | 577,238 | 196,049 / 820 / 43 | 72 | 0 |
| 28350d9 | `-scenario takeover`, mixed | 8,866,737 | 29,827 / 254 / 423 | 0 | 0 |
| 28350d9 | `-scenario overlap -workers 5`, mixed | 4,022,764 | 24,126 / 610 / 50 | 46 | 0 |
| cff6369 | `-scenario prefixes`, mixed | 1,190,056 | 131,686 / 181 / 14 | 68 | 0 |
| cff6369 | `-scenario ordered`, **broken on purpose:** a range-sync install resets each entry's floor | 577,798 | 196,041 / 825 / 46 | 112 | 19,176 |

`prefixes` had 3,894 `range_widened` events on 28350d9. Against 3/4 of the staleness bound, the new scenarios have 44 to 83 violations and
`general` 1 to 12. No run used the race detector.

On 28350d9 no read of the Go client failed, with the exceptions named above. The slowest took 0.83 s in a crash (1.15 s mixed) and 1.71 s in a
pause (1.88 s). After two of four workers were killed at once it took 11 s in `general`, but 15.5 s in `ordered`, again 15.5 s on a5f7113, and
19 s mixed. That is above the documented 11 to 15 s. The cause was not examined; up to 2,000 requests of each job wait in that scenario.

### Findings from reading and simulation

The simulator ran 44 workloads on 3 and on 20 workers, before and after the change: orders, strides, key layouts, refused and throttled
LISTs, full memory and crashes. Eleven more had a top-level prefix for each sample or listed a whole bucket. None listed in an idle cluster.

1. **Reads that had ended started range sync.** The holder of a listing counted the requests of a whole period. Listing 200,000 files and
   reading each once in 6 s took 861 LISTs instead of 223, and 100 directories in turn took 700 instead of 100. It now counts the last eighth.
2. **An overwrite waited for a paused owner** before its upload started. It now skips the stat if the owner does not answer the peek.
3. **Costs that remain.** A cold start of shuffled reads takes about 28% more HEADs and 4% fewer LISTs. Runs of 30 files at random offsets take
   14 to 25% longer. Readers of every eighth key still HEAD 53 to 61% of them, and readers of every 50th or in reverse order nearly all.

A wrong guess: the higher memory limit of refreshes would block listings after a crash. It blocked none, at 18 memory limits.

This review read `planRangeRefresh` and missed its overlapping lanes ([simulator.md](simulator.md#a-key-twice-in-one-view)), and so did eight
complete runs on `cff6369`, which had no violation. The audit is no test of faults that rare.

### Changed tests

| Change | Verdict |
|---|---|
| The first listing and stat after an outage may fail | Weaker. The system was fixed instead, and the test restored. |
| Store requests of the benchmark's mix: exact without writes, a lower bound with them | Lost the upper bound with writes, until a second test checked that exactly. Now stricter. |
| The batches' limit counts held stats; the error of a rejected PUT depends on the bytes sent; a test's peer reads have no timeout; 15 s for a shard's setup | As strict |
| 1,000 readers with a staleness bound that they never reach, and a limit of 20 requests instead of 100 | Weaker: expiry is where that test had found a fault. Not applied. |
| The simulator's check of each share no longer includes the section's bounds (28350d9) | Weaker than in 95379be. Restored in 9fa9cef. |

## After the confirmation of moved paths

No scenario restarted workers quickly enough for most takeovers to overlap a refresh. `-scenario rolling` terminates or kills
one worker after another, 1.5 to 5 s apart and about 24 times, with every LIST response held for 0.65 s. A job stats 30,000 keys shuffled,
2,000 a second, and changes 100 a second, half of them directly. Two more groups, one of them listed, change around each restart.

| Promise of the documents | Check |
|---|---|
| P1 to P5, as in the first table | As there, now also on moved paths that an earlier LIST has confirmed |
| No read of the Go client fails in a crash, a pause or a rolling restart | Failures are violations, except in `general`, where they are counted |
| Delays: about 1 s for a crash, 1.6 s for a pause, 11 s for several workers, 14 to 19 s for half of a busy ring | Printed, and compared below |
| Workers can be upgraded and downgraded one at a time | `-other-binary` with def1324 |
| Refused store connections, self-drain, a skewed clock, expired credentials, shedding during ring changes | Read only. One run shed 13 calls, and the others none. |

Each run had 4 cores of a shared machine, whose load average was 75 to 120 after the runs on bd54ae7. `overlap` had 5 workers.

| Commit | Scenario | Observations | Writes applied / rejected / unknown | `moved_path_confirmed` | Violations |
|---|---|---|---|---|---|
| 125874e | `general` | 1,623,956 | 39,761 / 617 / 54 | 2,635 | 0 |
| 125874e | `ordered` | 578,130 | 196,078 / 815 / 27 | 9,988 | 0 |
| 125874e | `prefixes` | 1,316,621 | 132,226 / 184 / 21 | 8,365 | 0 |
| 125874e | `takeover` | 8,464,897 | 29,582 / 290 / 409 | 2,751 | 0 |
| 125874e | `overlap` | 3,836,036 | 23,931 / 573 / 50 | 12,528 | 0 |
| 125874e | `rolling` | 1,045,679 | 60,134 / 1,335 / 514 | 32,084 | 0 |
| 125874e | `general`, mixed | 2,060,807 | 48,507 / 646 / 68 | 971 | 0 |
| 125874e | `ordered`, mixed | 577,227 | 195,911 / 885 / 63 | 5,637 | 0 |
| 125874e | `prefixes`, mixed | 1,117,721 | 130,613 / 191 / 41 | 3,162 | 0 |
| 125874e | `takeover`, mixed | 8,275,682 | 29,637 / 300 / 435 | 0 | 0 |
| 125874e | `overlap`, mixed | 3,852,530 | 23,993 / 608 / 45 | 4,650 | 0 |
| 125874e | `rolling`, mixed | 1,200,812 | 62,356 / 1,310 / 303 | 19,834 | 0 |
| bd54ae7 | `general` | 1,366,009 | 35,056 / 551 / 66 | 1,528 | 0 |
| bd54ae7 | `ordered` | 575,881 | 195,249 / 913 / 541 | 21,435 | 0 |
| bd54ae7 | `prefixes` | 1,170,956 | 131,336 / 197 / 42 | 15,194 | 0 |
| bd54ae7 | `takeover` | 12,950,328 | 31,853 / 309 / 523 | 1,234 | 0 |
| bd54ae7 | `overlap` | 3,520,423 | 23,595 / 617 / 45 | 17,459 | 0 |
| bd54ae7 | `rolling` | 1,051,622 | 60,981 / 1,319 / 286 | 31,038 | 0 |
| bd54ae7 | `rolling`, mixed | 1,030,023 | 60,881 / 1,325 / 382 | 9,263 | 0 |
| c390aa2 | `rolling`, **broken on purpose:** the earlier LIST replaces another version | 943,246 | 60,748 / 1,215 / 535 | 61,019 | 296 |

No read or listing of the Go client failed, with the exceptions named in the earlier sections. Against 3/4 of the staleness bound, `rolling` has only 0
to 26 violations. No run used the race detector.

| Slowest read of the Go client, in seconds, without the other release | 125874e | bd54ae7 |
|---|---|---|
| One crash | 0.80 | 0.84, and 6.9 and 16.7 for reads that the previous fault had delayed |
| One pause | 2.0 | 2.2 |
| One termination or drain | 0.42 | 0.62, and once 17.5 (finding 2) |
| Rolling terminations | 2.6 | 1.7, and once 10.7 (finding 2) |
| Two of four killed at once: `general`, `prefixes`, `ordered` | 11.1, 12.3, 13.9 | 11.2, 12.1, 23.1 (finding 3) |
| All four killed | 14.6 | 14.6 |
| A crash every 3 or 4 s (finding 4) | 18.5 | 18.0 |

### Findings

1. **An omission confirmed a moved path as absent, which broke P3.** A share of an earlier epoch lacks the keys that the receiver has gained
   since. If the previous owner missed its install, the heir renewed an inherited absence with a LIST that had listed the key. A script showed the key
   absent 35 s after it was created. Reading found it; three runs of `rolling` with the fault did not. The first script passed because the owner
   revoked the standby copy, and the second because an early refresh replaced the entry. Fixed in 125874e, with a bound on handover batches.
2. **A drain can settle only by timeout.** A draining coordinator writes its own removal, sends the settlement and ends in the same event, and
   closing the messenger drops what is still queued. With those messages dropped, a simulated drain takes 10.2 s, on def1324 too. In both slow
   runs the drained worker exited at once, and its replacement was ready 10 to 11 s after the drain's epoch. The loss itself was not observed.
   Not fixed in bd54ae7.
3. **Two of four killed took 23.1 s once,** which is above the documented range. A healthy worker was removed while it worked off the backlog.
   The mixed run on 125874e took 16.2 s.
4. **Repeated crashes keep epochs on the timeout.** After a crash about 0.2 s after a join, and another every 4 s, reads waited 12 to 22 s and
   listings up to 26 s. On def1324 they waited 18.4 and 26.6 s. An epoch settles early only if the previous one is settled.

Reading found no wrong answer in the handover's end of tenure, the standby copies of joiners, the transferred range-sync watches, the extension of a
refresh, the tenure's shortcut, the timers (late by 1/128 at most, never early), the messages on the reader's goroutine or the older clock samples.
A relay of def1324 that drops `Ages` or `SkippedCount` costs only LISTs or HEADs.

### Changed tests

| Change | Verdict |
|---|---|
| The suspension test of the overload controller became two tables | Follows the new rule: an established overload keeps refusing during a ring change. The 10 s after a takeover are still checked, and the first refusal exactly. |
| The fault suite's store proxy can be closed, and one fault does so | Stricter |
| The failing fetch of the data path is a helper; the limiter's shares exclude the overdue priority, which has its own test | As strict |
| The table of removed rules follows the moved code, and has two more entries | Stricter |

## After the repeated settlement of a drain

Each scenario ran once on cab3d1b, three at a time on 8 cores of a shared machine, with a load average of 60 to 155. `overlap` had 5 workers.
No run was mixed or used the race detector.

| Scenario | Observations | Writes applied / rejected / unknown | Failed reads of the Go client | Violations |
|---|---|---|---|---|
| `rolling` | 851,218 | 59,596 / 1,455 / 329 | 0 | 0 |
| `prefixes` | 1,009,587 | 129,114 / 206 / 50 | 0 | 0 |
| `general` | 884,687 | 26,086 / 385 / 70 | 0 | 0 |
| `takeover` | 4,940,477 | 27,228 / 291 / 323 | 0 | 0 |
| `ordered` | 577,104 | 195,855 / 837 / 71 | 0 | 0 |
| `overlap` | 2,583,779 | 22,544 / 569 / 89 | 0 | 0 |

As before, that count omits `VersionChanged` and the clients that cancel their own requests. S3 reads sent to a stopped worker failed.

| Fault | Slowest read of the Go client, in seconds |
|---|---|
| Before the first fault | 0.22 to 2.35 |
| One termination or drain | 0.29 in `ordered`, 0.60 in `takeover`, 2.0 in `general` and `prefixes` |
| Two terminations, then a crash | 0.91 |
| Rolling terminations, 3, 5, 2.2 and 1.5 s apart | 1.3, 5.3, 7.2, 8.0 |
| One crash | 1.5, and 3.0 right after a pause of the store |
| One pause | 2.4 |
| Two of four killed at once: `general`, `prefixes`, `ordered` | 12.9, 13.6, 14.3 |
| All four killed | 16.2 |
| A crash every 4 s | 22.6, and 30.9 for a listing |

No termination delayed a read for a store lease. That stall was rare before, so these runs alone do not prove the fix; the new script
fails on the parent commit and passes on this one. Three of the four rolling terminations were slower than the usual 1.7 to 2.6 s of earlier
runs, and a listing took up to 14.6 s in them. Single crashes also exceeded the documented 1 s. CPU contention is the likely cause, since reads
took up to 2.35 s without any fault, but no run of the parent commit under the same load confirms that.

Reading found no safety or liveness fault: the worker has no lease while it waits, a settlement stays true when repeated, and the wait is one tick.
The settlement still has no acknowledgment. If both copies are lost, or `departureTicks` ends the worker first, the epoch settles by timeout.

# Check of marker confirmation and strict reads

The checker wrote neither change. No wrong answer was found. The cost of a first listing of many markers was a regression, and most of it is gone.
The machine was shared (load average 50 to 115 on 32 cores), so the times of real processes are noisy. The simulator's are exact.

## The first walk of a tree with a marker in each directory

### Causes

1. **The syncs came one at a time.** The walk's wide view listed the markers, and each page then had its own directory synced, which cut it out of
   that view. The view confirmed the rest only after as many slow directories as it has pages, and the walk kept going at the store's speed meanwhile.
   Recursive listings, which the author had not measured, paid a HEAD for each marker and a second read of each page.
2. **The syncs closed the view that guides the walk.** Each adds a dirty span to the listing of the tree's root. At about 4,000 that view was closed as
   too dirty, and the planner no longer saw a walk. Only a real run with 20,000 directories showed it (148 s against 41 s, with cause 1 fixed). The simulator had 600.
3. A first listing (R13) asked the store when it met a view whose markers were being confirmed.

### Fix

A view that is opened ahead of listings (`IsListedNext`: walks, scans, and range sync while most misses are listings) confirms its markers after its first round, and
is refreshed once. Listings wait for that refresh. The dirty spans under a listed prefix are merged before a view counts as too dirty.
No safety rule changes: these are the existing confirmation and refresh, started earlier, and a larger dirty set.

Simulator, as LISTs (+ HEADs) and seconds. "First" and "last" say where the marker sorts in its directory; `_SUCCESS` precedes `part-*`.

| Listing | e32fee3 | Before | Now |
|---|---|---|---|
| Walk, 600 directories of 40 files | 54, 2.8 | 179, 22.2 | 79, 4.0 |
| The same by 16 callers | 111, 1.8 | 229, 2.9 | 169, 2.5 |
| The same in the order of `os.walk` on a mount | 58, 9.7 | 157, 24.0 | 83, 9.6 |
| Recursive, marker last | 27, 2.9 | 75 + 410, 10.0 | 61, 4.3 |
| Walk, 6,000 directories of 4 files | 42, 8.5 | 253, 40.9 | 73, 9.7 |
| Walk, 6,000 directories of 40 files | 265, 11.6 | Not run; 665, 54.0 with only cause 1 fixed | 516, 15.8 |
| Recursive, 100 directories of 1,000 files, marker first | 129, 3.8 | Not run | 231, 6.7 |
| The same, marker last (**open**) | 127, 4.1 | 262 + 99, 22.9 | 312, 16.9 |

Three workers and the emulator on three cores, in seconds, three alternating runs each. Load is three closed-loop readers. The first four rows have only cause 1 fixed.

| Listing | e32fee3 | Before | Now |
|---|---|---|---|
| Walk, 600 directories | 1.7, 1.6, 1.6 | 3.7, 3.6, 4.2 | 2.3, 2.4, 2.3 |
| Under load | 2.5, 2.6, 2.7 | 5.7, 4.1, 4.0 | 5.2, 4.1, 4.3 |
| By 16 callers | 2.5, 2.1, 2.4 | 3.4, 5.2, 5.1 | 6.8, 3.3, 2.9 |
| Recursive | 3.0, 3.0, 3.0 | 13.0, 17.7, 15.8 | 4.5, 4.4, 4.9 |
| Walk, 6,000 directories | 9.4, 9.2, 9.2 | 43.8, 40.0 with only cause 1 fixed | 12.6, 14.3, 14.3 |

So the small walk under load and the parallel one gained no time that these runs can show.

**Open:** on the final code, a first recursive listing of 800,000 files in 20,000 directories took 58.6 and 60.5 s and about 2,950 LISTs, against 13.6 and 12.2 s and 1,095 on e32fee3.
I did not find the cause. Its 570 confirmed views had 1,100 refreshes, and 315 pages were read again. A guess: the sync for a directory that spans two views revokes the second
after its refresh. The simulator has 11.4 s against 4.5 s for 240,000 files.
`../marker-confirmation.md` has the causes and the later fix, of this case and of the open simulator row.

### Why a second pass stays

The files must be read after the marker was seen, and only a LIST finds the markers. One pass would do if a store's page were a snapshot. S3 does not promise that, and
a page that has the file from before a restore and the marker from after it would then be *cached* for 30 s. (R14 returns such a page once, as the store would, and caches none of it.)

### What did not work

| Attempt | Result |
|---|---|
| Replying to the planner only after the second pass | The scan took the delay for queueing and ran one task at a time: 29.8 s in the last simulator row. With the age corrected, 19.6 s. It now replies after the first pass. |
| A third pass of an unread view that a neighbor's sync has cut | Last row 7.0 s, but the row before it, which is Spark's order, went from 6.7 to 15.7 s. Dropped. |
| Confirming only markers whose directories start in the view | I expected a gain for directories of 20,000 files, and measured a loss (9.0 against 8.4 s; 22.9 against 16.9 s). Only a directory that contains the whole view is left out now. |

Checks: seven scripts in `markerahead_script_test.go`, two mutations (both caught as P6 violations), and 20,000 seeds without a failure after each of the two commits.

## Restores on real processes

Four workers, a bound of 6 s, and 40 directories. Each repeats: replace the files, replace or delete the marker, read that, cache the files, restore all, and wait for the marker by a
cached or strict HEAD or listing. Then the files must be the restored ones. A worker was killed and restarted about every 8 s. On MinIO a restore deletes the later versions;
on the emulator it returns a dataset to its seed.

| Store | Kills | Restores with outdated files in the cache | Wrong | e32fee3, cached reads only |
|---|---|---|---|---|
| Versioned MinIO | 15 | 894 | 0 | 19 wrong of 204 |
| Versioned MinIO, final code | 9 | 528 | 0 | |
| Emulator | 13 | 1,097 | 0 | 7 wrong of 205 |

Of the nine reproduction scripts of `coherence` and `history`, seven hold. `tiny_staleness_panic` and `write_starvation` are among the ten that do not hold on e32fee3 either.

## Strict reads

A recorder ran beside six direct writers (overwrites, deletes, and rewrites that change only the metadata) on four workers. Its readers, strict and cached: the header, a strict key and a strict gateway
(GET, HEAD, ranges, `If-Match`, `If-None-Match`, both listings), Python (batches, files, both datasets, fsspec; per client, call and key), the CLI, mounts by flag and by key
(`stat`, reads, `mmap`, directory descriptors), and 128 strict Go callers of one path. Workers were killed and paused, and links from clients and one peer to a worker were dropped.

| Check | Result |
|---|---|
| A bound of zero, P2 across all readers, and P4 | 0 violations in 182,154 answers, and in 190,625 on the final code |
| Control: the header and flags left out | 252 violations, in every interface that lost its flag. Two cached readers got some too, probably since the checker then dates an outdated absence too late. |
| Errors | 412, `ESTALE` and `VersionChangedError` during overwrites, and refused connections at killed workers |
| A strict poller beside 1,000 cached stats or 100 listings a second (simulator; 9 kinds of poll, 3 layouts) | At most 1.3% of the cached requests took over 10 ms, from listings with a random prefix or `start-after`. Strict stats slowed none. |
| Hits allocate nothing | The six allocation tests pass |

Not checked: gateways cannot be chained, since a gateway speaks only the native protocol to workers. I did not confirm that the hot path reached the rate at which clients relay it; `TestRelayedRequestsStayStrict` covers that route.

## Verdicts

| Subject | Verdict |
|---|---|
| W3's remainder is open | Confirmed. Both reads of the marker get one response, so only a sync after every revalidation could differ. The manual said that the cache must have *returned* the version. It suffices that the cache has synced for it, which a view can do unasked; corrected. |
| W1, strict: same as the store | Confirmed. Each strict answer is one that the store could have given during the request, and the guard only adds 412. `RangesAsOnTheStore` runs both sides, and fails when the header is ignored. |
| W1, cached: open | Confirmed. The ranges of a cached reader are not linked without `If-Match`, so only a store request for each could order them. |
| `checkIdleState` waits longer | Confirmed. The records are new state with that lifetime. It still requires no state and no traffic, and seeds without markers keep the old limit. |
| The script that expects one sync | The count is right, but its workload changed too: it listed before the lookups, and waited until the views had closed. The old workload costs 11 syncs, one for each marker that is read without a view. It is back, with that exact count, as `TestScriptUnchangedMarkersAreSyncedOnlyAtTheirFirstRead`. |
| `hasProgressSince` counts strict readers | Confirmed. It is an equality over all clients, and the new term is 0 in the earlier tests. |
| Dropped mutation: a strict page reads its dirty names strictly | The code was unreachable, since a strict page has only store responses: a panic there survived 6,000 seeds. Removed. |
| Dropped mutation: no replica cancels a strict request | The strict scripts overflow the stack without it, so `go test` catches it. |
| Dropped mutation: a hedge is strict | 6,000 seeds do not catch it. The flag is in the copied builder, and a hedge also sets `needsStore`. Accepted. |

Four mutations of R14 kept the tool busy for minutes. I guessed that the load had pushed their scripts over its limit of a second, and was wrong: scripts catch all four by an assertion,
after which the tool still runs its 20,000 seeds. The limit is gone anyway, because it let the machine's load decide which scripts count.

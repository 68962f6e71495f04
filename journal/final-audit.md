# The audit of release 0.2.0

A model that wrote no product code listed what the brief and the manual promise, and compared that list with [the audit](promise-audit.md).
The audit had no disk fault, no zone and no streamed write above 8 MiB. It injected store errors under one prefix only, and had strict reads on two interfaces.
`go run ./test/audit -scenario hardware` closes those gaps in one record.

## Promises and their checks

*All* means the Go client, the workers' S3 endpoints, the gateway, the CLI, Python and the mount. A check in bold is new.

| Promise | Recorded check | Interfaces |
|---|---|---|
| P1: an acknowledged write is in the store | A store HEAD after each write, and of every key at the end. **Also streamed writes of 9 to 18 MiB.** | All |
| P2: never an older version | Every stat, read and listing against all earlier writes and answers | All |
| P3: a direct write within 30 s, or after a sync | The same. Syncs are sent by the Go client only. | All |
| P4: the bytes of one version | Every byte against its ETag. **Also from damaged disks, zone copies, cached writes, prefetches and the gateway's shared blocks.** | All |
| P5: no guessed data; a rejected write is not applied | No unknown ETag or key, and no rejected write is returned. **Nor is an aborted stream.** | All; aborts in Go |
| P6: first lookups, first listings, markers | Four pipelines in every scenario. **A first listing of 24 files under a listed parent.** | All |
| Strict reads | Each against the store's last acknowledged write | Go, S3, **the other four** |
| Freshness rules; immutable files refuse overwrites | `-rules` changes each prefix's rule throughout | All |
| The trash keeps replaced direct writes | A copy with the content of each. **Also of whatever a mount overwrites.** | All |
| A copy can be restored | **Nine restores for each group of keys** | Go, CLI, Python |
| Refused deletes and ranges have a cause | The read guard's documented rule, where the last write was direct | S3, gateway, Python |
| A write is cached | **The store's bytes during the reload of 24 MiB** | All |
| A zone copies from another, and keeps what it reads | **The store's bytes, and `status --zone`** | All |
| A prefetch or preload fetches the file | **The store's bytes during the next read** | Go, CLI, Python |
| A host's readers share a copy | **The workers' bytes during four concurrent reads** | Gateway, mount |
| A rolling restart fails no request | No read, listing or write fails during one termination or drain. During overlapping ones, no read fails. | Go, Python; the reads also on the gateway, CLI and mount |
| What a fault costs | No read fails where the table says so, **also at the S3 endpoints of other workers. Reads of unchanged files take at most 3 s over the stated delay.** | All |

The four checks of bytes use counters of the whole cluster, so they run without load: before the first fault and after the last.

**The audit does not check** outage leases, pins, quotas, erasure by `evict`, the trash's expiry and its reasons `missed`, `misordered` and `replaced`, a lost ring document,
clock steps, a duplicate worker ID, a failing `--data-dir`, overlapping writes of one key, client conditions, paging by `start-after`, TLS or grants.
Nor does it check reads by `versionId`, the revocation of keys, the mount's locks, renames and inode numbers, Python's transactions, or the brief's figures of scale.
It has no limit on delays while the store fails or every worker restarts. `verify`, the fault suite and the package tests are the only checks of those.

## The scenario

Six workers in three zones have two cache directories each. Each directory is a FUSE mount in the audit's process, because a frozen file system hangs only writes.
Proxies carry the links between workers, from native clients and to the store. Three Go clients, the gateway, Python, the CLI and the mounts name zones.

| Part | Faults, in 285 s |
|---|---|
| Disks | Damaged and truncated files; ENOSPC; EIO; one hung disk in five workers; both of one worker hung for 15 s; removed directories; SIGTERM beside a hung disk |
| Links | A partitioned worker; one broken link; an isolated zone; a worker cut off from the store |
| Store | 500, 503, dropped requests, lost and held responses, cut bodies and short pages, at 3% each; a kill; a pause of 12 s |
| Workers | A kill of one, of a zone and of all; and one kill together with faults of the three rows above |

## Planted faults

Each row is one mutated build and one run. The unit tests also have a doctored record for delays, healthy endpoints, streams and a mount's overwrites.

| Mutations | Violations |
|---|---|
| Completions are not cached; `Prefetch` does nothing; zones fill from the store; neither the gateway nor the mount shares blocks | 14 cached write, 6 prefetch, 12 zone copy, 4 host copy |
| Disk reads ignore checksums, and wait 60 s; `Abort` commits; programs ignore `--strict` | 31 of P4 and P5, from both causes; 2 fault cost; 82 strict read, on the CLI, Python and the mount |
| The mount keeps no copy; a restore ignores its ID; programs get no zone | 16 trash, from both causes and on all three interfaces; 8 zone copy |

## Findings of the first pass

1. **A mount's first listing of a new directory ended after 16 files,** which broke P6. It had been found minutes earlier with real clients, and the audit had missed it
   because its new directories had one file. The new check reported 384 and 399 omissions in two runs before the fix, and none after it.
2. **Go's HTTP client fails reads of its own.** Five S3 reads at healthy workers, four of them before any fault, got `context deadline exceeded` from a context that was not theirs.
   If a context ends as a response without a body arrives, `net/http` closes the connection under the next request. Without ringcache, 24 of 118,746 such requests failed.
   The audit's short timeouts now have their own connections. The workers' store client does not use that transport.
3. **The [ten failed S3 reads](bugs/check-of-the-handover-and-the-outage-lease.md) cannot be traced,** because their messages were not kept. They include the reads cancelled at the end of both runs.
   The audit now lists errors by fault. Apart from finding 2, reads at healthy workers failed only while the store was dead or throttled, and in the stall below.
4. **A delete can get 412 after an acknowledged write through the cache,** about once in 100 S3 deletes here. Of 19 in one run, 17 came after the first ring change, and the other two within 1 s of an earlier direct write.
   Nothing is deleted. The known issue of that symptom names other causes, and the audit's rule does not judge these.
5. **Six native reads got `SlowDown` during rolling restarts,** which `rolling` does not allow. A termination every 1.5 s had left one or two of five members, and admission refused the reads.
   The suspect is b9afa73, which keeps the admission limit through a takeover. The run was not repeated.
6. **`TestWrittenBytesMatchTheStoreUnderFaults` passed 20 more runs** on f4899cd. Reading the staging and assembly of written blocks found no cause for [its one failure](bugs/staged-bytes.md).

Two mistakes were the audit's own. Its first run stalled for a minute after every worker was killed, and two cached writes then missed. The proxies searched
the process's children for each connection, beside many waiting commands; without that search, neither recurred. And hung lookups kept every write from reaching a hung disk, which the check of coverage reported.

## Results of the first pass

Each run had four cores of a shared machine, at load averages of 18 to 120. An observation is one key in one answer.

| Scenario | Product | Observations | Writes applied / rejected / unknown | Violations |
|---|---|---|---|---|
| `takeover` | 28dbbd8 | 12,695,357 | 31,079 / 414 / 490 | 0 |
| `rolling` | 28dbbd8 | 1,391,739 | 62,144 / 2,628 / 31 | 0 |
| `hardware` | 28dbbd8 | 2,269,277 | 20,440 / 350 / 160 | 384 of P6, 2 cached write |
| `pipelines` | Before the fix of finding 1 | 814,109 | 87,298 / 254 / 14,921 | 0 |
| `hardware` | Before that fix | 1,894,491 | 18,110 / 393 / 150 | 399 of P6 |
| `general -all-interfaces -strict -rules -partitions` | Shortly before 09d14ea | 1,204,768 | 23,793 / 2,291 / 123 | 0 |
| `ordered` | 09d14ea | 574,074 | 195,436 / 1,393 / 45 | 0 |
| `prefixes` | df33e49 | 1,529,515 | 133,253 / 363 / 16 | 0 |
| `overlap -workers 5` | 939a502 | 5,815,196 | 25,439 / 658 / 36 | 0 |
| `overload` | 81e175f | 1,742,566 | 153,747 / 143,195 / 18,021 | 0 |
| `hardware -rules` | c11c193 | 2,386,303 | 19,632 / 2,732 / 153 | 0, but it failed because no write reached a hung disk |
| `rolling -strict -all-interfaces -workers 5` | f4899cd | 2,057,302 | 60,989 / 1,775 / 22 | 6 of availability (finding 5) |
| `hardware` | f4899cd | 2,651,826 | 22,786 / 396 / 150 | 0 |
| `takeover` | f4899cd | 13,506,816 | 30,911 / 409 / 530 | 0 |

`pipelines` and `overload` abandon writes on purpose. P3 is the least sensitive check: against three quarters of the bound, `ordered` and `prefixes` have 11 and 25 violations, and the others at most 10.

In `hardware`, the slowest read of an unchanged file took these times, over its four runs:

| Fault | Stated delay, s | Slowest read, s |
|---|---|---|
| None | | 0.37 to 0.62 |
| Damaged, full, failing or removed disks | At most 2 | 0.31 to 0.60 |
| Hung disks | At most 2 | 2.05 to 2.21 |
| One crash | About 1 | 0.40 to 0.92 |
| A killed zone | Over 1 | 0.78 to 1.29 |
| A partitioned worker | About 2 | 0.40 to 1.94 |
| An isolated zone | About 2; the check allows the 12 s of recent removals | 1.90 to 2.39 |

After the kill of every worker, which restart 2 s later, the Go client's reads took up to 17 to 22 s in the three runs without the stall. The manual stated about 12 s.

## The second pass

Another model, which wrote neither the product nor the audit, ran each scenario once on the frozen de322fb, three at a time on four cores each, at load averages of 70 to 530.
Two of the cores of `rolling`, `takeover`, `prefixes` and `overlap` also ran mutated simulators at the lowest priority. **No run found a loss or a wrong answer. Three of twelve failed other checks.**

| Scenario | Observations | Writes applied / rejected / unknown | Violations |
|---|---|---|---|
| `general` | 2,420,452 | 46,959 / 1,553 / 67 | 0 |
| `general -all-interfaces -strict -rules -partitions` | 1,758,865 | 26,061 / 4,597 / 107 | 0 |
| `hardware` | 2,295,537 | 21,226 / 342 / 147 | 0 |
| `hardware -rules` | 2,336,740 | 19,075 / 2,646 / 164 | 0 |
| `pipelines` | 814,534 | 87,351 / 239 / 14,877 | 0 |
| `ordered` | 577,119 | 195,326 / 1,432 / 56 | 0 |
| `prefixes` | 1,446,528 | 132,760 / 467 / 12 | 0 |
| `overlap -workers 5` | 5,004,284 | 24,711 / 662 / 49 | 0 |
| `rolling` | 1,417,254 | 62,446 / 2,365 / 25 | 0 |
| `rolling -strict -all-interfaces -workers 5` | 1,789,599 | 59,671 / 1,730 / 75 | **3,101 of availability** |
| `overload` | 1,626,472 | 139,924 / 156,863 / 18,885 | **1,926 of availability** |
| `takeover` | 9,789,454 | 29,722 / 405 / 412 | **1 of the read guard** |

One later fix, 9b2480b, changed only the mount. Two scenarios with mounts ran again on e481b0f, which has the final product code:

| Scenario | Observations | Writes applied / rejected / unknown | Violations |
|---|---|---|---|
| `general -all-interfaces -strict -rules -partitions` | 2,053,036 | 33,521 / 2,366 / 135 | 0 |
| `hardware` | 2,659,640 | 23,233 / 340 / 165 | 0 |

### The three failures

None is fixed.

1. **Reads got `SlowDown` while workers were killed in turn,** and `EIO` on the mount, although the manual says that none fails. Restarts took 7 s on the saturated cores, so two of five workers
   were often down together. The workers counted 3,027 refusals by admission, and removed no healthy member. Many refused reads were under 1 s old, and admission refuses those only after its queue has overflowed:
   that takes 1,024 calls with the audit's 256 MiB, and starts 8 s of refusals on arrival. The first pass's six reads failed while all five workers were draining.
   **That b9afa73 causes it is unproven.** It [lets a takeover fill that queue](bugs/check-of-compatibility-and-takeover-admission.md), but three runs with it and three without it all passed, with no refusal.
   Their slowest read during the kills took 1.4 to 2.7 s, against 10.2 s in the failed run. They do not cancel the failure.
2. **`overload` had requests refused before its first fault,** on four cores. The known issues list that for eight cores or fewer. The first pass did not show it.
3. **One delete got 412, although the client had read the current version at that endpoint** 59 s earlier. Nothing was deleted. That read came 2 s after the endpoint's worker had rejoined from a pause,
   and two other workers restarted before the delete. Another worker may have kept an older record of the client, but the logs cannot show it. It has no test.

### Two corrections of the manual

- **The restart of every worker.** Both figures were right, from different starting points. In three runs, the first worker was running 4 s after the kill, 2 s of which are the supervisor's delay. The workers were ready 11 to 13 s after that,
  mostly spent waiting for the old store leases. The slowest Go read took 16.1, 19.0 and 19.7 s, so it ended up to 5 s later, probably because all clients met cold caches on four cores. The manual now names the starting point and that addition.
- **Finding 4.** A worker's log of writes stays in its memory, and only the endpoint and the path's present owner are asked. After a ring change, a write through the cache therefore counts as direct.
  `TestKnownIssueWriteBeforeARingChangeCountsAsDirect` shows it.

### Second readings

| Change | Verdict |
|---|---|
| 705b0eb, two fixes of first listings | No defect found. It only sends more slices to the store, and each response advances the page. A throwaway script made 1,500 seeded sequences of four listings, with tokens or `start-after`, both delimiters and seven page sizes. All ended, and those that followed no poll were complete. Without the commit, 642 sequences failed. The cost: a `start-after` page of new files can now need the store. |
| 6c5f239, the trash's probe | It changes only a log message. A probe that failed transiently is still not repeated. |
| df33e49, the audit's short timeouts | As strict. It excuses only a client-side deadline error on a request with a 250 ms timeout. Errors from a server still count, and every answer is checked. |
| 761b807, writes reach a hung disk | The checks are unchanged, and hung writes are now covered. **But the fault is narrower:** lookups no longer hang, so a `stat` or `unlink` that blocks reads would go unnoticed. The last run with hung lookups, on c11c193, had no violation, and the disk tier has not changed since. |

### Other checks of the final code

Their authors reported these. Each ran once, with unchanged limits.

| Check | Commit | Result |
|---|---|---|
| 100,000 simulator seeds | 6d6836e | No failure in 61.1 million checked replies. An earlier sweep on 28dbbd8 had [failed one seed](bugs/late-answer-reported-a-reversed-change.md). |
| Mutations, with 1,500 seeds and the scripts | ce83fa7 | All 340 caught, 46 of them only by a script |
| `TestLongRun -long 15m` | de322fb | Passed: 85 faults, 5,430,340 requests, no violation. The slowest reads took 1.61 s of 2 in a crash, and 2.54 s of 3 in a pause or partition. |
| `TestHotKeys -hot 3m` | de322fb | Passed: 25 faults, 299,080 requests, no violation. Of 1.28 million hot reads, 4 failed, which the test allows. |
| `TestUpgrade` from e32fee3 | ce83fa7, e481b0f | Passed on both |
| The mount's differential test, 20 seeds | ce83fa7 | **1 of 240 failed, with [a wrong answer](bugs/mount-files-share-inode-number.md) that this audit cannot see.** After the fix in 9b2480b, all passed. |
| 119 reproductions of earlier bugs | ce83fa7 | No loss or wrong answer, but [two regressions](data-safety-outcomes.md) |

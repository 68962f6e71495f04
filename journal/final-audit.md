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
| What a fault costs | No read fails where the table says so, **also at the S3 endpoints of other workers. Reads of unchanged files take at most 3 s over the stated delay.** | All |

The four checks of bytes use counters of the whole cluster, so they run without load: before the first fault and after the last.

**The audit does not check** outage leases, pins, quotas, erasure by `evict`, the trash's expiry and its reasons `missed`, `misordered` and `replaced`, a lost ring document,
clock steps, a duplicate worker ID, a failing `--data-dir`, overlapping writes of one key, client conditions, paging by `start-after`, TLS or grants.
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

## Findings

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

## Results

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
| An isolated zone | About 2 | 1.90 to 2.39 |

After the kill of every worker, which restart 2 s later, the Go client's reads took up to 17 to 22 s in the three runs without the stall. The manual states about 12 s.

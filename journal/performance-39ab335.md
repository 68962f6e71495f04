# Performance up to `39ab335`

**Superseded** by [docs/performance.md](../docs/performance.md). This is that page as of `39ab335`, before
[coherence.md](coherence.md) and [witness-leases.md](witness-leases.md). "Current" means that commit.

[benchmarks.md](../docs/development/benchmarks.md) describes the workloads and the reports. A figure is the median [range] of three runs at
commit `648e8a6`, with seeds not used for tuning, unless it says otherwise. Every answer was verified, and none was wrong.
[The journal](final-measurements.md) has the runs.

**Hardware.** KVM guests with 32 vCPUs of an AMD EPYC, Linux 7.3, loopback TCP with BBR. Servers and generators were
pinned to their own cores. Except in the open-loop table, other jobs used the remaining cores, and equal runs differ by up
to 1.8 times. The store is the emulator with its defaults: 20 ms to the first byte, 90 MB/s per stream, 3,500 requests/s
per prefix. The peers are nginx 1.22.1 and Varnish 7.1.1, which check no signature.

## The default mix

### In an open loop

Alternating with `0b24ad6`. p99 is of stats and cached reads up to 64 KiB. Store requests include first reads and writes.
The default runs had no error. Their host was busy, which sets their p99: one run in three missed 5 ms. One pair on a quiet host, at
`125874e`, had 1.11 ms natively and 1.30 over S3, against 1.16 and 1.38 at `0b24ad6`. The searches ran on an idle machine.

```sh
ringcache up; ringcache bench --protocol native   # or s3; 200,000 files, 3 workers, 8 cores in all
ringcache bench compare --servers native --rounds 1 --server-cores 2 --files 100000 --rate 40000 --ramp 3s --search-step 5s --duration 10s
```

| Load | Commit | Operations/s | Store requests per 1,000 | p99, ms | Per worker CPU-second |
|---|---|---|---|---|---|
| Defaults, native | `bd54ae7` | 5,030 | **4.85** [4.66-4.85] | **2.69** [1.92-5.02] | 10,612 [9,095-11,629] |
| | `0b24ad6` | 5,029 | 5.14 [5.05-5.51] | 5.66 [4.10-15.4] | 6,047 [6,040-6,374] |
| Defaults, S3 | `bd54ae7` | 5,022 | **5.90** [5.73-5.94] | **3.06** [1.96-5.89] | 4,082 [3,763-4,383] |
| | `0b24ad6` | 5,026 | 6.15 [6.00-6.22] | 6.75 [4.90-25.9] | 2,932 [2,825-2,982] |
| Highest rate under 5 ms on 2 cores, native | `54d1e26` | 74,837 [68,173-75,079] | 0.34 [0.24-0.35] | 2.6 [2.5-4.2] | **49,998** [46,730-51,678] |
| | `0b24ad6` | 55,114 and 64,977 | 0.40 and 0.27 | 1.9 and 3.1 | 38,653 and 42,279 |
| The same, S3 (from `--rate 15000`) | `54d1e26` | 20,520 [18,684-20,674] | 1.5 [0.9-1.7] | 2.0 [1.9-2.9] | **22,113** [21,603-24,117] |
| | `0b24ad6` | 15,949 [13,101-18,692] | 1.1 [1.0-2.5] | 1.7 [1.7-2.6] | 17,245 [17,128-18,135] |

At the default rate, an operation takes 43% less CPU than at `0b24ad6` natively, and 28% less over S3 (31% and 24% in the quiet pair).
At high native rates
the two take about the same CPU: the third search of `0b24ad6` was its best, and ran out of time after it had passed a step
at 95,000/s and failed the full runs at 95,000 and 86,000. The kernel takes 71% of the worker's CPU natively and 58% over S3,
so without any user time the rates per CPU-second would be 1.4 and 1.7 times as high.

The searches are a best case: their steps are shorter than the staleness bound, and an epoch takes only a few seconds. With
`--files 1000000 --search-step 35s`, where 87% of reads return after more than 30 s, one native search on the shared
machine found 13,636/s: p99 3.9 ms, 4.7 store requests per 1,000, 15,162 per CPU-second (commit `9a7cd9d`).

### Against nginx and Varnish

![Operations per second and store requests of ringcache, nginx and Varnish](performance-39ab335.png)

```sh
ringcache bench compare --files 1000000 --server-cores 4 --cache-size 12GiB --servers native,nginx,s3,varnish \
    --cold-peers --ramp 10s --duration 35s --scratch-dir /dev/shm
```

The load is a closed loop of 1,024 clients, so p99 is queueing time.

| Server | Operations/s | To the best peer | Per CPU-second | Store requests per 1,000 | p99, ms |
|---|---|---|---|---|---|
| ringcache, native | 213,116 [139,927-244,200] | **48x**; target 20x: met | 55,329 [38,058-64,017] | 0.29 [0.25-0.45] | 16 [14-24] |
| ringcache, S3 | 69,078 [62,541-84,672] | **16x**; target 10x: met | 17,522 [16,090-21,924] | 1.04 [0.79-1.20] | 24 [21-28] |
| nginx | 4,395 [4,395-4,402] | | 2,767 [2,171-3,018] | 1,857 [1,842-1,871] | 30 [29-48] |
| Varnish | 4,397 [4,395-4,490] | | 1,232 [1,231-1,267] | 1,391 [1,360-1,576] | 373 [313-451] |

- The store limits the peers, and their counts include retries of throttled requests, of which 0.01 to 0.3% failed. At their rate
  no file returns within 30 s, so they were not warmed: a revalidation costs one request, as a miss does. Their CPU time and p99
  include whole bodies where a warm peer gets 304s. One warmed run of nginx gave 4,359/s.
- CPU limits ringcache, so the ratio follows its cores. One run on 2 cores, at `4b5628c`, gave 17x and 7.3x, below both targets.
  At these rates an epoch is short: no native read, and 11 to 34% of those over S3, returned to a file after more than 30 s.
- The mean response is 23 KB. Natively the kernel takes 47% of the worker's CPU, and over S3 50% (`perf`, at `eca3a73`).
  Without any user time, the rate per CPU-second would double.

## Single operations against their targets

Commands are arguments of `ringcache bench compare --server-cores 2`, at commits `54d1e26` to `0fdc435`. Rates are per server
CPU-second. nginx's rate varies by 1.5 times from day to day, and ringcache's less, so a ratio within 30% of its target can
fall on either side: an earlier day gave 8.4x, 5.4x, 0.98x and 1.15x for the first two rows and the two S3 rows.

| Work | Command | ringcache | Best peer | Ratio | Target |
|---|---|---|---|---|---|
| Native stat, 16 callers per connection | `stat --files 50000`, 8 rounds | 256,056 [209,399-305,632] | nginx 26,859 [23,248-30,134] | 9.5x | 8x: met |
| Native 4 KiB read, the same | `read-small --files 50000`, 8 rounds | 142,830 [128,489-192,975] | nginx 24,214 [22,541-29,996] | 5.9x | 5x: met |
| Native stat, 1 caller | The same with `--callers-per-connection 1` | 47,380 [45,106-49,184] | nginx 28,814 [26,731-29,775] | 1.6x | 1.3x: met |
| Native 4 KiB read, 1 caller | | 39,147 [37,175-40,336] | nginx 21,671 [21,665-23,676] | 1.8x | 1.3x: met |
| S3 HEAD | `stat --files 50000`, 8 rounds | 34,085 [31,077-37,738] | nginx 26,859 | 1.27x | 1.3x: **missed** |
| S3 GET of 4 KiB | `read-small --files 50000`, 8 rounds | 32,629 [29,174-41,257] | nginx 24,214 | 1.35x | 1.3x: met |
| S3 HEAD through one of 8 workers | `stat --files 20000 --clients 512 --workers 8` | 13,058 [12,235-15,527] | One worker 28,160 [26,665-29,693] | 0.46x | 0.7x: **missed** |
| S3 GET, the same | `read-small`, the same | 12,084 [11,325-12,128] | One worker 25,425 [25,372-27,055] | 0.48x | 0.7x: **missed** |
| 1 MiB range, native; S3 | `read-range` | 1,617 [1,478-2,227]; 1,756 [1,525-2,198] | Varnish 1,427 [1,339-1,607] | 1.13x; 1.23x | 1x: met |
| 8 MiB file, native; S3 | `read-large` | 213 [203-231]; 201 [200-215] | Varnish 215 [201-230] | 0.99x; 0.93x | 1x: **missed** |
| 1 MiB range under Reno | `read-range`, in a namespace | 2,357 [2,273-2,392]; 2,629 [2,628-2,654] | nginx 2,983 [2,977-2,989] | 0.79x; 0.88x | 1x: **missed** |
| 8 MiB file under Reno | `read-large`, the same | 431 [431-450]; 378 [360-385] | nginx 430 [414-436] | 1.00x; 0.88x | 1x: met natively, **missed** over S3 |
| Listing, native, million entries | `list --files 100000`, just before `04e9da2` | 23.8 [22.2-25.3] | | | 20: met |
| Listing as XML | `list --files 100000` | 6.3 [6.2-6.3]; 4.1 for pages not repeated within 5 s (one run) | | | 5: met for repeated pages |

One worker on 2 cores sends 8 MiB files at 4.1 GB/s [3.3-4.4] natively and 3.9 GB/s over S3 (`4b5628c`).
Cached stats and reads allocate nothing, which tests in `internal/native/router` and `internal/s3/s3server` check.

Apart from the first two, these rows are at commits from `eca3a73` to `89a80a1`.

| Work | Command | Result | Target |
|---|---|---|---|
| Cold 10 GiB read, 3 workers, 10 cores | `ringcache bench cold-file`, after `up` in a directory on tmpfs | 1.26 GB/s [1.21-1.28]: 14 store streams; 0.97 to 1.4 beside another benchmark | 10: met |
| Cold 10 GiB write | The same | 1.45 GB/s [1.45-1.47]: 16 streams; 0.83 to 1.6 beside another benchmark; 0.53 with the emulator on a disk that `dd` writes at 0.2 GB/s | 10: met when idle, on fast storage |
| Epochs over twice the cache | `bench epoch --files 2048 --clients 32`, after `up --workers 1 --disk-limit 1GiB --memory-limit 512MiB` (`eca3a73`) | 46.2% hits [46.1-46.4] | 45%: met |
| Disk tier, 1 MiB blocks, empty page cache | `go test ./internal/worker/blockcache -run - -bench ColdDiskRead -benchtime 1x` against `fio --rw=randread --ioengine=psync --numjobs=32`, 6 cores | 1,288 [1,255-1,320] MB/s: 152% of direct `fio`, 105% of buffered (171% and 72% on another day, with the same code) | 80%: met, except against buffered on that day |
| Disk tier, 4 KiB blocks, empty page cache | The same | 441 [411-466] MB/s: 213% of direct `fio`, 156% of buffered | 80%: met |
| p99 with 128, then 15,000 connections, native (idle, 6 runs) | `bench compare read-small --server-cores 2 --files 10000 --rate 10000 --callers-per-connection 1 --clients N` | 0.62 [0.54-5.3], then 0.76 ms [0.59-2.6] | Unchanged: met, within 0.15 ms |
| The same, S3 | | 0.58 [0.52-0.71], then 0.69 ms [0.54-0.80] | The same |
| Offered twice the closed-loop rate, native, 256 connections in both (idle) | `bench compare read-small --server-cores 1 --files 3000 --attempts 1 --clients 4096 --callers-per-connection 16`, then `--clients 65536 --callers-per-connection 256 --rate R` | 135% [127-140] of the closed loop; 39,000 to 170,000 calls refused, and retried by the client | 90%: met |
| The same, against a closed loop on 16 connections | `--clients 4096` first | 89% [74-109] idle, 6 runs; 73% [72-81] on another machine. Fewer connections make larger batches. | 90%: **missed** |
| The same with 32 KiB files | `--file-size 32KiB --callers-per-connection 128`; 2,048 clients, then 16,384 | 95% [91-102] | 90%: met |
| The same, S3, 4,096 connections in both | `--clients 4096` | 107% [106-110] idle, where the queue stayed under 100 ms; 98% [83-107] on a busy machine, with 1,400 503s a second | 90%: met |
| The same, S3 | 2,048 clients, then 8,192 | 128% [116-137] idle, 6 runs; 113% [83-125] on another machine, and 76% [59-90] while it was busy | 90%: met when idle |
| Mount, one reader of cached 1 GiB files | `dd bs=1M of=/dev/null`, 12 reads, 32 cores; MD5 checked in a separate pass | 2.28 GB/s [1.77-2.69]; 1.60 [1.45-1.86] if workers, mount and reader share 6 cores | 2: met, except on 6 cores |
| Mount, four readers | The same | 6.6 GB/s [6.1-6.9]; 2.5 on 6 cores | 2: met |
| Mount, cached epoch | 20,000 files of 16 to 128 KiB, 8 threads, checksummed, against `rclone mount` with the [journal's](mount.md) options | 11,510 files/s [8,532-12,098] against 1,890 [1,497-2,025]: 6.1x | 2x: met |
| Gateway, 4 KiB GETs | `bench read-small --protocol s3 --files 3000 --clients 64`, `--s3-endpoints` a gateway, then one of 3 workers | 35,358/s [34,576-38,099] against 39,872 [35,333-43,328]; per worker CPU-second 44,539 against 13,154 | |
| Preload, one run | `ringcache preload` of 4 files of 1 GiB; of 20,000 files of 16 KiB | 3.2 s; 5.4 s, the store's request limit | |
| `ls` of 5 million entries, one run | `ringcache ls` cold and warm; `ls -f` on a mount, warm | 8.6 s and 1.2 s; 5.2 s | |

Once stats and reads have waited 100 ms for the CPU for a second, a worker refuses late ones with `SlowDown`. A refusal takes
the system calls of a hit, so at most 1,500 socket reads a second per core are refused. An overload that begins within 15 s of a ring change,
such as a worker's start, is served for 10 s before the first refusal. Natively one read holds many calls.
Over S3 the rest of the excess waits in the clients until they back off. On one machine the gateway is no faster than a
worker, since both forward once, but it takes 70% of the CPU off the workers.

### Causes of the misses

The profiles are in the journal's entries on each path.

| Miss | Profile and limit |
|---|---|
| S3 HEAD | The kernel takes 57% (send 40%, receive 9%), which limits this server to 2.2x. The rest is the lookup (16%), SigV4 (10%), the Go scheduler (7%) and parsing (5%). |
| 8 workers | Seven requests in eight take a second hop, which is 32% of the profile and limits the ratio to 0.68. The other work also costs 1.5 times as much with 8 processes on 2 cores. The gateway and the Go client avoid the hop. |
| Large reads | Under BBR, 91 to 96% is kernel time, so the limit is parity. Under Reno, 89% is in `sendfile`, a third of that looking up 4 KiB pages; without any user time the ratios would be 0.84 to 1.06. |
| Mount, one reader on 6 cores | A direct read is serial, and the target allows 524 µs per MiB. The kernel's copy takes 190 to 260 µs, pinning and dirtying pages about 200, and the reader's wake-up 70. |

## Every operation

`go run ./test/latency -binary ringcache`, after `ringcache up` on 6 cores: one operation at a time, the median of 21 samples,
or of 3 from 8 MiB and 100,000 entries. Cold is the first access to a new prefix, and warm is the second. The first two
columns use the AWS SDK for Go. The CLI's times include 20 to 30 ms to start a process, and its data goes through pipes.
The commit is `53608d7`, and the machine was busy.

| Median ms, cold / warm | Bare store | S3 | Go client | CLI |
|---|---|---|---|---|
| Stat | 23 / 22 | 24 / 1.6 | 24 / 0.3 | 53 / 29 |
| Missing file | 22 / 22 | 25 / 1.4 | 22 / 0.47 | 51 / 29 |
| List 10 | 26 / 26 | 29 / 2.1 | 29 / 0.56 | 60 / 29 |
| List 100,000 | 22360 / 22172 | 4660 / 1882 | 3811 / 68 | 3827 / 156 |
| Read 4 KiB | 27 / 23 | 29 / 1.7 | 25 / 0.4 | 50 / 31 |
| Range 64 KiB | 24 / 24 | 47 / 2.6 | 46 / 0.9 | none |
| Read 256 MiB | 3007 / 3006 | 434 / 195 | 384 / 106 | 628 / 413 |
| Put 4 KiB | 27 / 30 | 39 / 36 | 26 / 31 | 68 / 71 |
| Put 8 MiB | 167 / 178 | 395 / 554 | 155 / 145 | 246 / 215 |
| Multipart 256 MiB | 990 / 827 | 596 / 723 | 529 / 602 | 752 / 845 |
| Copy 4 KiB | 29 / 26 | 29 / 29 | 25 / 31 | 63 / 59 |
| Copy 256 MiB | 788 / 862 | 824 / 886 | 788 / 841 | 769 / 840 |
| Delete | 25 / 26 | 51 / 29 | 52 / 25 | 87 / 64 |
| Sync a path | none | 2.3 / 2.1 | 0.9 / 0.76 | 30 / 29 |
| Sync a prefix | none | 3.3 / 3.2 | 2 / 1.8 | 31 / 31 |

- A cold delete takes two store round trips, since its condition needs the ETag. A cold range fetches its whole 1 MiB block.
- The CLI's large transfers are limited by their pipes: `ringcache cat` of 1 GiB takes 1.3 to 1.6 s into a pipe, and 0.43 s to `/dev/null`.
- Put 8 MiB over S3 took 184 / 149 in an earlier run; the figure in the table was not reproduced or explained.
- A warm listing of 100,000 entries costs the worker 16 to 24 ms as XML, by the rate above; most of the rest is the SDK's parser.

## Full-size scenarios

Each scenario ran on its own 8-core, 32 GiB virtual machine (AMD EPYC) at commit `cd64b28` or `648e8a6`; figures marked † are at `c498044` or `89a80a1`.
Those marked ‡ are at `c2e132a` or `cff6369`, on the 32-core guest with no other job.
The emulator, the generator and the workers shared it: `ringcache up --memory-limit 7GiB --disk-limit 0`, with 3 workers unless
the row says otherwise. A figure is one run unless it is a range. No run had a wrong answer or a failed request.
[scaling-39ab335.md](scaling-39ab335.md) has the runs on 300 machines.

| `ringcache bench` | Result | Target |
|---|---|---|
| `range-sync`: 5 million files, 50,000 reads/s, 3 min | 215 store requests/s, p99 2.2 ms; with `--fanout 100`, 217 and 4.0 ms | 400 and 5 ms: met |
| `in-order --duration 40s` on 8 cores of a busy host, three runs at `bd54ae7` | 132,000 [64,000-151,000] stats/s, 5.8 [5.8-9.9] store requests per 1,000, p99 2.4 ms [1.5-6.4]; 162,000, 5.8 and 1.3 ms in one run on a quiet host | |
| `metadata --warm-up=false --files 1200000 --rate 50000 --ramp 60s --duration 35s`, 10 workers, three runs at `125874e` | 1.15 [1.14-1.20] store requests per 1,000, 21 to 112 HEADs, p99 0.96 ms [0.80-1.02] | |
| `sparse --rate 1000` over 2 billion objects† | 1.00 store request per read | 1.2: met |
| `idle`† | Lease polls only | Met |
| `listing`: 5 million entries, four namings, three runs each | Cold 10.4 to 12.3 s and 5,248 to 5,996 LISTs; warm 0.5 to 1.4 s; one page is 1 LIST | 15 s, 7,500 and 3 s: met. On a busy machine, one cold pass took 15.3 s. |
| Stat p99 on other paths during the cold pass | 0.9 to 3.8 ms. On a busy machine, 2.6 to 5.4 ms, and 12 to 27 ms on a busy host at `bd54ae7`; during a `stampede` there, 3.8 ms with the workers on their own cores, and 13.6 ms if they share them with the 3,000 clients. | 5 ms: met, except on shared or busy cores |
| `stampede`: 3,000 native clients, to the end, three runs, one with hashed names | First page in 0.5 to 0.8 s; all done in 282 to 330 s; 0.7 GiB per worker; busiest worker at most 1.08 times the mean (on a busy machine) | 2 s: met |
| Its LISTs | 5,440 to 5,567 | 7,500: met. Much slower clients drift further apart: in the simulator, 0.4 s a page costs 1.4 LISTs per page, and 1.5 s costs 5.6. |
| The same with half of the clients over S3, three runs | First page in 0.5 to 0.8 s; on a busy machine 1.8 s | 2 s: met |
| `worker-death --rate 50000`, kill: 7 million entries per worker, three runs on 16 cores at `ea0c2b7` | Slowest read 0.70 to 0.82 s; p99 back in 3 to 8 s; 44 to 454 HEADs; none throttled | 2 s and 10 s: met |
| The same on 8 cores, three runs | 0.7, 1.2 and 1.3 s; p99 back in 4, 21 and 7 s | 10 s: **missed** once. For one period the survivors insert 3.5 million entries each. On 8 cores that were nearly saturated before the kill, refreshes fell behind, and reads waited 13 to 31 s. |
| The same, pause | 1.7 s; p99 back in 58 s | |
| The same, partition, two runs† | 1.8 and 1.9 s; p99 back in 5 and 7 s | |
| The same, restarted after 5 s with a disk tier | 1.0 s; p99 not back within the 60 s measured; under 0.001% of the data refetched | No refetch: met. Each handed-over path takes the joiner's slow path. |
| `write-overlap` | 100,960 overlaps, no older version shown | Met |
| `busy-directory` | 3.2 times the store at p99; 4.9 to 5.0 at p50† | 2: met |
| `write-latency`‡, added at p50, three runs | New path 1.0 ms [0.6-1.2]; cached 0.5; uncached and consecutive 1.7 [1.5-1.9]; uncached and far apart 23. On busy cores the first three add up to 4 ms. | 2 ms: met, but **missed** for uncached paths far apart. Their ETag must be read first, since no other condition stops a late write. |
| `memory --rate 30000`, one worker, 4 GiB† | 7 million entries at 147 bytes; GC 0.6% of CPU; peak 2.1 GiB, also at ten times the rate. In a ring, each entry also has a standby copy of 66 to 76 bytes at its heir. | 160 bytes and 2%: met |
| `hot-key`, `checkpoint`, 8 workers† | Busiest worker 1.41 and 1.52 times the mean; the store serves 1.004 bytes per byte of the file | 2: met |

A closed loop that starts cold on a store far slower than S3 can collapse. With `up --workers 10 --store-request-rate 350` and
`bench metadata --warm-up=false --files 1200000 --rate 0 --clients 1500`, four of six runs at `125874e` stayed under 6,000 operations/s, and
none of three at `bd54ae7` (317,000 to 345,000/s). The cause is not established, so it may recur.

Against the peers, with `ringcache bench compare SCENARIO --server-cores 4 --rounds 1`, one worker and one run each. The listings are at `0fdc435`.

| Scenario | ringcache | nginx | Varnish | Bare store |
|---|---|---|---|---|
| `listing --naming hashed --duration 15s`, cold, entries/s | 444,000 | 4,590 | 4,860 | 4,896 |
| The same, second pass; the peers have cached only what 15 s allowed | 3.4 million | 9,138 | 9,600 | 4,871 |
| `stampede --duration 12s`, slowest first page, s | 0.93 native, 1.16 S3 | 1.04 | 0.63 | 3.19 |
| `range-sync --rate 0 --cold-peers --cache-size 32GiB --duration 35s`, 5 million files, reads/s | 431,526: **123x** | 3,475 | 3,500 | 3,469 |
| The same, store requests per 1,000 | 0.56: **1/2,400** | 2,354 | 1,338 | 2,468 |

In `range-sync` ringcache had no disk tier. The peers' counts include throttled retries, and would be 1,000 without them.

## Faults

`go test ./test/faultsuite -run TestLongRun -v -timeout 1h -long 30m` at `bd54ae7`, on 8 cores of the busy 32-core guest, checked
11.1 million requests without a violation. The figure is each injection's slowest read, usually a cold listing.

| Fault | Injections | Median | Worst | Worst cached read | Limit |
|---|---|---|---|---|---|
| One crash | 50 | 0.97 s | 1.89 s | 1.29 s | 2 s: met |
| Pause or partition | 60 | 1.87 s | 2.58 s | 2.50 s | 3 s: met |
| Store paused for 5 s | 10 | | | 0.08 s | No delay: met |

`-run TestFullLoad -full-load 30m` at the same commit kept 8 cores 99.78% busy, with no error and no worker removed.
[The journal](final-fault-runs.md) has every run, including the race builds, which miss the 2 s limit, and one HEAD that
failed during a partition, whose cause is not established.

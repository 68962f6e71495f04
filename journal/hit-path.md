# CPU cache misses on the hit path

## Problem

A cached 4 KiB read was 4.5x nginx natively (target 5x) and 1.0 to 1.1x over S3 (target 1.3x). `perf` showed that the
worker waited for memory, one load after another. One miss cost about 0.6 µs on this virtual machine, presumably because
it is also a TLB miss with nested page tables.

| Function | Native 4 KiB read, 7.8 µs | Default mix at 20,000/s, 40 µs |
|---|---|---|
| Go map of the block index | 13.0% | 6.6% |
| `TryGet`: the record's header | 7.7% | 3.2% |
| `table.find`: the slot, then the entry | 7.6% | 4.7% |
| `acquire`: the shard's lock and the segment | 4.2% | 2.8% |
| Heat counters | 2.3% | 0.9% |
| Copying the data into the batch | 12.5% | 3.9% |

So the same misses were also the largest user-space cost of the mix.

## Changes

1. The block index uses open addressing with the location inline. It shares `internal/hashtable` with the entry table.
2. Before the read loop serves up to 16 buffered requests, it prefetches their slots in both tables, and then their entries
   and records. A lone read, as over S3, still overlaps the two tables. The pass hashes the path again and takes the
   shard's lock twice more. `arena.getPointer` lost a nil check that loaded the first word of the chunk.

Operations per worker CPU-second from `ringcache bench`, one worker on 2 cores, the generator on 2 others, builds
alternating, in the order run. Runs took 2 s (5 s for the mix) at a load average of 30 to 100 from other jobs, so equal
runs differ by up to 2x and only adjacent ones compare.

| Load | Before | With 1 | With 1 and 2 |
|---|---|---|---|
| `read-small --files 30000` | 141,949, 146,600, 114,460 | 162,174, 123,881, 131,886 | 177,836, 154,706, 143,207 |
| The same, later | 74,486, 117,982, 121,921, 148,075 | | 102,692, 147,867, 163,253, 151,691 |
| The same with `--protocol s3` | 27,639, 24,612, 41,421 | 27,862, 24,189, 60,423 | 29,847, 31,258, 44,366 |
| `mix --files 20000 --rate 20000` | 25,284, 27,833, 24,612 | | 26,505, 30,699, 30,479 |

The median gain of both is 1.25x natively (1.02 to 1.38), 1.08x over S3 (1.07 to 1.27) and 1.10x on the mix (1.05 to 1.24).
The first alone gave 1.14, 0.85 and 1.15 natively, which is within the noise. The second on top of it gave 1.10, 1.25 and 1.09.

Against nginx, per CPU-second, with `bench compare read-small --server-cores 2 --files 30000` and new seeds:

| Run | Native | S3 | nginx | Ratios of medians |
|---|---|---|---|---|
| 3 s rounds | 208,959, 186,347, 179,329 | 39,044, 44,788, 35,235 | 40,533, 40,000, 31,961 | 4.66x, 0.98x |
| 6 s rounds | 202,511, 159,925, 195,419 | 33,020, 34,014, 32,994 | 24,329, 35,010, 29,428 | 6.64x, 1.12x |

Natively the median of the six rounds is 5.4x (4.6 to 8.3), and four of them reach the target of 5x. Over S3 it is 1.1x
(0.96 to 1.36), so that target is still missed: a request arrives alone, and over half of its cost is the kernel.

## What failed, and what was left

- Prefetching the whole 4 KiB, not 384 bytes of each page: 1.12, 0.86, 1.07 and 0.96 times the rate. Not kept.
- Huge pages for the blocks were not tried. The arena is a memory file that sockets reference, and discarding part of a
  huge page would zero bytes in flight.
- Hashing the path once was not tried: xxhash is under 1% of the profile.
- Wrong guess: that a worker's paths share their top hash bits and so cluster in the table. Ownership is by rendezvous
  hashing, so they do not. The measured builds had a multiplication against that, except in the "later" row.
- Repeating the mix with one `--run-id` reported wrong answers on both builds: the verifier of a new run does not know
  the previous run's writes. The figures above use a new ID for each run, and had none.

What remains of a native read is the prefetch itself (14%), the copy (11%), the heat counters (3%) and the kernel.
In the mix, the largest costs are the kernel's copy of large reads (13%), which is cheaper than `sendfile` under BBR, and
thread switches (13%).

## Twice the capacity

An earlier run kept 57% to 77% of its closed-loop rate, without showing which side was the limit. With 2 cores each and
300,000 reads offered a second, the generator used 1.95 cores and the worker 0.55 to 0.68: the generator is the limit.
Its open loop passes each operation through a channel, and costs more than the worker does.

To make the worker the limit, it shared one core with five busy loops, which left it 0.3 of that core, and the generator
had three. With 4,096 callers:

| Closed loop | Offered twice that | Kept |
|---|---|---|
| 65,464 | 53,731 | 82% |
| 62,182 | 51,455 | 83% |
| 53,030 | 48,428 | 91% |

The target of 90% is missed in two runs of three. The worker has the same 4,096 calls in flight either way, and the excess
waits in the client. It served fewer per CPU-second in the open loop. The likely cause, not confirmed, is smaller batches:
callers start one at a time, where a closed loop restarts all 16 of a connection together. Hits are still not shed. A refusal
would need the same system calls, and a connection is not read while its responses are being written, so no queue grows
in the worker. [overload.md](overload.md) has the later work on this.

## Why the highest native rate had fallen

The highest rate of the default mix under 5 ms was 12% below the tag `baseline`, although an operation took less CPU. The
suspects were pacing, raw system calls, and the `getsockopt` that each large write made to learn its congestion control.
Separate runs were too noisy to tell, so one build switched between variants every second, in both processes. Figures are
the median of a variant's seconds, on an otherwise idle guest with 2 server cores at 65,000 operations a second.

| Variant | p99 in ms, six runs |
|---|---|
| Raw system calls | 7.7, 8.7, 4.2, 4.9, 5.8, 12.4 |
| Without pacing | 15.9, 6.5, 7.0, 6.9, 12.8, 12.7 |
| With the `getsockopt` for each write | 8.9, 4.9, 2.1, 5.4, 12.7, 14.1 |
| **An ordinary system call for writes over 32 KiB** | 5.1, 2.6, 2.5, 3.7, 4.0, 3.7 |

Pacing, my first guess, is not the cause. During a raw call the runtime cannot give the processor to another thread. A
scheduler trace showed one core busy, the other idle and no thread in the poller for 30% of the time, and goroutines that
ran for 4 or 8 ms. That suggests that the kernel also puts both threads on one vCPU until its next tick, which I did not confirm.

A second experiment looked for a cheaper cure. Four runs; two more, in which the vCPUs waited 300 s for the host, are left out.

| Variant | p99, ms | Worker cores |
|---|---|---|
| Raw system calls | 7.7, 8.8, 9.3, 3.6 | 1.21 to 1.29 |
| `runtime.Gosched` before a large write | 8.4, 8.5, 6.8, 7.2 | 1.25 to 1.30 |
| `sched_yield` after it | 9.0, 14.2, 21.0, 35.6 | 1.18 to 1.25 |
| An ordinary call over 256 KiB | 4.7, 4.8, 5.2, 3.3 | 1.41 to 1.43 |
| **An ordinary call over 32 KiB** | 2.9, 2.8, 3.4, 2.8 | 1.45 to 1.47 |

The ordinary call costs 15% more CPU at this rate, and the rate that it allows makes up for that. A server that sends only large
responses has no small call to protect, and keeps raw calls. So does the S3 endpoint, where the ordinary call cost 7% and
gained nothing: 6.6, 18.0, 18.6 and 18.6 ms against 10.6, 13.1, 17.5 and 18.6.

Searches on the idle guest, alternating, as operations a second and per worker CPU-second:

| Commit | Native | S3 |
|---|---|---|
| `baseline` | 55,114, 38,653; 64,977, 42,279; unfinished | 18,692, 18,135; 15,949, 17,245; 13,101, 17,128 |
| `54d1e26` | 74,837, 49,998; 75,079, 51,678; 68,173, 46,730 | 20,674, 22,113; 18,684, 21,603; 20,520, 24,117 |

The third search of `baseline` was its best, and reached my time limit. It passed a step at 95,000 a second (59,000 per
CPU-second), and then failed the longer runs at 95,000 and 86,000. At equal native rates the two commits take about the same CPU.

## User time of an S3 hit

The profile is flat, and calls are slow on this guest: `strings.Cut` takes 13 ns. The kernel's share of the worker's CPU
is steadier than the rate, so it is the measure here. A higher share means less user time.

| Change | Kernel's share, `stat` over S3 |
|---|---|
| None | 0.520, 0.508, 0.509 |
| **Signed names split once, a direct send, statistics per core, a cached Date, the attribute record beside block 0** | 0.550, 0.560, 0.533 |
| Those, and huge pages for the executable | 0.537, 0.544, 0.552, 0.543 |
| Those, and huge pages for the heap | 0.575, 0.566, and 90 MB more resident |
| Those, and profile-guided optimization | 0.535, 0.560, 0.555, 0.570, 0.548, 0.544 |

The second row is 7% less CPU per request. Its parts were not measured alone. Huge pages first looked like 10% more, but
that was the kernel's time to assemble them. Yielding between the receive, the handler and the send, so that each stage
runs for many connections with warm CPU caches, was slower, and I did not build an event loop on that idea.

## "The worker returned 0 bytes"

A second reading found no cause either. It covered stale completions and reuse of pooled calls, the writer's buffers, the
lane redirect, relayed and combined lookups, copies between workers, prefetch requests, both tiers' clamping, and an absent
entry with a leftover size. A response's header is built from the data that is sent, and a send that fails closes the
connection, so an eviction or an abandoned send cannot shorten it.

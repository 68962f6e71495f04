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
in the worker.

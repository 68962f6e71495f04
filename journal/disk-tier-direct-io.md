# Direct I/O in the disk tier, and the cost of a cold fill

## Problem

Outside the page cache, a worker served 0.7 to 0.9 GB per CPU-second from its disk tier, and filled 0.59 from the store. The goals were 2.1 and 1.5.
Filling the page cache was half of a disk read. A miss zeroed each block, copied it to the arena, and copied it again to the page cache.

## Method

One worker with `--memory-limit 512MiB --disk-limit 7GiB`, the emulator's defaults, and the Go client over loopback with BBR. Eight readers take 16 files of
192 MiB: cold, again, and after `POSIX_FADV_DONTNEED`. The memory tier serves 9% of the disk passes. The client verifies the first and last 4 KiB of
each piece. CPU time and `read_bytes` are the worker's, from `/proc`. The disk is virtual (virtio, ext4), so **none of this is confirmed on NVMe**.

## Result

An idle 32-core machine, four cores for the worker. Old is 8dba8e2. Ranges over three alternating runs; the new build's large-block rows have six.

| GB per worker CPU-second | Old | New | GB/s, old | GB/s, new |
|---|---|---|---|---|
| Memory hits | 2.20–2.26 | 2.05–2.53 | 6.9–8.0 | 7.3–8.3 |
| Disk, sequential | 0.96–1.07 | **1.61–1.96** (median 1.85) | 2.6–3.2 | 2.5–3.7 |
| Disk, 1 MiB ranges | 0.77–0.86 | 1.14–1.47 | 2.3–2.4 | 2.4–3.5 |
| Disk, 64 KiB ranges | 0.27–0.32 | 0.33–0.41 | 0.72–0.78 | 0.65–0.78 |
| Cold fill | 0.11, 0.53, 0.53 | **0.73–0.84** (median 0.82) | 0.3–1.7 | 1.5–1.8 |
| Reread that the page cache held | 1.44–1.64 | 1.58–1.88 | **4.9–5.9** | **2.4–3.6** |
| 100 KB files, page cache; disk | 0.72–0.91; 0.49–0.61 | 0.77–0.81; 0.45–0.50 | 1.5–1.8; 1.2–1.6 | 1.6; 1.2–1.3 |
| 32 KiB files, the same | 0.32–0.38; 0.37–0.44 | 0.30–0.32; 0.35–0.42 | 0.8–1.0 | 0.8–0.9 |

The disk delivers 1.19 bytes per requested byte for 64 KiB ranges (old: 2.7), and 0.93 for unaligned 1 MiB ranges (1.22). The p99 of 64 KiB ranges fell from
6.9–7.8 ms to 4.8–6.0, in a closed loop. The old build's 0.11 was the first run on that machine. Small files gained nothing, and may have lost a tenth.

The remaining figures are from a busy machine, with three cores for all processes, three alternating runs.

| GB per worker CPU-second | Old | New |
|---|---|---|
| TLS to the client: memory hits | 1.01–1.32 | 1.07–1.26 |
| TLS: disk | 0.50–0.60 | 0.81–0.86 |
| TLS: cold fill (the store without TLS) | 0.18, 0.44, 0.45 | 0.49–0.53 |
| No TLS: cold fill without a disk tier, one run | 0.84 | 0.95 |

There the tier read 1.83–1.93 GB/s, 9% of it from memory, between runs of fio (random 1 MiB, direct, 32 threads) at 1.38, 1.45 and 2.26. Other users of the disk
make that too noisy to confirm 90% of fio's rate. The idle machine's run reached its time limit before fio.

## Roofline

Microseconds per MiB. A system call's cost is from a loop of that call alone.

| Step | Disk read | Cold fill |
|---|---|---|
| Send, as for a memory hit on the idle machine | 470 | 470 |
| Direct read into huge pages (small pages: 165; buffered: 690) | 100 | |
| Receive (15% of a profile on the busy machine; a hot buffer takes 120) | | 120–250 |
| CRC32C from DRAM with prefetches; from the CPU cache | 80 | 45 |
| Direct write from the arena (buffered, with its flush: 395) | | 240 |
| Sum, and as GB per CPU-second | 650, 1.6 | 875–1,005, 1.0–1.2 |
| Measured | 570 | 1,280 |

A disk read beats the sum because the CRC leaves the bytes in the CPU cache for the send, and 9% were memory hits. **Both goals are missed.** They were set
where a memory hit cost 360 µs. As a share of a memory hit's efficiency they are 0.72 and 0.52, and the results are 0.83 and 0.37.
The cold goal allows 700 µs, less than the send, the receive and the write alone. Above the sum, a cold fill has about 11% in the Go scheduler and its monitor thread, which
blocking system calls wake, and 3% in index rows. A fifth of its blocks also leave this small memory tier before their reader comes (7% with 1 GiB), and are read from disk.

## Each change

| Change | Gain by itself |
|---|---|
| Direct I/O into heap buffers | **Almost none**: 0.82 to 0.89 on the busy machine. Pinning 257 small pages took 8% of the profile, and the CRC 16%. |
| Buffers on huge pages | 1.36–1.64 to 1.61–1.92 (idle machine) |
| Prefetches in the CRC | 223 to 122 µs per MiB from DRAM on small pages, 170 to 80 on huge ones. End to end, 1.89 against 1.78 in the one pair that ran, which is within the noise. |
| Receiving into the arena slot, and computing checksums after each read | About 13%, from the run without a disk tier |
| A piece reads its whole block only if it continues the previous piece, or the pieces of one tick have cost as much | Amplification from 2.7 to 1.19 |
| A prefetch of a run on disk reads one header, not eight | Counted, not timed |

## Options that lost

- **Direct I/O for 100 KB files.** One read costs 26 µs direct, 8 from the page cache and 82 when it fills the page cache. End to end (one run, busy machine), a cold read went from
  270 to 234 µs, but a reread from 106 to 196, and a fill from 610 to 800. So records up to 272 KiB stay buffered, in their own segments, without read-ahead.
- **No goroutine and timer per read.** Reading on the caller's goroutine gave 1.63–1.69 against 1.61–1.92, and 0.35–0.42 against 0.33–0.41 for 64 KiB. It gains nothing and loses the
  timeout, so they stay, now once per record instead of once per `pread`.
- **`RWF_NOWAIT` for cached small records.** Not built: as far as I know, recent kernels start read-ahead in that call, which can block on a hung disk.
- **io_uring.** fio gave 5.9–10.5 GB per CPU-second against 5.9–7.9 with `pread`, at equal rates: at most 35 µs per MiB. Container runtimes often forbid it.
- **Linux AIO with an eventfd** (a prototype, not kept). The CPU time of large reads was equal (1.70–1.86), but the rate was a steady 3.7 GB/s, and 64 KiB ranges rose from 0.65–0.78
  to 0.93–0.96 GB/s. A thread in `pread` probably holds one of the four processors until the monitor takes it back. **This is the next step.** It needs `io_submit` kept off the caller's goroutine, because it can block.
- **Batched index rows.** Rows cost 2.8% of a cold fill. A delayed batch would lose the last preloaded blocks in a crash, and with a segment per writer there is no group to commit.
- **One preallocated segment for all writers** measured like one segment per writer (153–216 µs against 119–239), but takes unaccounted space. A stream has up to four open segments.

## What it costs

A dataset that exceeded the memory tier but fitted in the page cache is now read at the disk's rate: 3.0 GB/s instead of 5.7 here, and far less on a slow disk. A burst of misses is
likewise written at the disk's rate. The remedy is a larger `--memory-limit`, which caches each block once, so there is no switch.

The format is unchanged. Rows already had offsets, so padding is only a gap, and a direct read rounds an old, unaligned record outward.

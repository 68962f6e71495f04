# Fetches that follow the reader

Cold reads were slower than the store alone. A 64 MiB shard took 300 ms against 70, four cursors on one file got one store
stream's rate, tensors out of file order a fifth of the direct rate, and a Parquet query fetched four times its bytes.
[column-reads.md](column-reads.md) has the last of these.

**Method.** Three workers of 2 GiB without a disk tier, the emulator (20 ms, 90 MB/s per response) and the clients shared
**three cores** of a machine with a load average of 25 to 50. The idle machine was taken for the whole time. Go, gateway and
mount readers verified every byte, and Python readers the lengths and the last 100 KB. Lists are the runs in order, and the first
run of the new code predates the prefetch of next files. Request and byte counts are more reliable than rates.

## The limit

| One cold 64 MiB shard | ms |
|---|---|
| The lookup, unless a listing has the version | 20 |
| The slowest first byte of 32 requests (log-normal) | 37 |
| A part of 2 MiB at 90 MB/s | 23 |
| The emulator delays 1 request in 100 by 50 to 170 ms, which hits 27% of shards in 32 parts | 20 on average |
| Sum, without and with the lookup | 80 and 100: 0.84 and 0.67 GB/s |

These are computed from the emulator's distribution. **No split reaches 0.9 GB/s for a reader that opens one shard after
another**, because smaller parts meet the tail more often. Only a prefetch of the next shard does. On three cores, CPU time is a second
limit: the direct client with 32 ranges got 0.66 to 0.90 GB/s, and a fill adds 1.7 to 3.5 CPU-seconds per GB.

Before, a shard waited for block 0, then for the rest of run 0, and then for windows of two, four and eight runs, at 115 ms per run.

## Results

| Cold, GB/s (GETs) | Interface | Before | After | After, TLS |
|---|---|---|---|---|
| 16 shards of 64 MiB, shuffled | Direct, 32 ranges | 0.63 to 0.90 (512) | | |
| | Go | 0.23, 0.23 (171) | 0.50, 0.54, 0.50 (513) | 0.43 |
| | Gateway | 0.31 (128) | 0.39, 0.42, 0.41 (496) | 0.37 |
| | Mount | 0.22 (163) | 0.47, 0.41, 0.37 (388 to 522) | |
| | Python, `open` | 0.22 (172) | 0.49, 0.50 (514) | |
| | Python, `read_batches` | 0.29 (129) | 0.51, 0.51 (165) | |
| The same in numeric order | Go | 0.21 (173) | 0.79, 0.64 (177) | 0.55 |
| | Gateway | | 0.58, 0.66 (174) | 0.48 |
| | Mount | | 0.57, 0.62 (162 to 177) | |
| Four cursors on one file | Go | 0.09, 0.09 (128) | 0.48, 0.52, 0.49 (104 to 119) | |
| | Gateway | 0.08 | 0.32, 0.34, 0.30 | |
| | Mount | 0.08 | 0.35, 0.48, 0.52 | |
| Four ranks, a quarter of each shuffled tensor | Go | 0.18, 0.18 (368 to 387) | 0.49, 0.60, 0.54 (238 to 296) | 0.46 |
| | Gateway | 0.17 | 0.46, 0.63, 0.56 | 0.54 |
| | Mount | 0.21 | 0.46, 0.63, 0.68 | |

Every run fetched each byte once. The workers had most versions from a listing, so few opens took a HEAD. The new builds also have the same
hours' changes to the fill and the mount. **The goal of 0.9 GB/s was not shown.** Shards in order reached 0.8 to 1.1 times the direct client's rate in
the same run with a third of its requests, and shuffled ones 0.55 to 0.8 times. Whether more cores give 0.9 was not measured.

| Cached, one worker | Before | After |
|---|---|---|
| 100 KB files per second, 64 callers | 14,000, 18,000, 15,000 | 27,000, 30,000, 51,000 |
| 4 KiB files per second | 108,000, 167,000, 109,000 | 114,000, 126,000, 186,000 |
| One stream without and with 500 idle files, GB/s | 2.04, 0.51 | 3.25, 2.18 |

With 100 KB files the worker used one core before, and now shares all three with the client. So 100,000 a second was not shown either.
The idle files are opened in four waves, 4 s apart. Opened at once they did not slow the old code, because their blocks in flight kept the current ones small.

## Design

| Rule | Why, and what was rejected |
|---|---|
| An idle worker fetches an awaited run as four GETs | It costs 32 GETs per shard instead of 8: $0.0002 per GB on S3, but also four times the share of a prefix's request rate. So only the first 64 MiB of a read are split, only below 128 blocks in flight, and not for 10 s after the scheduler has queued a GET |
| The GET that finds the size is 4 MiB, and its lookup returns at the headers | Waiting for block 0 delayed every other run by 12 ms. The owner could start them itself, but it does not know where the client will read them |
| The router keeps up to 16 cursors per **version** | State in the open file cannot help ranged S3 requests, Python's one file per request, or a mount's many opens |
| A credit in bytes decides whether a read at offset 0 gets 64 MiB at once | A first read cannot tell a shard from a header. Each reader that continues earns two windows, so header readers waste at most twice what whole readers have read, and 128 MiB |
| A scattered read that waits prefetches 16 times its length, from its position on | It starts after 8 MiB and 1/64 of the file, in pieces of 256 KiB on average, if no footer was read first. Starting at offset 0 would make all ranks ask for the same runs. A sampler that stops at 2% of a file pays up to 16 times its bytes for the last part |
| The next files are prefetched unsplit | By `Prefetch`, by Python's batches and WebDataset's stage, and by the router for names with a constant increment. An unlisted file costs one more HEAD, so the router follows only files from 8 MiB |
| A prefetch finds its version with a call of its own | A flag on Stat would have passed through relays, detours and the read guard, and one that dropped it would make the prefetch a first lookup (P6) |
| An idle stream releases its current block | A slice that `ReadSlice` has lent cannot go back to the pool, so the stream only drops its reference. A stalled `WriteTo` still holds one block |
| Small calls spill to the next connection at 512 KiB of expected responses | A fixed threshold of 8 cost 4 KiB reads a third of their efficiency. At 4 KiB the threshold is still 128 |

## What went wrong

- The first GET was 2 MiB at first. Files of 2.83 MB then took two requests and were no faster. Up to 4 MiB nothing is split now.
- A prefetch whose first block was cached or in flight fetched nothing, which left out most of a next shard's first run. That was older than this work.
- A cursor counted repeated reads, so a second query filled its gaps: 105 MB became 136, 147 and 267 MB in later queries.
- Three Python tests denied store requests after a first read of 40 MiB, all of which was now prefetched. Their files have 80 MiB.

## Long reads in Python

Eight ranks that read a warm model tensor by tensor (`bench training`, half scale, one run each):

| | Seconds | Client CPU-s per GB | GB sent for 3.89 read |
|---|---|---|---|
| Before | 4.46 | 2.64 | 4.71 |
| Huge pages for the result of `read`, and no buffering past a long read | 3.75 | 2.09 | 4.57 |
| A short read after a long one starts a new sequence | 2.97 | 1.64 | 4.10 |

Filling new `bytes` of 32 MiB took 0.77 to 0.91 CPU-s per GB, 0.67 to 0.89 with `MADV_POPULATE_WRITE`, and 0.18 to 0.22 with `MADV_HUGEPAGE`.

## TLS: the worst gap is not fixed

| One worker, cached | Plain | TLS | TLS with batched records |
|---|---|---|---|
| 16 streams, native, GB/s | 3.14 | 1.34, 1.34, 1.44, 1.55 | 1.49, 1.41, 1.36, 1.50 |
| 16 streams, S3, GB/s | 4.12 | 1.70 | 1.47 |
| 100 KB files per second | 48,000 | 15,000 | 16,000 |
| CPU µs per MiB, both ends of one connection | 625, 510, 531 | 1,731, 1,568, 1,774 | 1,408, 1,711, 1,848 |

I guessed that the cost was one system call per record of 16 KiB, and built a wrapper that moved 144 KiB per call in each direction.
System calls fell from 42% to 33% of the worker's profile, its extra copy took that back, and I dropped it. The rest is AES-GCM (36%, about
3 GB/s per core) and the copy that package `tls` makes before it encrypts (17%). Closing the gap needs a record layer that encrypts from the
block with VAES, or kernel TLS. Go's `crypto/tls` offers neither.

## What is left

- Shuffled shards without a hint stay at the limit above. A second request for a late part would remove about half of the tail's 20 ms.
- A reader of several cursors waits for the first run of each, block by block, until a cursor has 2 MiB.

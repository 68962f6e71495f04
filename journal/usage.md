# Usage by access key and prefix

No metric named a key or a prefix, so an operator could not say who used the cache, or who caused the store's bill.

## Decisions

**Count at the edges, and divide the sums.** A request is counted where it enters the cluster, and a store request where it leaves, under the
key that the scheduler already charges. The hit rate is one minus the store's bytes over the clients' bytes. A flag on each request would
have had to cross the router, the relays and shared fetches, and would call a block that read-ahead has just fetched a hit. The price is that the
rate means nothing on one worker.

**Two tables, not one of pairs.** Pairs would have 8,192 rows on each of 300 workers. Two tables have at most 194 rows of 8 series.

**Which names get a row.** First come, first served fails on a bucket of `UUID/file` keys, which fills the table in a second for good.
Evicting the least busy rows periodically bounds memory, but gives Prometheus new series for ever. So the names without a row vote in 256
majority counters, and one replaces a row only with twice that row's requests in the last minute. A vote takes `TryLock`, and allocates nothing.

**Native hits write no shared memory.** The connection sums them by prefix, and passes the sums on after it has written the batch's responses. The latency of a hit
is that of its batch, from two clock readings that the overload controller already took.

**The access log never blocks.** Lines wait in 8 MiB of memory, and further ones are dropped and counted. It is a usage record, not an audit trail.
The file is opened for each write, ten times a second, which makes rotation work without a signal.

**The mount is wrapped**, and only under `--admin-listen`, so that both request loops are measured and the default pays nothing.

**`status` of a prefix** counted a Parquet file without its first block as no object, and a page beside its block twice. Counting a file at its footer was rejected:
an eviction no longer knows the file's size. Workers now return 8 bytes for each columnar file, and the client counts the distinct ones.

## Cost of a hit

`BenchmarkHit` has the counting alone, on three busy cores: 28 ns of CPU time for a native hit in a batch of 32, 360 ns for a lone one, and 110 ns for an S3 request, without allocations.
The table has the CPU time of one worker on one core of a shared machine, for 4 KiB objects under two prefixes, in three alternating runs. The noise exceeds the cost.

| Hit | Before | After | Allocations, before and after |
|---|---|---|---|
| Native read, one at a time | 43.9, 51.7, 47.5 µs | 38.3, 56.7, 41.5 µs | 0 |
| Native read, 64 callers | 3.40, 3.65, 3.37 µs | 3.55, 4.16, 3.30 µs | 0 |
| Stat in a batch of 64 | 433, 611, 528 ns | 551, 591, 558 ns | 0 |
| Presigned S3 GET | 27.1, 30.0, 20.8 µs | 28.0, 23.4, 29.0 µs | 9 |

Quotas and the S3 read options were measured in the same way, each against its parent commit. Neither changed the allocations.

| Hit | Before quotas | After | Before the read options | After |
|---|---|---|---|---|
| Native read, 64 callers | 4.70, 5.46, 4.71 µs | 4.81, 5.18, 4.29 µs | 4.67, 3.74, 4.11 µs | 5.70, 4.16, 4.52 µs |
| Presigned S3 GET | 27.4, 28.1, 30.5 µs | 27.8, 25.6, 31.3 µs | 28.9, 28.4, 26.5 µs | 30.7, 28.3, 26.9 µs |

The read options change no code on the path of a native hit, so that difference shows the noise.

# Streams of column queries: pages for one query, extents for many

**Extents were removed again,** because they [evicted the queried columns](bugs/extents-evict-queried-columns.md). The problem below is open, and 79bf1432 holds the design.
"Now" means that commit. Without extents, the first stream of the results takes 1,559, 1,832 and 1,737 store reads, as d893da3a does (1,553, 1,839 and 1,742).

## Problem

[Pages](column-reads.md) cut a cold query's bytes to a fifth. But where 0.1.0 had a whole file after two or three GETs, each column of each version now took its own.
Beside an ingest that keeps replacing files, most queries therefore had a miss.

**Method.** An open loop of queries over S3 on three workers of 1 GiB with a disk tier. A query lists a partition that is chosen by Zipf(0.99), and reads the footer and 3 random
columns of 16 from each file, with `If-Match`. An ingest replaces random files in the store. Every byte is checked against its ETag.

| Stream | Files | Queries/s | Replacements/s |
|---|---|---|---|
| Small | 4 MB with one row group, four to a partition | 20 | 4 |
| Medium | 16 MB with four row groups, two to a partition | 8 | 1 |

On 120 small files, after a ramp of 10 s, d893da3a had a median of 20.2 ms and 1,609 store reads in 25 s, and 0.1.0 7.0 ms and 252.

## Options

An **extent** is an aligned 4 MiB, the most that one unsplit GET fetches. The question is when a miss should take it. Each figure is one run beside 0.1.0, on two busy cores each.

| Rule | Result |
|---|---|
| Extents always | On paper: the five times the bytes that pages removed |
| Once half of an extent is cached as pages | On paper: eight GETs for each version before it starts |
| A version inherits the use of its predecessor | On paper: useless for replacements under new names |
| Spend the bytes that a table's hits have saved: served less fetched | Small, after the ramp: 270 store reads against 489. **Medium: 387 against 72**, since it was still paying for the first fill |
| The same, with an extent at a quarter of its price | Medium, from cold: 1,646 against 408 |
| **A repeated read of a column earns its table one extent** | Medium, from cold: 641 against 422. Small: 1,085 against 942 |

**A wrong guess:** that a balance of bytes would turn positive quickly. Rounding to pages and the router's prefetches of other queries' columns keep it negative, and
first reads of prefetched bytes look like hits, so the debt cannot be forgiven. A repeated request is a direct sign of a second query, and needs no debt.

- A credit belongs to the table, not the directory, because the rarely queried partitions take most of the requests. It is kept by each worker, so it needs no message.
- Footers earn nothing, since one query and its router read them several times. So a single cold query has no credit, and fetches the same bytes as before.
- A table holds at most 64 credits. A worker whose read-ahead is being evicted unread spends none.

## Results

Each pair ran at once, on two cores each of a busy machine, with three seeds. No answer was wrong, and no response was cut.

| Small files, 25 s | 0.1.0 | Now |
|---|---|---|
| 120 files after a ramp: store reads | 222, 256, 322 | 239, 185, 262 |
| Median, ms | 8.8, 9.5, 7.8 | **10.0, 11.5, 8.7** |
| p99, ms | 131, 161, 153 | 133, 135, 135 |
| Worker CPU-seconds | 6.0, 6.8, 6.0 | **6.6, 7.2, 6.3** |
| 240 files from cold: store reads | 1,003, 996, 858 | 1,030, 993, 923 |
| Median, ms | 10.6, 9.6, 8.0 | 9.3, 10.2, 9.0 |

Medium files from cold took 457 store reads against 430, at equal medians, in one further run. A single cold query of 100 small files took 500 GETs and 96 MB both before and after.
With the third seed, two reads of a file failed in 0.1.0 and one now, after an unexpected status or five restarts. That was not traced.

**The median is still 1.0 to 1.2 times that of 0.1.0,** apart from one run. It is a query of hits, whose extra CPU time was not traced.
From cold, HEADs are twice as many: the first S3 request for a version takes a HEAD and then a GET, where 0.1.0 sent only the GET. A lookup that fetches the extent would save it, and was not built.

## Costs

- A cold query on a table that others query fetches up to 256 MiB on each worker as extents. Several readers of the same columns count as a repetition.
- Such a table takes the space that it took in 0.1.0, even if every query has the same columns.

# Streams of column queries: pages for one query, extents for many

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

## Costs

- A cold query on a table that others query fetches up to 256 MiB on each worker as extents. Several readers of the same columns count as a repetition.
- Such a table takes the space that it took in 0.1.0, even if every query has the same columns.

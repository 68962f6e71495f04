# Column reads: pages, and a prefetch by the footer

A query for 3 of 16 columns fetched 2.5 to 5 times the bytes of a direct read, and took longer. A miss fetched a whole block, a second
miss the rest of its run, and Python rounded each read up and then read ahead of the remainder.

The method is that of [read-ahead.md](read-ahead.md), with pyarrow 25, DuckDB 1.5 and polars 1.44. All paths gave the same sums. The small
table has 100 files of 4 MB with one row group, and the large one 8 files of about 65 MB with five. Each figure is one run.

| Cold query: seconds, GETs, MB | Direct | Before | Pages | Pages and prefetch |
|---|---|---|---|---|
| pyarrow, small, Python | 1.75 to 2.00, 401, 89 | 2.85, 203, 426 | 3.19, 447, 103 | 2.11, 454, 103 |
| pyarrow, small, gateway | The same | 2.86, 222, 426 | 2.12, 447, 99 | 1.86, 447, 99 |
| pyarrow, large, Python | 0.69 to 0.73, 129, 100 | 3.64, 136, 367 | 2.82, 216, 105 | 0.91, 216, 105 |
| pyarrow, large, gateway | The same | 0.88, 152, 247 | 0.68, 216, 105 | 0.55, 216, 105 |
| pyarrow, small; large, mount | | | | 1.86, 447, 99; 0.45, 307, 123 |
| DuckDB, small, Python | –, 400, 84 | 1.97, 300, 426 | 2.06, 400, 101 | 1.53, 496, 101 |
| DuckDB, large, Python | –, 128, 100 | 1.25, 144, 356 | 1.00, 216, 105 | |
| DuckDB, small; large, mount | | | | 1.98, 841, **405**; 1.22, 595, **601** |
| polars, small, gateway | 1.74, 315, 146 | | | 1.51, 408, 157 |
| polars, large, gateway | 0.37, 135, 100 | | | 0.47, 216, 105 |
| polars, small; large, Python through pyarrow | The same | Fails | | 2.61, 454, 103; 0.76, 216, 105 |
| polars, small; large, mount | The same | | | 2.29, 682, **502**; 0.80, 401, **280** |

DuckDB's own S3 extension was not installed. Its direct reads went through fsspec with 1,600 HEADs, so only their bytes compare.

## Pages

A page is 32 KiB, and an ordinary record of the cache with a block index from 2^30. So the tiers, their format, eviction, pins and the
transfer after a ring change needed no change, and a repeated query takes no store request.

| Option | Verdict |
|---|---|
| Fetch the exact range and cache nothing | A warm query would be as slow as a cold one |
| Pages for every random read | Random 4 KiB reads of a whole dataset would take 32 times the requests |
| Pages once a footer was read first | Zip and other indexed archives have a footer too, and their epochs read every block. Behind a load balancer, no one endpoint sees both reads |
| **Pages by the name's extension** | The worker decides alone, for every interface. Hive's files without an extension still get whole blocks |

The price is requests: a chunk that crosses a block boundary takes two, and a query takes 1.1 to 1.7 times the GETs of a direct read, in parallel.
A file of one block is still one GET. A hot block is copied whole. A worker with 16,000 flights fetches blocks, because each page is a flight.

## The prefetch

pyarrow holds a lock while it reads a Python file, so its 128 reads went one after another, at 22 ms each. Offsets do not repeat exactly between row
groups, so a stride detector would need slack on each side of each chunk. The footer has the exact ranges. The router parses it only while reads are cold,
and has its own parser, because any user can write a footer and the parser runs in workers: it has to bound its depth and its allocations.

Selections are kept by schema, so they carry over between partitions. Each column has a credit, which holds the waste for pruned row groups to a
quarter of the reads. Readers that take one row group per file get no prefetch of other groups.

## Not solved: the mount

The kernel reads up to 8 MiB ahead of DuckDB's reads and around polars' page faults, and FUSE has no read-ahead setting per file. With
`--direct-read-size 1MiB`, DuckDB fetched 98 and 109 MB, but its repeated query took 0.35 s instead of 0.16, and a mapping gains nothing. So that is not the default.

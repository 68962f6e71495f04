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

## The mount

The kernel reads up to 8 MiB ahead of DuckDB's reads and around polars' page faults, and FUSE has no read-ahead setting per file. Direct reads for every large file fixed DuckDB's bytes,
but hurt small reads and ranks. So only a columnar file of over one block is opened for direct reads, and the mount watches how it is read. A reader of most of a file, in small calls or through a
mapping gives the next 64 opens in that directory the page cache.

The tables have half the files of those above. The three columns are 37 and 48 MB. Three alternating runs on three shared cores, through one worker:

| DuckDB | Before | Now |
|---|---|---|
| Small: MB from the store | 198, 198, 182 | 47, 47, 48 |
| Large | 264, 251, 262 | 51, 52, 51 |
| Cold, seconds: small; large | 1.04 to 1.21; 0.67 to 0.89 | 0.71 to 0.83; 0.68 to 0.75 |
| **Repeated, seconds** | 0.09 to 0.16; 0.07 to 0.09 | **0.14 to 0.21; 0.11 to 0.14** |

A repeated query read from the workers instead of the page cache, as it does over S3, until the mount [kept its ranges](#repeated-and-cold-duckdb-queries). Switching a file to the page cache after several queries would make that one query cold again, so it is not done.

**A wrong guess.** I expected direct reads not to matter to a mapping. The kernel drops a file's pages at each `mmap` of a direct open, and a repeated polars query took 0.55 s instead of 0.13. That is why a page fault counts.

**Not solved: polars** still fetches 5 times the bytes, since the kernel reads around each fault by the mount's one setting.

## Repeated and cold DuckDB queries

The same tables, through three workers. They, the emulator, the mount and DuckDB 1.5 with four threads shared four cores of a busy machine. The builds alternated, each
query's sums equalled those of the local files, and a repeated figure is the median of 20 queries. "Page cache" is 28dbbd8 without direct column reads.

| Small table; large table | Page cache | 28dbbd8 | With the range cache (two runs) | And the earlier prefetch |
|---|---|---|---|---|
| Repeated, ms | 40, 38, 43; 33, 31, 31 | 90, 85, 93; 75, 72, 74 | 53, 52; 42, 41 | 51, 50, 51; 43, 40, 42 |
| Its CPU time in the mount and the workers, ms | 29; 8 | 171; 131 | 56; 35 | 55; 35 |
| Cold, seconds | 1.55, 1.63, 1.57; 0.58, 0.55, 0.70 | 1.67, 1.65, 1.66; **1.35, 1.41, 1.24** | 1.66, 1.80; 1.23, 1.27 | 1.20, 1.04, 1.18; 0.60, 0.41, 0.42 |
| MB from the store | 191; 251 | 48; 52 | 48; 52 | 47; 51 |
| The mount's resident memory after both, MiB | 64 to 67 | 50 to 54 | 131 to 133 | 130 to 132 |

DuckDB reads each data page in two calls: 256 bytes for its header, and then the page. Both regressions come from that.

**Repeated.** Each call was a FUSE request and a call to a worker. The mount now keeps the exact ranges of direct column reads, by version (`rangecache.go`).
The FUSE requests remain, so a repeated query still takes 1.2 to 1.4 times as long as from the page cache. The bytes beyond 128 MiB come from the workers as before.

| Option | Verdict |
|---|---|
| The page cache once a version has been reread | Rejected on paper: the kernel's read-ahead then brings five times the bytes into the workers. |
| The page cache, with an error for each READ outside the known ranges | Rejected on paper: a READ cannot succeed in part, so the kernel would ask again for each 4 KiB. |
| Evict the least recently used range | Rejected on paper: a query of over 128 MiB would copy everything and never hit. |
| **Refuse ranges while full, and remove those that are unused for one to two minutes** | Chosen |

**Cold.** The prefetch started once half of a chunk had been read. A reader of whole chunks gets there with one request, but DuckDB took up to 15 in turn for each row group.
Now the first read in a chunk of a selected column starts it. On two large files, three runs each, pyarrow fetched 25 MB with either build, on the mount and through a gateway.
A DuckDB query with `LIMIT` fetched 13 MB with either, in 0.17 to 0.22 s instead of 0.34 to 0.37.

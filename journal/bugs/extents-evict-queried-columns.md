# Extents evict the columns that queries read, in a table larger than the cache

**Found by** the tester of [extents](../query-streams.md). **Open.** It is new with them.

**How it showed.** One worker of 512 MiB served skewed queries of the same 3 of 16 columns of an unchanged table of 768 MiB. Those columns have 144 MiB, and a round reads 300 MiB.

| MiB from the store | Round 1 | 2 | 3 | Each of 7 to 16 |
|---|---|---|---|---|
| Pages only, at d893da3a | 113 | 12 | 6 | 0 |
| Extents, two runs | 618, 609 | 431, 438 | 359, 343 | 264 to 507 |
| Extents, with 256 MiB and a disk tier of 400 MiB | 557 | 263 | 255 | 146 to 278 |
| Extents, with a quota of 200 MiB | 647 | 44 | 20 | 10 to 277 |
| Extents, a table of 128 MiB | 128 | 0 | 0 | 0 |

So the store can send more than it would without a cache. A similar stream over S3 took 1,065 GETs and 3.4 GB in 15 s where pages took none, and its mean rose from 16 to 71 ms. No answer was wrong.

**Cause.** In `datapath/extent.go`, each repeated read earns a credit, also if it misses. So a stream never runs out, each miss fetches 4 MiB, and the unread bytes evict columns.
The pause of read-ahead does not end that: it needs a miss of a block that was never read, and these columns lie in most blocks. With columns in a quarter of the blocks, the fetches subsided after five rounds.

**Test.** `TestKnownIssueExtentsEvictQueriedColumns`.

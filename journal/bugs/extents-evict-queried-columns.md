# Extents evict the columns that queries read, in a table larger than the cache

**Found by** the tester of [extents](../query-streams.md). It was new with them.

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

**Tried: extents only while each tier, and the quota, is nearly empty.** The commit "Fetch extents only into the first third of the cache" holds it.
The fixed stream is the one over S3 above, whose columns fill about half of the tier. The ingest is the small stream of [the design](../query-streams.md). Three figures are three seeds, or three runs of the first workload.

| Extents until the cache is | First workload: MiB in round 1 | Fixed stream: GETs | Ingest: GETs |
|---|---|---|---|
| Never, at d893da3a | 113, 113, 113 | 0, 0, 60 | 1,359, 1,527, 1,586 |
| Half full | 224 | **85**, 0, 65 | 81, 69, 70 |
| A third full | 190, 192, 188 | 0, 0, 60 | 963, 853, 185 |
| A quarter full | Not run | 0, 0, 60 | 1,207 |
| **Never, with the fix** | 113, 113, 113 | 0, 0, 60 | 1,400, 1,638, 1,552 |

From round 2 on, each equaled d893da3a. But a limit only moves the bug. With half as many files again, a third took 614 GETs where d893da3a took none, and still 185 after a minute:
the columns lie in most blocks of an extent, so their hits keep the unread bytes cached. And a cache in long use is full, so it would gain nothing.

**Fix.** Extents are removed. The concurrent writes of pages, from the same commit, stay.

**Cost.** Queries beside an ingest again take about seven times the store reads of 0.1.0. A second attempt could store an extent as pages, so that the unread ones are evicted first. That was not built.

**A lead, not traced.** In two of the three ingest runs with the fix, the client gave up on one file after five restarts, and in none of nine with d893da3a.
Its last three GETs of the footer, which have no `If-Match`, each got 412 within 7 ms. [0.1.0 and the extents](../query-streams.md) had failed reads too. No byte was wrong.

**Test.** `TestQueriedColumnsOfALargeTableStayCached`. With extents, its last round fetched 240 MiB for columns of 8 MiB.

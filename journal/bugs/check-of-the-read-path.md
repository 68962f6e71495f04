# Check of the read path

A second reader reviewed the disk tier, the fetches and the zone copies, and used them on running clusters. No wrong byte was found. Six bugs were fixed.
Each test below was seen to fail without its fix, except those of the third row, whose interface is new.

## Finds

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On a read-only disk, the first `evict` failed and the second succeeded, with all bytes still there | The failed erasure dropped the segment from the index, and deletions ignore errors | `evict` deletes every segment file that no tier has, or fails | `TestEvictFailsUntilAFileCanBeDeleted` |
| `evict` succeeded and erased nothing on a disk that was mounted after the start, or in an evicted segment with a reader | It walked only the index | The same | `TestEvictErasesDiskThatWasUnusableAtTheStart`, `TestEvictErasesEvictedSegmentThatAReaderReferences` |
| The same for a directory that hung at the start, the old tier in `--data-dir`, and `--disk-limit 0` | The cache did not know of them | `Config.UnusedDirectories` | `TestEvictErasesUnusedDirectory`, `TestDataDirectoryIsUnusedUnlessItIsACacheDirectory` |
| `evict`, or any refused pin, removed all pinned pages of existing Parquet files | The search for deleted objects multiplied a page's index by the block size | The page's own offset. A page whose block is pinned still goes, since no new version replaces it | `TestPinKeepsPagesUntilTheirBlockIsPinned` |
| `preload` of 176 MiB into a full tier of 256 MiB failed for 4 to 36 of 1,800 objects | Probably the eviction of whole segments, which hold blocks that the load has passed among old ones | Up to three reloads of the lost runs, if they are at most an eighth | `TestPreloadThatFitsCompletesInAFullTier` |
| An S3 client with a grant on `shard-1` made the endpoint fetch `shard-20` | The endpoint prefetched with its own grants. No byte reached the client | The prefetch checks the client's key | `TestOnlyFilesThatTheKeyMayReadArePrefetched` |

For the preload, I first counted `Retain` as a hit, so that its block would survive its segment. That gained nothing: 5 to 40 objects were lost. A second whole pass was
rejected without a run, because for a selection just above the capacity it evicts each run before it reaches it.

`verify --zone` now makes half of its small objects larger than 64 KiB. Without a zone, its workload is unchanged.

## Runs

24 files of 40 KB to 18 MB, two thirds of them Parquet or ORC, were overwritten and deleted about ten times a second, directly and through the cache. Each word held its version
and offset. Go, S3 and gateway readers compared every byte with the ETag's version and with the last acknowledged write. Python checked that each read and open file had one version.

| Faults | Result |
|---|---|
| A full ext4, ramfs (no direct I/O), `fsfreeze`, an unusable and a deleted directory, corrupt and truncated files, `kill -9` during fills and beside `evict`; 128 MiB workers | 14 GiB, nothing wrong |
| Six workers in three zones; a worker and a zone killed, a zone paused for 18 s | 2.7 GiB and 76,908 requests of `verify`, nothing wrong. `evict` left no key on any disk |
| One zone cut off for 25 s, and one way for 4 and 15 s (nftables) | 3 GiB and 73,239 requests, nothing wrong. Requests waited for up to the partition's length |
| 300 readers of one worker with 128 MiB | At most 118 MiB of anonymous and shared memory |
| A data directory of e32fee3 with a pin | 160 files equal, no store bytes; the pin outlasted a larger preload, a crash and a second disk |
| Pages after a crash, a join and a drain | No store bytes |

The first two runs were repeated after the fixes: 14 GiB, and 4.7 GiB with 92,423 requests, with nothing wrong.
Reads that hang were tested only with the author's fake file. The footer parser was reviewed and no flaw was found; a fuzz run got no CPU time and shows nothing.

## The cost of wrong predictions

One worker, its S3 endpoint, one reader, one run. Each cell is MiB from the store, and requests.

| Reads | 8dba8e2 | Now |
|---|---|---|
| 200 of 4 KiB at random; 100 of 300 KB | 311, 176; 155, 101 | The same |
| The first 64 KiB of 40 files, also after whole files | 40, 40 | The same |
| The first 2 MiB of 30 files of 64 MiB | 240, 60 | 464, 138 |
| Two of every ten numbered files of 16 MiB | 320, 40 | 352, 146 |
| A random 30% of them, in order | 480, 60 | 592, 226 |

Most of the added requests are those of split runs. The times were equal within the noise, or shorter.

## The delegated GET

It keeps R2 and R4. The owner registers before it calls, dates the request at the start of the call, and starts the round after the reply, so the store's read lies inside that
interval, as for a slow local GET. An earlier start can only add conflicts and shorten lifetimes. A reply after the timeout is dropped, and the zone owner then holds only blocks
under their own ETag. Only peers may make the call. This is a review and the runs above; the simulator does not cover it.

## Changed fault tests

Confirmed: `test_failed_read_consumes_nothing`, `test_text_read_does_not_continue_after_a_failure` and `test_decompressing_read_does_not_skip_bytes_after_a_failure`, with files of
80 MiB instead of 40. The size only keeps the file's end beyond the prefetch, and each test still requires the `PermissionError`, so none can pass without its fault. With a reader
that keeps its position after a failure and needs no seek, all ten cases fail.

## Left

- `evict` does not reach a worker that is outside the ring, which returns with its blocks.
- `status` counts a file of which only pages are cached as no object, and counts a page beside its block twice.

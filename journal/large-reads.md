# Block size, read-ahead and sending large blocks

All figures are from a shared 32-core VM whose load average was between 40 and 175, so CPU time and counts are more
reliable than elapsed time. Lists are the runs in order.

## Block size

The unit of caching sets the cost of a small cold range, and the unit of a GET sets the store requests of a large file.
They need not be equal: a run of consecutive blocks is placed on one holder, which fetches it with one request. Four
builds, alternated three times on 3 workers, differed only in `BlockSize` and `BlocksPerRun` (and, for 4 MiB, the
limits that follow from them).

| Block, run | GETs for a cold 1 GiB | Worker CPU ms for a cached 1 GiB | Cold 8 KiB range: median ms | KiB fetched for it |
|---|---|---|---|---|
| 256 KiB, 8 MiB | 128 | 756, 946, 860 | 30, 44, 38 | 297 |
| **1 MiB, 8 MiB** | 128 | 646, 646, 663 | 42, 54, 46 | 1,057 |
| 1 MiB, no runs | 1,024 | 830, 800, 856 | 43, 40, 49 | 1,057 |
| 4 MiB, 8 MiB | 128 | 513, 540, 590 | 82, 84, 106 | 4,096 |

1 MiB stays. A smaller block saves 10 ms once for each block and costs a third more CPU on every later read; a larger one
saves 17% of the CPU and doubles the latency of a cold footer.

## Fresh pages

The first cold 10 GiB read took 8 ms of worker CPU for each MiB, and 29% of the profile was one `memmove`: page faults.
CPU µs to write and checksum 1 MiB of the memory file:

| Method | µs |
|---|---|
| Discard, then copy through the mapping | 1,689, 1,967, 1,642 |
| The same with `MADV_POPULATE_WRITE` | 1,732, 1,788, 1,547 |
| Discard, then `pwrite` | 1,464, 1,670, 1,078 |
| Overwrite the old pages | 172, 192, 137 |

I had guessed that the faults were the cost and that populating would remove it. It is the allocation. So up to 16 evicted
slots keep their pages for the next block. With larger disk segments, the cold read fell to 4 ms for each MiB.

## sendfile

Cached 1 MiB ranges for each server CPU-second (`ringcache bench compare read-range --server-cores 2`), the two builds
and nginx alternated:

| Congestion control | nginx | Copy: native | Copy: S3 | sendfile: native | sendfile: S3 |
|---|---|---|---|---|---|
| Reno | 3,943, 3,827, 4,126 | 2,243, 2,023, 2,064 | 1,980, 2,082, 2,731 | 2,992, 3,340, 2,628 | 2,891, 3,542, 3,072 |
| BBR | 1,119, 1,141, 1,114 | 1,665, 1,737, 1,935 | 1,717, 1,672, 1,635 | 1,256, 1,206, 1,418 | 1,090, 1,104, 1,914 |

I expected sendfile to win under both. Under BBR it loses a third, and I did not profile why. So each large write asks its
socket: BBR copies, and anything else uses sendfile. CUBIC was not measured. Under Reno the result is about 0.75 of nginx,
not the 1.0 aimed for. In a profile, 71% is inside sendfile, a third of that looking up 4 KiB pages of the memory file,
and most of the rest is the Go scheduler and the S3 handler.

A socket keeps referencing the pages after sendfile returns, so a slot that was sent that way is discarded, never
overwritten. `TestBytesInASocketOutliveTheReuseOfTheirSlot` receives another block's bytes when that rule is removed.
Discarding forfeits the saving of the previous section, so a block is copied for its first 4 MiB of reads. Huge pages are
off for the mapping, because the kernel zeroes in place a part of a referenced huge page that it cannot split.

## Too many cold readers

500 clients each opened a cold 1 GiB file on a worker with 512 MiB, and requests timed out.

1. Prefetches were unbounded and shared the fetch memory equally with reads, and their blocks evicted each other unread.
   Prefetches now have a fixed number of slots, and a block that is needed after it was evicted unread shortens fetches
   for 5 s. The test then took 22 to 28 s, and still failed at times.
2. All 500 responses of 8 MiB were open at once and took turns at the fetch memory, so all ended late, with their bytes in
   socket buffers that no budget covers. Responses of several blocks now need a slot too: 10 and 12 s. The price is
   that a cold read that finds no slot abandons its response after one block. With 320 readers of cold 8 MiB files, the
   store sent 28% more bytes than were read, against 6% before.

With 32 and then 320 readers of 8 MiB files, resident memory peaked at 476 and 484 MiB under a limit of 512 MiB. It was 521
MiB until the executable's own pages were taken out of the heap's share.

## A file larger than the cache, read again

`ringcache cat` of a cold 10 GiB file on 3 workers with 1.5 GiB of disk each took 6.7 s (18 store streams' worth) and
1,280 GETs. The second and third reads took 25 and 28 s and 2,200 GETs. Their blocks had a history, so they went to the
window, which was smaller than the read-ahead, and the pause above then applied most of the time. Now such a loss first
grows the window, up to a quarter of the tier. On busier cores, the first read then took 21 s and 1,280 GETs, and the
next three 16 to 18 s and 980 to 1,026 GETs.

## A file that changes faster than a store request

An observation's attributes answer only requests that arrived before it started. After a sync, the first of N restarted
readers starts the observation and the rest join it microseconds later, so on paper each round lets one reader finish.
Restarted readers therefore share the path's recent responses and compare them with their original arrival time.

## Disk tier

`BenchmarkColdDiskRead` (32 readers, empty page cache, checksums verified) against `fio --rw=randread --ioengine=psync
--numjobs=32` on the same disk, alternated, in MB/s:

| Block | Disk tier | fio, direct | fio, buffered |
|---|---|---|---|
| 1 MiB | 1,353, 1,495, 2,563 | 991, 1,062, 1,076 | 914, 1,128, 1,953 |
| 4 KiB | 339, 283, 279 | 244, 231, 216 | 265, 261, 255 |

It can exceed fio because it reads every block, so the kernel's read-ahead is never wasted. A tier much larger than the
page cache was not measured.

## Preload

On 3 workers and the emulator's default limits, 50,000 files of 4 KiB take 13.8 to 14.2 s, which is the store's 3,500
requests a second, and 0.75 s when they are already cached. Two files of 1 GiB take 1.5 to 1.7 s. With those 50,000 files
cached, `status` of the prefix takes 0.1 s and `evict` 0.2 s.

## The scheduler's share of a large write

Each large write asked its socket for the congestion control, and that call and `sendfile` were ordinary system calls, which
wake the runtime's monitor thread. The answer is now kept, and `sendfile` is raw unless small calls compete with it
([hit-path.md](hit-path.md)). Reads per server CPU-second at `53608d7`, alternating, on shared cores:

| Load | Native | S3 | Best peer |
|---|---|---|---|
| 1 MiB range, BBR | 1,617, 2,227, 1,478 | 1,525, 2,198, 1,756 | Varnish 1,427, 1,339, 1,607 |
| 8 MiB file, BBR | 231, 203, 213 | 200, 201, 215 | Varnish 230, 215, 201 |
| 1 MiB range, Reno | 2,273, 2,357, 2,392 | 2,628, 2,629, 2,654 | nginx 2,989, 2,983, 2,977 |
| 8 MiB file, Reno | 431, 431, 450 | 360, 378, 385 | nginx 414, 436, 430 |

Under Reno, 89% of an S3 worker's time is now in `sendfile`, 29% in its lookup of 4 KiB pages, and 1% in the scheduler.

The disk tier's code did not change. At 1 MiB it read 1,288, 1,320 and 1,255 MB/s, against 889, 1,344 and 1,225 for buffered
`fio` and 870, 849 and 826 for direct. So the earlier 72% and this 105% differ mostly by `fio`'s rate. A reader's CPU time is
86% `pread` and 11% checksums.

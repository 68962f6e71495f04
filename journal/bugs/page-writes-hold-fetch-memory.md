# A slow disk stops all fetches of a worker that serves column queries

**Found by** a reviewer, as one collapse in seven runs of [a stream of queries](../query-streams.md): queries of 18 s and cut responses at a light load.

**How it showed again.** `strace -f --seccomp-bpf -e trace=pwrite64 -e inject=pwrite64:delay_enter=100000` delayed each disk write of three workers of 512 MiB by 100 ms.
The stream had 536 queries of 240 files in 25 s, from cold. One run each:

| | Median, ms | Slowest, s | Cut responses | Failed reads of a file |
|---|---|---|---|---|
| 0.1.0 | 14 | 5.2 | 0 | 0 |
| d893da3a | **18,882** | 47 | 40 | 527 |
| Concurrent writes, with the second design of the extents | 19 | 2.2 | 0 | 0 |

**Cause.** A page of 32 KiB is a record of its own, and too small for the [write queue](../write-behind.md). A fetch wrote its pages in turn, and held
its part of the fetch memory until the last one. Each write can wait 1 s for one of the disk's eight slots, so a column of nine pages held its memory for
nine times as long as a block does. Once that memory was taken, every miss waited. The ingest then replaced files before their reads had ended, which cut responses and caused more misses.

**Fix.** The pages of a fetch are written concurrently. So it waits for the disk once, and a write that gets no slot is dropped, as a block's is.

**Test.** `TestHungDiskWriteDoesNotDelayTheOtherPagesOfAFetch`.

**Not explained.** The first run also had ten times the CPU time, which this one did not measure, because it counted `strace`. A contended host would slow the disk and inflate
CPU times together, but that was not shown. Pages are still read from the disk in turn.

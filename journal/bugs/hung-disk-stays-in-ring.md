# A worker with a hung disk stayed in the ring, and its cold reads hung

**Found by** the tester of the data path.

**How it showed.** With one worker's file system frozen for 75 s, `/readyz` stayed 200, eight reads hung for 60 s and failed, and
every other cold read there took a second per MiB.

**Cause.** Membership saw only disk reads that had ended. A fetch wrote each block to disk before it received the next, with no
timeout, and each further write waited a second for a slot.

**Fix.** The delay that membership reads is at least the age of any read or write that has run for a second. A fetch waits at most
2 s for a write, and nothing waits for a slot once all of them hang, so a worker that cannot leave serves without its disk tier.
Shorter writes do not count, because the kernel slows those of any busy disk.

**Tests.** `TestHungWritesCountAsDelayAndBlockNoPut` and `TestHungDiskWriteDoesNotBlockTheRestOfAFetch` failed without the fix. In
the tester's case the worker now leaves the ring, and 0 of 1,344 reads fail.

**Cost.** A goroutine for each fetched block, and a mutex for each disk operation.

**Reads that had started.** Up to 64 requests still waited in reads of a hung disk until it answered. Each read now runs on its own goroutine, and
ends as a miss after 2 s. While one is that old, further reads are misses at once. `TestHungDiskReadEndsAsAMiss` replaces the test that was expected
to fail. In two alternating runs, `BenchmarkColdDiskRead` read 356 and 335 MB/s in blocks of 4 KiB, against 377 and 402 before. Blocks of 1 MiB were unchanged.

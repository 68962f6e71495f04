# Check of the queued disk writes, the loans and the huge-page arena

A second reader reviewed [the queue and the loans](../write-behind.md), [the arena](../huge-page-arena.md) and the corked TLS writes, and used them on running clusters. No wrong byte was found.

## Finds

The first five were found by reading, and each has a test in `writeorder_test.go` that failed without its fix.

| Symptom | Cause | Fix |
|---|---|---|
| `preload` and `pin` succeeded while the disk had only the earlier version | `CheckResident` found the old index entry, and then read the new header from the queue | Only readers of bytes look in the queue |
| A response could not contradict the attributes on disk, which outlast a dropped write | The same | The same |
| A block could reach the disk after `evict` | Two fetches of one key both cancelled before either queued. The first write was then missing from the map that `evict` searches | Queuing cancels under the same lock |
| A preloaded or pinned record was replaced by an earlier version | A started write could end later. The flight used to order the two | A write outside the queue waits up to 1 s for the started writes of its key |
| `status` and a drain missed blocks, if the queue took over 1 s | They reached the disk behind its walk, and the walk of the memory skipped them as reported | The walk lists the queue first |
| 2,000 stalled uploads of 1.06 MB, and 24 large reads, took a worker of 600 MiB to 632 | The budget counted a body's size, but a loan takes whole blocks. The heap was also given memory that was on loan | Both count the loans' real size. The peak was then 580 MiB on a new worker, and 464 before there were loans. One run each, and the first worker had served an earlier load |

## Runs

| Faults | Result |
|---|---|
| `verify` with TLS and three workers of 600 MiB, three SIGTERMs and two SIGKILLs, beside reads of 40 MiB files | 46,595 requests without a violation; 228 files with the right checksum, none of which failed; at most 569 MiB resident |
| The audit's general scenario | No violation |
| `evict` right after 320 MiB of cold reads, five times | No key on any disk |
| A full ext4, and `fsfreeze` after large reads, under Reno (so with `splice`), with and without huge pages | Right bytes, at most 560 of 600 MiB. An `evict` waited for the thaw, and left no key |
| SIGTERM right after 240 MiB of cold reads | All of it was on disk after the restart. On a frozen disk the worker drains, but had not exited after 12 s |
| Uploads that lack their last bytes, some of them abandoned | 404 until the acknowledgment, and then the right bytes |

Repeating tests rarely finds one that assumes a finished disk write. So each writer of the queue was made to start 700 ms late. The long tests of `blockcache`, `datapath`, `writecache`, `preload`
and `rebalance`, and the end-to-end tests of zones, written bytes, attributes and moving blocks, still passed.

## Changed tests

| Test | Verdict |
|---|---|
| `TestHungDiskWriteDoesNotBlockTheRestOfAFetch` | Confirmed. Its pinned case is the former test, and fails if `runDiskWrite` has no timeout |
| `TestZoneLocalReads` | The cause is confirmed: with the router's footer load held until the second read, the former test fails with exactly 65,536 store bytes. But a router that has read a footer predicts differently, so the workload had changed. Another router now reads it, and the test passes with that delay |
| `TestLowerLimitReturnsPagesToTheKernel` | Rejected, and 16 MiB is back. The upper bound holds in every case, and the former lower bound without huge pages. With them the reserve for open segments takes half of 16 MiB, so that new case subtracts it from its lower bound |

## Warm `unet3d`

The native stall of 1.2 to 1.3 times e32fee3's did not reproduce on four busy cores at half scale. The workers wrote nothing to disk in any warm phase, so here the queue had ended before it.
The whole stall was the wait for the first file. The idle machine was not measured again.

| Stall in seconds, alternating | Cold | Warm |
|---|---|---|
| e32fee3 | 1.32, 1.19, 1.23, 1.36, 1.37, 1.44 | 0.31, 0.36, 0.26, 0.32, 0.35, 0.35 |
| This build | 1.58, 0.88, 1.89, 0.88, 0.79, 0.77 | 0.32, 0.32, 0.27, 0.31, 0.29, 0.28 |
| This build without the queue | 1.02, 1.24, 0.98, 0.90, 0.95, 0.84 | 0.27, 0.27, 0.26, 0.28, 0.30, 0.34 |

The two slow cold runs took twice the workers' CPU time. That fits the first touch of huge pages in a virtual machine, but was not profiled.

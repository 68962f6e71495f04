# Reads of large files waited for a hung disk

**Found by** the tester of the recorded histories.

**How it showed.** With a worker's disk tier frozen for 30 s, 8 to 10 reads of 16 MiB files waited for the thaw, and not for 2 s.

**Cause.** The disk tier holds its mutex while it creates, copies and deletes segments. The miss of a block that was fetched ahead and never read
took that mutex to grow the read-ahead window, after its fetch had claimed the blocks of its run.

**Fix.** The window's three counters are atomic, and `GrowWindow` takes no lock. Two more waits had the same cause:

- `SetMemoryLimit` trimmed the disk tier's index first, so the memory tier and the heap limit stopped adapting. It now waits at most 1 s for that trim, once.
- The last reader of an evicted segment deleted its files. That now happens in the background.

`status PREFIX/`, `evict`, `pin`, `preload` ([for up to 30 s](hung-disk-blocks-commands.md)) and the move of blocks still wait for the disk, which they read or write. No read or write of an object waits for them.

**Rejected.** `TryLock` in `GrowWindow` would lose its calls on a healthy disk that is busy, which is when they matter.

**Tests.** `TestGrowWindowDoesNotWaitForFrozenDisk`, `TestSetMemoryLimitDoesNotWaitForFrozenDisk` and
`TestLastReaderOfEvictedSegmentDoesNotWaitForFrozenDisk` failed without the fix.

**Cost.** A goroutine for each trim of the index, and for each segment that a reader frees.

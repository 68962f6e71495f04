# Taking the disk out of fills and saves

## Problem

A fetch wrote each block to disk before it received the next one. A part of an upload was copied to a file, read back after the completion, verified, and
written again as blocks. Filling the page cache for those files was a third of the workers' CPU time in a save.

## Fills

| Option | Why not |
|---|---|
| Keep each flight until its write has ended, without waiting for it | Flights limit splitting and prefetches, and writers that wait 1 s for a slot are dropped |
| Skip the write whenever the disk is behind | One epoch would no longer cache a dataset, and which part it cached would depend on timing |
| Reserve each block's range on disk, and write several with one call | Not built. It would save about half of the write's CPU time, and needs a batch in `tier.put` |
| **A queue of references to the received buffers** | Chosen |

A block that the memory tier keeps costs nothing while it waits, so such blocks may fill half of that tier. A rejected block takes its memory from data in use, so it enters only
below a thirty-second. Beyond that the fetch writes its own block, as before. So **a fill longer than half of the memory tier still runs at the disk's rate.**
Pins and preloads are never queued. These rules keep the queue from being seen:

- A read finds a queued block, so an eviction from memory causes no second fetch.
- Another record for the key cancels the write. `evict` cancels the waiting ones, and waits for the started ones, which it could overtake before.
- A contradicting response finds attributes only in a tier. So a queued block keeps them only if the memory tier still has them when its write starts.
- A walk waits for the queue for 1 s, and an orderly exit for 2 s. A crash loses the queue, which costs misses. A disk that hangs gets no new entries, and loses the old ones after 20 s.

By itself, on four busy cores at half scale, cold `unet3d` stalled 0.65 and 0.68 s, against 0.99 and 0.77 s with only [the arena](huge-page-arena.md), and 1.08 to 1.41 s with neither.

## Saves

A body is received into a **loan**: extents that the memory tier does not need, by the rule for written blocks. The same memory is the spool and the staged part. Its blocks reuse its pages,
so each byte is copied once more, and reaches the disk once. A loan moves to a file after 15 s, or when the tier shrinks. Without free memory, the old path remains.
Loans take at most three quarters of the tier, or an eighth without a disk tier, where the pins need the room. Uploads in progress cannot return theirs, and borrow at most a quarter of `--memory-limit`.

**The save gained little.** On busy cores its disk writes fell from 0.9 GB to 0.2, and its kernel time from 2.4 s to 1.6 and 2.0, but its whole CPU time (3.2 s against 2.8 and 3.4) and its duration did not change.
On an idle machine the native reload then took 0.4 s, against 0.7 to 0.9 s in the previous comparison.

Each 64 KiB also took three writes to the store's socket, one of them for the chunk's framing alone. It now takes one.

**The copy into blocks was kept.** It costs about 40 ms per GB, and avoiding it would need parts that are aligned to blocks and room for headers whose ETag is unknown.
What remains is the proxy's own work: on busy cores, 850 ms per GB to receive and 550 to send, most of it the loopback's acknowledgments and wake-ups.

## A second reading of staged bytes and of the delegated GET

I looked for a mixed version, or an unacknowledged write that could be served, and found neither.

- A loan, like a spool, has no key. Its bytes reach the cache only through a layout, after the acknowledgment.
- The package comment said that a layout's ETag is never from a HEAD. The accepted repetition of an immutable write does take it from one. That is safe, because it must equal the digest of the body or of the list of parts. The comment now says so.
- The delegated GET returns bytes only if they are the whole object, from one response, and a resumed body has `If-Match`. A late block of an older version can replace a newer one, which costs a miss. The simulator still does not cover it.

## Changed tests

- `TestHungDiskWriteDoesNotBlockTheRestOfAFetch` proved the hang by a disk delay of at least 1 s at the end of the read, which held only because the read waited 2 s. It now waits for that delay after the read,
  with the same timeout, and has a pinned case for the write that a fetch still makes itself. That case fails if the wait is not bounded.
- The column ranges of `TestZoneLocalReads` failed once with 64 KiB of store bytes, the size of the footer that the router loads in the background. The test now reads the footer first. 25 runs had not reproduced it, so that cause is inferred.

# Several disks, and erasure

## Several disks

One tier over several directories would share `tier.mu`, which is held during file operations, so one hung disk would stop all. Each disk is therefore a whole tier.

- **Lookups try every index.** Placement by hash alone would lose blocks when a disk is added, and could not move a failed disk's writes elsewhere.
- **Writes go by rendezvous hash,** because each policy must see the same block again. A disk with an operation older than 1 s is skipped, and a failed write tries the next.
- **`--disk-limit` is per disk.** As a total, adding a disk would shrink the others and evict their blocks.
- **A worker is as slow as its fastest disk** for the ring. Walks leave out a disk after 20 s. Only `evict` then fails, because it could not erase.

Check on a running worker with one of two disks under `fsfreeze`: one cold pass took 2.2 s instead of 0.3, and later passes and `preload` ran at full speed. The first `status`
took 19 s, `evict` named the directory, and after the thaw it left no file with the evicted keys. That froze writes only. Hung reads are tested with a fake file.

## Erasure

`evict` only appended a removal row, so bytes and keys stayed until the segment went. Punching each removed record would have missed four cases:

| Case | Rule |
|---|---|
| Replaced versions, and blocks that an earlier release evicted | Any row of a matching key selects its segment. There, all but the live records is punched. |
| Bytes without a row, after a crash or a failed write | Such segments, and all that were loaded, are swept by the next `evict`. |
| The keys in the index file | It is rewritten with the live rows. A segment whose index is unreadable is dropped whole. |
| A record that an eviction copies to another segment during the walk | Copies skip the keys of a removal in progress. |

The segment is closed and its writers are awaited first, or a record without an entry yet would be punched. Nothing is synced, so a power loss within the file system's
commit interval can undo an erasure. A delete alone erases nothing, since workers do not learn of direct deletes. The memory tier's bytes stay until their slot is reused.

## A pinned block whose write failed

It is pinned in the memory tier, up to half of that, and written again with a backoff. Beyond that half, it is still fetched again by its next reader.

## An overwrite on a full disk

It did not fail on a completely full disk, where the first chunk fails and the worker sends a HEAD first. It failed with some space left: the worker guessed that the key was absent,
the spool filled the disk, and the body could not be resent. A HEAD before every upload that is spooled on disk fixed it, but cost new keys a request, which
`TestLargeWritesSkipTheHeadAfterNewKeys` forbids. The worker now sends it if less than 1 GiB would remain.

## A tier that is not in use

With `--cache-dir`, the blocks of an earlier start stay in `--data-dir`. `evict` has to erase there too, and did so by deleting all of them, whatever its prefix. An operator who then named that directory
as a `--cache-dir` found it empty. It now reads each index there, and erases the matching records and all bytes without a row, with the code of a tier in use. Loading the directory as a tier would have been shorter,
but needs the memory of its whole index outside `--memory-limit`. Deleting it at the start would punish one start with a wrong flag.

# `evict` succeeded, and erased blocks then reached a disk

**Found by** the testers of the data path and of the operator's tools. A review added the draining worker and the missing sync.

**How it showed.** After `rm --permanent`, `trash purge` and `evict` during a join, the new worker had 379 to 884 of 6,000 deleted files. A GET in progress was enough
without a ring change. A worker that was stopped or drained meanwhile brought its blocks back, and a power loss could undo an erasure.

**Cause.** Each worker walked its cache once, by itself, and nothing kept later insertions out. Nothing recorded an erasure.

**Fix.** No block is stored whose transfer started before the end of an erasure of its path.

1. Each member refuses the selection, waits for the writes that it has admitted, erases, and syncs the files and their directory.
2. One member adds the erasure to `erasures.json` under the control prefix.
3. Every member of the current ring applies that log. A client with an older ring repeats this step. The member's refusal then [ends](unfinished-evict-stops-caching.md), for transfers that start later.

The check is in the one function through which both tiers are written. A separate first step, in which all refuse before any erases, was planned and is not needed: a worker's own
refusal covers whatever the others still send. A worker also applies the log at its start and every 10 s. A pull names the recipient's count of erasures, and a source with a lower one exports nothing.

| What the log has | Result |
|---|---|
| The paths | The erased names would remain in the store. |
| Only a count | A worker that missed one must drop its disk tier. Any write key's `evict` would then make a rolling restart cold, pins included. |
| **Each path's length and 32 bits of its hash** | Chosen. That identifies no name, and a collision only erases more. |

The log keeps 1,024 erasures and 16,384 paths. A worker that has missed an older one drops all its blocks. Each cache directory has its own count,
since disks are moved and added. The entry is written last, because a member that found an entry before its own first step would also erase the selection's pinned blocks.

**Tests.** `TestFetchInProgressStoresNoErasedBlock`, `TestStoppedWorkerErasesWhatItHasMissed`, `TestNoErasedBlockIsImported`, `TestEvictLeavesNoDirtyPage` and the two tests of
`refusal_test.go` each failed with their check removed. `TestEvictedBlocksDoNotReturnWithAStoppedWorker` was a known issue. Both testers' scripts hold, one in both modes.

**Cost.** By counting: `evict` takes three rounds instead of one, a PUT, and a GET per worker, and now fails while the store is down. Each worker sends one more conditional GET every 10 s.
Each insertion takes one more lock twice. The selection is not cached while the command runs.

**Not covered.** The memory tier keeps the bytes until it reuses them. By reading, a client that still reads a deleted version through an open file can have another zone copy
a block from a fetch that began before the erasure.

**A wrong test.** The test of the fetch first left its object in the store, and failed in 2 of 20 runs on busy cores: the held GET timed out, and its repetition after the `evict` was rightly cached.
It now deletes the object first.

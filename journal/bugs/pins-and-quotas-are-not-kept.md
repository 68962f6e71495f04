# Pins and quotas are not always kept (open)

**Found by** the tester of the operator's tools, by a tester's report and by the review of the recorded bugs. Each row was seen again on real processes. No fix was attempted.

| Bug | Measured | Cause | Test |
|---|---|---|---|
| Added disks evict pinned blocks within their quota. | 65 of 200 MiB stay pinned | Each disk gets an equal part of the quota at once, and no block moves. | `TestKnownIssueAddedDisksEvictPinnedBlocks` |
| Writes exceed a quota. | 40 MiB under 32 MiB | The memory tier has 1.25 times the quota, and keeps a written block that the disk has refused. | `TestKnownIssueWrittenBlocksExceedQuota` |
| A worker of 64 MiB pins fewer files than 0.1.0. | 59,783 of 70,000 | The index has what the heap leaves. The change was not traced. | `TestKnownIssueSmallWorkerPinsFewerFiles` |
| Nothing fetches pinned blocks that a crash has lost. | 26 of 64 files remain on two workers | A pin only protects. | `TestKnownIssuesOfCachedPrefixes/PinIsNotRefetchedAfterCrash` |
| The blocks of a deleted file stay pinned. | | A delete does not reach the block cache. | `TestKnownIssuesOfCachedPrefixes/DeletedFileStaysPinned` |

Two [recorded limits](../quotas-and-reserves.md) were not run again, and have no test: a reserve is unprotected until the walk at the start ends, and a quota can be exceeded while blocks move.

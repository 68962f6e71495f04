# A move of a directory over S3 deleted files that it had not copied

**Found by** the tester of histories under faults.

**How it showed.** A directory of 200 files was listed, and a pipeline added 20 directly. Within the staleness bound, s3fs's `mv` of a pattern, its `copy` and `rm`, or `aws s3 sync` and `aws s3 rm`
exited with 0, and the 20 files were in neither directory: 6 of 6 runs.

**Cause.** These clients list twice. A view answered the first listing, and expired or was synced before the second. The guard recorded the entries of a listing, but not what it omitted.

**Fix.** An endpoint keeps each page's range and a 32-bit hash of each entry. It refuses the delete of a version that one page of the client can have missed and another has shown, unless that was
written through the cache, or the endpoint or the owner knows that the client has read or copied it. A HEAD does not count, because clients send one before they delete.

| Option | Verdict |
|---|---|
| Take a listed file without a record of an earlier listing for omitted | Rejected on paper: evictions would refuse the `rm` of any large directory. With whole pages, an eviction only loses protection. |
| Refuse only clients that have copied something | Rejected: `aws s3 sync` copies nothing if the outdated listing matches its destination. |
| Protect empty files too | Rejected: jobs poll a listing for a flag file and then delete it, and the listing has shown all of it. |

**Tests.** Five cases of `TestDeletesAfterAnOutdatedListing` and `TestHealthyCluster/Outdated/*/MoveKeepsUnlistedFiles` failed without the fix. In the tester's script, all three clients now fail
with 412 and lose nothing. The audit accepts this refusal for listed keys.

**Cost.** A deliberate `rm` after an `ls` that missed the file is refused for up to 15 minutes. So is one of a file that was written up to 3 s after a listing, if that was direct or its owner has forgotten the write.
A delete after listings that differ takes one more HEAD. Recording a page of 1,000 files takes 115 µs and 4 KiB (`BenchmarkNoteListing`, three busy cores). A gateway takes 16 MiB more,
and a worker's endpoint has a quarter fewer records of reads and listed sizes.

**Open.** Only the endpoint that sent the page has its record (`TestKnownIssues` in `internal/s3/readguard`, and [why](read-guard-ambiguous-requests.md)).

**What the tester of this fix found.**

| Find | Outcome |
|---|---|
| After `aws s3 sync` into a new directory and a worker's restart, `rm` was refused for 12 of 30 files: the destination's listing preceded them by under 3 s, and the owner had forgotten the writes | Fixed: the endpoint records a client's own write. That case of the test failed before. |
| A consumer that lists with boto3 and reads with pyarrow cannot delete | Open (`TestKnownIssueDeleteAfterAnotherProgramsReadIsRefused`). Counting every program of the host would let any reader there unprotect a move. The loss was worse than the refusal, so the fix stays. |
| `rclone copy` and `delete` of 5,000 small directories evict the first page at a worker of 1 GiB, and lose the file | [Fixed](evicted-pages-lost-omissions.md) |

The record of a client's own write at first had only its time, so it also covered a direct write of the next 2 s, which the next tester had deleted unread. It now has the ETag. That case failed before, and the script holds.

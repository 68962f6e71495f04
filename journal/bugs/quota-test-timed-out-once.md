# The test of a pin under a quota timed out once (open)

**Found by** a run of CI with the race detector, on cores that were about twice oversubscribed.

**How it showed.** `TestQuotaReserveAndPinGrant` waited a minute for at most 32 MiB cached and at least 20 MiB pinned. It did not print the usage, and now does.

**What was tried.** About 30 runs with the race detector, some of them ten at once on four cores, and 36 with half of the memory all passed. Just after `pin`, most had 33 to 56 MiB cached,
nearly all of it pinned, and then 30 MiB.

**Suspected cause, not shown.** A pinned block that a disk refuses for its quota waits in memory for another attempt, which explains that excess. One that gets no pin there stays in memory without one,
as in `TestKnownIssueWrittenBlocksExceedQuota`.

# A read that starts after an overwrite gets 412

**Found by** the tester of the transfer and range fixes. It is new with the rule that a read after a HEAD keeps its version. No read overlapped a write, and 0.2.0 served all of them.

**How it showed.**

- One pyarrow process read 40 files with 2 threads. Another client overwrote them through the cache. A second later the process read them with 16 threads, and up to 5 reads got 412, in 11 of 12 rounds.
- s5cmd copied a file by name. After an overwrite and a restart of the gateway, its first copy by wildcard got 412. A pyarrow dataset at another endpoint did too.

**Cause.** The guard cannot see that a read in ranges has finished, so its record stays bound for 15 minutes.

- A HEAD on a new connection leaves that record to the older connections (`tryAdmit`, `splitAt`), and a growing pool sends the ranges on those.
- Only the endpoint knows of a listing, so the owner's record stays bound (`Owner.admit`).

**Fix of the listing.** The lookup of a range carries the version and the age of the client's latest listing, 16 more bytes if there is one.
The owner accepts only a listing of the current version that is later than its record. The cost in time was not measured.

**Failed attempts for the pool.** After a HEAD of the new version on a new connection, a range on an old one counted as the new read's if the old read had already received it, and the two records were merged.

- Accepting only the first range left 2 to 6 refusals in each round. A trace showed that pyarrow sends another HEAD between its footer and its data, and that the data range alone can use an old connection.
- Accepting the last offset too (2d50be3e) gave no refusal in 240 reads. pyarrow and polars beside overwrites had no mix in 3,643 reads, and 84 refusals.
  But [a second process then let an open read mix versions](second-process-ends-check-of-open-read.md), by either rule, so the merge was removed.

**Rejected.** Releasing the old connections at any HEAD would let one process's HEAD mix another's read. Counting the served bytes does not show that a read has finished, because a footer overlaps the data.

**Tests.** `TestNewReadAfterAnOverwriteIsAdmitted` failed without the fix. `TestUnfinishedReadIsNotTakenForANewOne` has the ranges that must still be refused.

**What remains.** A pool's range on an old connection gets 412. Its requests equal those of two processes, one of which is in the middle of its read.
`TestKnownIssueNewReadAfterAnOverwriteIsRefused` shows that, and is marked as expected to fail.

# A read that starts after an overwrite gets 412

**Found by** the tester of the transfer and range fixes. It is new with the rule that a read after a HEAD keeps its version. No read overlapped a write, and 0.2.0 served all of them.

**How it showed.**

- One pyarrow process read 40 files with 2 threads. Another client overwrote them through the cache. A second later the process read them with 16 threads, and up to 5 reads got 412, in 11 of 12 rounds.
- s5cmd copied a file by name. After an overwrite and a restart of the gateway, its first copy by wildcard got 412. A pyarrow dataset at another endpoint did too.

**Cause.** The guard cannot see that a read in ranges has finished, so its record stays bound for 15 minutes.

- A HEAD on a new connection leaves that record to the older connections (`tryAdmit`, `splitAt`), and a growing pool sends the ranges on those.
- Only the endpoint knows of a listing, so the owner's record stays bound (`Owner.admit`).

**State.** Open. `TestKnownIssueNewReadAfterAnOverwriteIsRefused` shows both, and is marked as expected to fail.

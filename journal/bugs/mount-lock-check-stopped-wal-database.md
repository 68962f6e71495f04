# The check of each lock stopped a SQLite database in WAL mode

**Found by** the tester who [checked the mount's lookups and locks](check-of-mount-lookups-and-locks.md). It was never released.

**How it showed.** After one `mode=ro` SELECT on a second mount, the only writer got "locking protocol". In a store outage, a SELECT on an open connection hung.

**Cause.** Since [an earlier fix](mount-lock-accepts-replaced-file.md), every `fcntl` lock compared its file with the stored version. The `-shm` file is shared memory, whose stored version means nothing:
any other mount's connection rewrites it, and SQLite locks it for each statement and repeats a failed lock.

**Fix.** A mapped file is exempt if it has unstored changes, or has had a page written back (`isSharedMemory`). The second case is an index that another connection's `close` has stored.

**Rejected, by reading.** An exemption of every mapped file would return old rows with `PRAGMA mmap_size`. One of every file with unstored changes would do so after a commit that failed by a conflict.
An undo would bring the old rows back for all databases.

**Tests.** `TestRepliesFollowTheCurrentState/reader-of-wal-index` and `lock-in-outage` fail without the fix. Unlike the tester's marked tests, they map the index, as SQLite does:
a file that is neither mapped nor changed must still get `ESTALE`. `lock-of-mapped-database` guards the exemption's limit.

**Cost.** A connection in WAL mode that stays open does not notice a writer on another mount. [A later fix](mount-reader-splits-wal-index.md) refuses that writer.

# A reader on another mount makes SQLite lose a commit

**Found by** the tester who [checked the last fixes](check-of-read-guard-and-mount-exemptions.md). 0.2.0 has it too.

**How it showed.** A connection in WAL mode was open on one mount, and another mount ran one `mode=ro` SELECT. A second process on the first mount then committed a row, and the open connection committed another.
The second process's row was gone, and nobody got an error. Without the reader, both rows are stored.

**Cause.** The reader stores a new `-shm` file, so `sharedFile.isCurrent` is false, and the next open on the writers' mount gets a separate file. The two connections then have separate indexes of one log.
[The exemption of shared memory](mount-lock-check-stopped-wal-database.md) covers only locks.

**Failed attempt.** A build whose opens join a mapped and changed `-shm` file, whatever the store holds, kept all rows. A second reader of that patch showed that it loses another commit.
A process on the second mount committed a row and exited without closing its connection. A new process on the first mount then combined its mount's old index with the new log, and overwrote that row's frame without an error, in 5 runs of 5.
Without the patch, it read all three rows. The patch also makes the other mount's version the base of a clean index, so that its next upload would not conflict.

**Writers on two mounts** lose commits without an error too, with or without that patch. If both connections stay open, a third one overwrites the second mount's commit, as on 0.2.0.
In the unpatched case above, the first connection's `close` dropped both later rows, unless the second mount had opened and closed the database before it.

**State.** Open. `TestKnownIssueReaderOnAnotherMountSplitsTheWALIndex` shows it, and is marked as expected to fail.

# A reader on another mount makes SQLite lose a commit

**Found by** the tester who [checked the last fixes](check-of-read-guard-and-mount-exemptions.md). 0.2.0 has it too.

**How it showed.** A connection in WAL mode was open on one mount, and another mount ran one `mode=ro` SELECT. A second process on the first mount then committed a row, and the open connection committed another.
The second process's row was gone, and nobody got an error. Without the reader, both rows are stored.

**Cause.** The reader stores a new `-shm` file, so `sharedFile.isCurrent` is false, and the next open on the writers' mount gets a separate file. The two connections then have separate indexes of one log.
[The exemption of shared memory](mount-lock-check-stopped-wal-database.md) covers only locks. A build whose opens join a mapped and changed `-shm` file kept all rows.

**State.** Open. `TestKnownIssueReaderOnAnotherMountSplitsTheWALIndex` shows it, and is marked as expected to fail.

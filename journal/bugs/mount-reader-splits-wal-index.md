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

**Why no local rule works,** by reading. With `synchronous=NORMAL` a commit is only a `write`, so two mounts acknowledge commits before the store has seen either. And the last connection of each mount
makes a checkpoint and deletes the log, since it sees no other lock. A refusal has to precede both.

**Fix.** A database in WAL mode is open on one mount at a time, as SQLite itself requires. The mount takes [the claim of a rename](concurrent-directory-renames-lost-files.md) on the file's name
at SQLite's first lock, if the header selects WAL mode, or when a holder of such a lock writes that header. Other mounts answer that lock with `EAGAIN`, before SQLite opens the log or the index.
The claim lasts until the three files are closed and stored: an exit closes the database before an unsynced log, and a clean close deletes the log after closing it.
A mount that has lost the claim refuses the index's write lock and every upload of those files. All other locks stay local.

| Other place for the refusal, by reading | Flaw |
|---|---|
| The lock of the index | SQLite has by then created the log and the index, and their `close` stores empty files over the holder's unstored ones. |
| The open of the log for writing | SQLite then opens it read-only, and can rebuild a shared index from that old version. |
| A stored `-shm` file as the token | It outlives a crash, and nothing tells that from a live holder. |
| Every `fcntl` write lock | Two store requests for each transaction of every program |

**Result.** For 25 s, four loops on two mounts started real SQLite processes that read, wrote, made checkpoints, exited without closing or were killed. One run each:

| `synchronous` | Commits lost before | Now |
|---|---|---|
| `FULL` | 0 of 64 | 0 of 51 |
| `NORMAL` | 22 of 85 | 0 of 67 |
| `OFF` | 52 of 126, and a corrupt table | 0 of 83 |

Before, 62 reads missed an earlier commit, and now none. In the testers' three scripts, the second mount gets "database is locked".

**Cost.** Connect, SELECT and close took 270, 291 and 290 ms before, and 335, 359 and 366 ms now (medians of 5, in three alternating runs). A SELECT on an open connection stayed at 0.2 ms,
and a synced commit took 86 to 102 ms before and 95 to 108 ms now, with no further request. A rollback journal showed no difference. Each open database costs a GET and a PUT every 3 s.
Hosts can no longer read one database in WAL mode at the same time, unless they use `immutable=1`. After a mount's crash, its databases stay locked for 20 s. In an outage of over 10 s, commits fail even without sync.

**Tests.** `TestWALDatabaseHasOneMount` (`second-mount`, `unstored-log`, `change-to-wal-mode`) and `TestPausedMountLosesItsWALDatabase` fail without the fix. They replace the marked test, which took no lock, unlike SQLite.

**Limits.** A mount that is paused or cut off for 20 s loses its unsynced commits if another takes over, as a host does in a power failure. An upload that has passed its check before such a pause is guarded only by its ETag.
Other locks still cover one mount (`TestKnownIssuesOfSharing/lock-on-two-mounts`), so with a rollback journal, writers on two mounts get errors.

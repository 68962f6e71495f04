# Two mounts that selected WAL mode at once lost synced commits

**Found by** the developer who closed [the gaps of the claim](wal-claim-has-gaps.md), with the tester's load: processes on three mounts connect, select WAL mode, insert, and close or are killed.

**How it showed.** With the six gaps closed, 2 of 18 new databases lost their first commits, with `synchronous=FULL`. It is older than those fixes: for databases that began with a rollback journal, the build before them lost commits in 6 of 30.
Mostly the table was gone too.

**Cause,** inferred from the logs and SQLite's order of calls. The change of mode is a transaction with a rollback journal, and the claim began only at its write of the header. By then the second mount had stored its journal.
Its rollback conflicted with the first mount's database, so the journal stayed hot. A later connection played it back, which restored the old header and size, and discarded the log.

**Fix.** The locks of an empty file take the claim, and so does the write of a `-journal` file's header by a process that has SQLite's write lock. After that acquisition the database must be current. Such a hold ends at the unlock.
So the second mount is refused before it has a journal.

| Build | Databases that lost commits |
|---|---|
| Only empty files take the claim (failed attempt) | 0 of 48 new ones, but 5 of 48 that began with a rollback journal |
| Journals too | 0 of 60 that began with a rollback journal |

A claim at every write lock was not built: it would also slow transactions that keep their journal in memory.

**Cost.** A commit with a rollback journal has three more store requests. Medians of 5 in ms, in three alternating runs on three busy cores:

| | Before | Now |
|---|---|---|
| Commit with `journal_mode=DELETE` | 367, 434, 604 | 493, 597, 662 |
| Commit in WAL mode | 103, 112, 151 | 113, 127, 154 |
| Commit with `journal_mode=MEMORY` and `synchronous=OFF` | 58, 59, 86 | 45, 68, 71 |
| Create a database in WAL mode with one table, and close it | 1172, 1357, 1488 | 1069, 1661, 1644 |

After a mount's crash inside such a transaction, writers on other mounts get errors for 20 s.

**Tests.** `TestWALDatabaseHasOneMount/two-creators` and `/two-journals`. `/other-files` now unlocks its empty file before it requires that no claim exists.

# A SQLite backup is stored after its first page

**Found by** the tester who [checked the SQLite claim](check-of-sqlite-claims-and-background-closes.md). It is fixed. The [fix of `unstored-database`](wal-claim-has-gaps.md) caused it.

**How it showed.** During a backup of a database in WAL mode to a new file, the store had an object of 4,096 of its 1,007,616 bytes. Over a database with a rollback journal, the object had the new first page and the old others, and was malformed.
It stayed so after a crash of the mount. A connection on another mount then repaired it from the journal, but with `journal_mode=MEMORY` both versions were unreadable.

**Cause.** A backup copies its source's header first. `checkWALClaimForWrite` took that for the selection of WAL mode, so `Write` stored the file in the middle of the transaction.

**Fix.** A backup changes the schema cookie, and the selection of a mode does not. The write is stored at once only if the cookie is unchanged. Otherwise the file is stored when SQLite downgrades its lock, which ends the transaction (`storeFinishedBackup`).

**Failed attempt.** The comparison of cookies alone reopened `unstored-database`, as its reviewer found with real SQLite. After a backup to a new file with `synchronous=OFF`, the store had nothing, so one SELECT on another mount displaced the database.

**Still open.** With both `locking_mode=EXCLUSIVE` and `synchronous=OFF`, no call marks the end of the backup, so that loss remains. The early upload had prevented it, at the price of a malformed object in every backup.

**Tests.** `TestTransactionsWithRollbackJournal/torn-backup`, which also fails with the failed attempt, and the marked `TestKnownIssuesOfSQLiteClaims/exclusive-backup`.

# A SQLite backup is stored after its first page

**Found by** the tester who [checked the SQLite claim](check-of-sqlite-claims-and-background-closes.md). It is **open**. The [fix of `unstored-database`](wal-claim-has-gaps.md) causes it.

**How it showed.** During a backup of a database in WAL mode to a new file, the store had an object of 4,096 of its 1,007,616 bytes. Over a database with a rollback journal, the object had the new first page and the old others, and was malformed.
It stayed so after a crash of the mount. A connection on another mount then repaired it from the journal, but with `journal_mode=MEMORY` both versions were unreadable.

**Cause.** A backup copies its source's header first. `checkWALClaimForWrite` takes that for the selection of WAL mode, so `Write` stores the file in the middle of the transaction.

**Tried.** A backup changes the schema cookie, and the selection of a mode does not. Storing only if the cookie is unchanged left only whole versions.

**Test.** `TestKnownIssuesOfSQLiteClaims/torn-backup`.

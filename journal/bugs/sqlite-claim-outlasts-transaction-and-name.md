# The SQLite claim outlasts a transaction and a name

**Found by** the tester who [checked the SQLite claim](check-of-sqlite-claims-and-background-closes.md). The claim's new rules caused both cases.
`overlapping-readers` is fixed, and is a subtest of `TestTransactionsWithRollbackJournal`. `previous-name` is **open**, and is one of `TestKnownIssuesOfSQLiteClaims`.

| Subtest | How it showed | Cause | Fix |
|---|---|---|---|
| `overlapping-readers` | Four processes on one mount read a database with a rollback journal. After one commit there, every write on another mount got "disk I/O error" until they ended. With two readers it succeeded. | `holdWALClaim` let every SQLite lock join a claim. A reader that arrived during the release took the claim again. | A lock joins only for an empty file, a recovery, or a database that the lock or a holder has seen in WAL mode. |
| `previous-name` | With a database in WAL mode open in each directory, `mv current previous; mv next current` failed with `EBUSY` on one mount. Another mount got "database is locked" for a new database in `current`. | `addWALClaimPath` keeps every earlier path until the last connection closes. | None was tried. SQLite goes on using the earlier name for its log and index, so releasing that name is not safe by itself. |

# The SQLite claim outlasts a transaction and a name

**Found by** the tester who [checked the SQLite claim](check-of-sqlite-claims-and-background-closes.md). Both cases are **open**, and the claim's new rules cause them. Each has a subtest of `TestKnownIssuesOfSQLiteClaims`.

| Subtest | How it showed | Cause | Tried |
|---|---|---|---|
| `overlapping-readers` | Four processes on one mount read a database with a rollback journal. After one commit there, every write on another mount got "disk I/O error" until they ended. With two readers it succeeded. | `holdWALClaim` lets every SQLite lock join a claim. A reader that arrives during the release takes the claim again. | If only the locks of an empty file or one in WAL mode join, the write succeeds. |
| `previous-name` | With a database in WAL mode open in each directory, `mv current previous; mv next current` failed with `EBUSY` on one mount. Another mount got "database is locked" for a new database in `current`. | `addWALClaimPath` keeps every earlier path until the last connection closes. | Nothing |

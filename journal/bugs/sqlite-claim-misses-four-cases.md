# SQLite loses commits in four cases that the claim does not cover

**Found by** the developer of [the claim's rules](wal-claim-has-gaps.md), by reading. The tester who [checked them](check-of-sqlite-claims-and-background-closes.md) reproduced each with real SQLite.
All are **open**, and each has a subtest of `TestKnownIssuesOfSQLiteClaims`.

| Subtest | How it showed | Cause | In 0.2.0 |
|---|---|---|---|
| `unstored-rollback-database` | A new database had a rollback journal and `synchronous=OFF`. After one SELECT on another mount, it was empty, and its content was in the trash. | The claim ends at the unlock, before any upload. The reader's `close` stores its empty file. | Yes |
| `rename-elsewhere` | Another mount renamed the directory of an open database in WAL mode. Commits with `synchronous=NORMAL` before and after that were lost without an error, and the log was in the trash. | A rename checks only its own mount's claims. | Yes |
| `encrypted` | After one SELECT on another mount, a SQLCipher database in WAL mode had lost its commits with `synchronous=NORMAL`, without an error. So had one with `vfs=unix-none`. | The claim needs the plain header and `fcntl` locks. | Yes |
| `sweep-after-lost-response` | An upload of the log was applied without an answer. The only mount committed again with `synchronous=NORMAL`, and was paused for 45 s across a sweep. That commit went to the trash, and the connection refused writes. | `checkWALFilesAreCurrent` takes the mount's own version for another client's. | No: the claim causes it |

# SQLite in WAL mode still loses commits around its claim

**Found by** the tester who [checked the claim](check-of-mount-claims-and-killed-writers.md), with real SQLite. All cases are **open**. Each has a subtest of `TestKnownIssuesOfWALClaims`, which makes SQLite's calls.

| Subtest | How it showed | Cause | In 0.2.0 |
|---|---|---|---|
| `swept-claim` | The only mount was paused for 40 s, across the workers' sweep of claims. Its connection then got "database is locked" for a commit, and its close dropped an earlier one with `synchronous=NORMAL`, without a copy. A pause of that length at another time lost nothing. | `deleteExpiredClaims` runs 5 minutes after a worker's start and then hourly. A renewal treats an absent claim as another mount's takeover. | No: the claim causes it |
| `previous-holder` | A mount with an idle connection in `locking_mode=EXCLUSIVE` was paused. Another took over, and committed with `synchronous=FULL`. The first connection's close deleted that log, without a copy, so the commit was gone once the second process was killed. | `removeFile` does not check the claim, and this mode takes no further lock that could be refused. For the same reason, such a connection acknowledged 100 commits with `synchronous=NORMAL` after the takeover, and lost all. | Yes |
| `unstored-database` | A writer created a database with `synchronous=OFF`. One SELECT on another mount left it empty for good, and the writer exited with 0. Under load, 3 of 6 such databases lost commits. | The store lacks the file until its close. The reader creates an empty one, whose lock checks no claim, since it has no header. Its close stores it, and the writer's upload conflicts. | Yes |
| `renamed-directory` | The writer's mount renamed the directory of an open database. After one SELECT on another mount, 3 of 4 commits with `synchronous=NORMAL` were lost without an error. | `walClaim.path` does not follow a rename. | Yes |
| `unix-excl` | A writer used `vfs=unix-excl`. After one SELECT on another mount, all 4 commits with `synchronous=NORMAL` were lost without an error. | `checkWALClaimForLock` reads the header only for a lock of `sqlitePendingByte`. This VFS locks only the 510 bytes from two bytes later. | Yes |
| `failed-release` | The store refused DELETEs during a close. For 17 s after its recovery, the only mount got "database is locked", and logged that another mount had the database. | Each acquisition has a new token, so the unreleased claim counts as another mount's. | No: the claim causes it |

By reading, an encrypted database, as of SQLCipher, has no such header and so takes no claim either. That was not run.

# SQLite in WAL mode lost commits around its claim

**Found by** the tester who [checked the claim](check-of-mount-claims-and-killed-writers.md), with real SQLite. All six are fixed. Each has a subtest of `TestWALClaimLosesNoCommit`, which makes SQLite's calls.

| Subtest | How it showed | Cause | In 0.2.0 |
|---|---|---|---|
| `swept-claim` | The only mount was paused for 40 s, across the workers' sweep of claims. Its connection then got "database is locked" for a commit, and its close dropped an earlier one with `synchronous=NORMAL`, without a copy. A pause of that length at another time lost nothing. | `deleteExpiredClaims` runs 5 minutes after a worker's start and then hourly. A renewal treats an absent claim as another mount's takeover. | No: the claim causes it |
| `previous-holder` | A mount with an idle connection in `locking_mode=EXCLUSIVE` was paused. Another took over, and committed with `synchronous=FULL`. The first connection's close deleted that log, without a copy, so the commit was gone once the second process was killed. | `removeFile` does not check the claim, and this mode takes no further lock that could be refused. For the same reason, such a connection acknowledged 100 commits with `synchronous=NORMAL` after the takeover, and lost all. | Yes |
| `unstored-database` | A writer created a database with `synchronous=OFF`. One SELECT on another mount left it empty for good, and the writer exited with 0. Under load, 3 of 6 such databases lost commits. | The store lacks the file until its close. The reader creates an empty one, whose lock checks no claim, since it has no header. Its close stores it, and the writer's upload conflicts. | Yes |
| `renamed-directory` | The writer's mount renamed the directory of an open database. After one SELECT on another mount, 3 of 4 commits with `synchronous=NORMAL` were lost without an error. | `walClaim.path` does not follow a rename. | Yes |
| `unix-excl` | A writer used `vfs=unix-excl`. After one SELECT on another mount, all 4 commits with `synchronous=NORMAL` were lost without an error. | `checkWALClaimForLock` reads the header only for a lock of `sqlitePendingByte`. This VFS locks only the 510 bytes from two bytes later. | Yes |
| `failed-release` | The store refused DELETEs during a close. For 17 s after its recovery, the only mount got "database is locked", and logged that another mount had the database. | Each acquisition has a new token, so the unreleased claim counts as another mount's. | No: the claim causes it |

## Fixes

| Case | Rule | Not chosen |
|---|---|---|
| `swept-claim` | After a refused renewal, the mount takes the claim again if it is free, and the store has the versions that the holders have open. It compares before the acquisition, so as not to delay a successor, and after it. | A later sweep only moves the pause that loses. Accepting every absent claim misses a successor that has come and gone. |
| `failed-release` | An acquisition names the mount's own tokens whose release has failed, and may replace those. This covers renames too. | With one token for each mount, a late release would delete the next claim, and two renames on one mount would not exclude each other. |
| `previous-holder` | Every `write`, unlink and rename of the three files confirms the claim, which needs no request while that is valid. An unlink confirms it after choosing the version to delete, so a pause in between cannot hit a successor's log. | |
| `unstored-database` | The write that selects WAL mode is stored at once, whatever `synchronous` is. | A claim alone does not stop the other mount's `close` from storing its empty file. |
| `renamed-directory` | A rename first extends the claim to the destination. The old name stays claimed, since SQLite goes on using it. | `EBUSY` for every such rename would fail programs that use one mount. |
| `unix-excl` | The header is read at a descriptor's first lock anywhere in SQLite's range. | |

SQLite ignores the result of `close`, so content that a holder cannot store now goes to the trash. The tester's script for each case passes.

**Failed attempt.** The first comparison covered only open files. But the last connection closes the log before deleting it. A mount that was paused in between took the claim again, and deleted a successor's log, since the database was unchanged
(`pause-before-unlink` showed it). A log that no holder has open must now be absent or empty.

**Still not covered.** These were found by reading, and [a tester has reproduced them](sqlite-claim-misses-four-cases.md):

- An encrypted database, as of SQLCipher, has no plain header, so it has no claim once it has content.
- A rename or unlink on *another* mount checks no claim. The writer's next upload then fails.
- A mount does not take a swept claim again if one of its own uploads was applied without an answer, since it cannot tell that version from another's.

The load with which these fixes were checked found [one more loss](two-mounts-select-wal-mode.md).

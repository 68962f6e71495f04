# Check of the mount's claims, killed writers and file renames

A tester who did not write them checked five changes on real processes: a killed writer's new file is stored again, a SQLite database in WAL mode has one mount,
the times of a mount's own uploads, a file's rename must delete what it copied, and `O_EXCL` creates take a claim.

**Finds.** [Six gaps of the WAL claim](wal-claim-has-gaps.md), of which five lose commits and two are new, and [an unbounded exit of a killed writer](killed-writer-waits-for-each-upload.md).

| What held | Result |
|---|---|
| `cp`, `tar`, `rclone`, `sed -i`, `vim`, `perl -i`, `gzip`, `install`, `mktemp`, `set -C`, `mv` and `git`, alternating between two mounts | All succeeded, within 0.3 s of their times before the changes, in one run each |
| A counter under an `O_EXCL` lock file, with six threads on three mounts | 418 of 418 increments on versitygw, 276 of 276 on MinIO |
| An `O_EXCL` file that stays open for 25 s, or is held by a shell's redirection | The other mount got `EEXIST`. After a failed close, the name was free. |
| Three renames of one file, 15 times each on versitygw and MinIO | One success each time. Renames of empty, open, multipart and directly written files gave no `EIO`. |
| Creates, renames and WAL connections during two kills and two pauses of workers | No failure in 819 creates and 105 connections. One of 507 renames had an unknown outcome, against 3 of 541 before. |
| New WAL databases on three mounts, with killed processes | No commit lost in 12 databases with `synchronous=FULL` or `NORMAL` |
| An open WAL connection through a store outage of 28 s | Commits failed from 10 s on, resumed afterwards, and none was lost |
| `ls -t` after late closes in reverse order, of small, empty, multipart and nested files | The order of creation in all four cases, against two before |

After SIGTERM with files still open, a mount leaves its claims to expire, as after a crash.
In one of eight runs with a mount paused for 40 s, it served nothing afterwards and had logged nothing. That run did not record whether its process was alive. It was detached from its shell, and the likely cause is SIGHUP, which the kernel sends to a process group that is orphaned while a member is stopped.
The developer reproduced the symptom: when the launching shell exited during the pause, 12 of 12 mounts ended by SIGHUP without a log line. With the shell alive, 24 of 24 resumed, and six mounts survived about 1,500 short pauses each. The first guess, an error in the request loop, was not seen.

**Changed tests.** The changes follow from the fixes, and the tests that were marked are at least as strict now. Two lose coverage:

- `TestDroppedContent/exit-in-outage` now uses commit markers. `exit-with-held-new-files` has since restored its bound for other new files.
- The deleted test of the split index took no lock, so the claim could not satisfy it. Its replacement is right for the default VFS, but the split remains possible wherever the claim is missing.

**Not run.** Clock skew, `rsync`, limited keys, network partitions, SQLCipher and LevelDB.

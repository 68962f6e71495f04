# Check of the SQLite claim's new rules, and of a killed writer's background closes

The tester of [the claim's fixes](wal-claim-has-gaps.md), [the journal's claim](two-mounts-select-wal-mode.md) and [the bounded exit](killed-writer-waits-for-each-upload.md) ran SQLite 3.40, SQLCipher 3.4, DuckDB and git on up to three mounts.
Each find repeated, and its control held.

| Find | Caused by the fixes |
|---|---|
| [A reader on another mount rolls back a commit](mount-reader-rolls-back-live-journal.md) | No |
| [A backup is stored after its first page](sqlite-backup-is-stored-after-first-page.md) | Yes |
| [A shutdown waits for a killed writer's uploads](shutdown-waits-for-killed-writers-uploads.md) | Yes |
| [The claim outlasts a transaction and a name](sqlite-claim-outlasts-transaction-and-name.md) | Yes |
| [The cases that the claim does not cover](sqlite-claim-misses-four-cases.md), which the developer had found by reading | No, but one needs the claim |

| What held | Result |
|---|---|
| Connections on three mounts that create 12 databases, select WAL mode, insert, and close or are killed | No commit lost |
| All five rollback modes on two mounts in turn, `ATTACH`, `VACUUM`, four writers on one mount, a pause of 25 s in a transaction | Right rows |
| Readers with a read-only key, and writers with a key for one prefix | No error |
| `vfs=unix-dotfile` in WAL mode | The second mount is refused |
| DuckDB and git on two mounts in turn, `lockf` of an empty file on two at once | No error |
| An append, overwrite, `flock`, rename or `rm -r` on the same mount while a killed writer's uploads are held | As on a local disk |
| Uploads that then fail, also after an unmount | Each file is saved in `--spool-dir` |
| 200 held uploads of a killed writer | Reads and locks of other files do not wait |

Two documented costs showed. Readers of an empty database on two mounts get "database is locked" without a busy timeout. A killed writer's held files appear after another mount's `rm -r`.

**Changed tests.** All three are at least as strict.

- `TestWALClaimLosesNoCommit` asserts each promise of the marked test, and the errors too. The successor in `previous-holder` must connect during the pause, since a free claim is now taken again.
- `exit-with-held-new-files` has the same five files, fault and bound, and also requires the bytes.
- `other-files` no longer requires that a locked empty file has no claim, which is the fix itself. `two-creators` requires that claim and its release.

**Not run.** LevelDB itself, network partitions, clock skew, and stores other than the emulator.

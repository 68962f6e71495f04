# Check of the mount's lookups, locks, opens and dropped content

By the tester of the mount, a model that did not write "Keep and bound what a mount drops or copies for removed files" or "Answer the mount's requests from the current state".
Each case ran on real processes, on this build and on 0.2.0.

## Found

All were new: each holds on 0.2.0, and without its trigger. Only [`cached-file-in-outage`](mount-cached-file-unreachable-in-outage.md) is still open, in `TestKnownIssuesOfStricterChecks`.
The others are fixed: [the kill](mount-kill-dropped-closed-immutable-file.md), [the two locks](mount-lock-check-stopped-wal-database.md) and [the reopening](mount-renamed-file-could-not-be-reopened.md).

| Test | How it showed | Cause |
|---|---|---|
| `killed-second-writer` (lost data) | Two processes append to one immutable file. The first's `close` succeeds, the second gets SIGTERM, and the store has nothing. Only the log's `saved_file` has the bytes. | `chooseActionIfImmutable` leaves the upload to the last close, and a kill refuses that. |
| `reader-of-wal-index` | After one `mode=ro` SELECT on a second mount, each statement of the only SQLite writer fails with "locking protocol". | The reader rewrites the `-shm` file, so `checkSharedFileIsCurrent` refuses each lock of it. |
| `lock-in-outage` | In a store outage, a SELECT on an open connection in WAL mode was stuck for 8 minutes at `--timeout=2s`, until the mount was ended. | The same function needs a fresh stat for each lock, and SQLite repeats a failed lock. |
| `cached-file-in-outage` | In the first second of an outage, a mount gets `EIO` for a file in a new directory that another mount has just read. It also does for a cached file in an old directory, after listing that directory's parent. | Each internal listing of a new directory reaches the store. A directory's lookup also needs a HEAD of its name, which the parent's listing used to save. |
| `reopen-after-rename` | `/dev/fd/N` and `/dev/stdin` give `ESTALE` after the same mount has renamed or removed the file. 0.2.0 served them while the pages were cached. | `checkOpenedVersion` checks the old path, and ignores a preserved version. |

## Held

Opens by name beside overwrites, renames and appends; git, tar, DuckDB, `torch.save`, `numpy.memmap`, and three SQLite writers in both journal modes: all also in a sidecar.
Locks after a rename, an overwrite or a kill on the same mount, and after an upload of unknown outcome. 900 readers of held GETs took 55 MB, but failed only after up to 24 s at `--timeout=3s` (0.2.0: 15 s; two runs each, no marked test).

A SELECT in WAL mode takes about twice as long as on 0.2.0 (0.4 ms against 0.2 ms, in one run of 2,000 on each of two mounts).

Not run: CSI, rsync, shutdowns, Linux 6.1 and strict mounts.

## Verdicts on the changed tests

| Test | Verdict |
|---|---|
| The six former known issues in `TestDroppedContent` and `TestDroppedContentWithoutTrash`, and `differential` | Stricter. |
| `tree-walk` | Looser, and justified: the saved HEAD hid a file that had replaced a directory. Its cost in an outage is above. |
| `restored-write-after-outdated-read` | Follows the fix, and still requires the `unlink`. It no longer covers the history of an outdated open, which can no longer succeed. |
| `TestIsListedDirectory` | Deleted with its function. |
| `RoleUsesTheLatestToken` | Same assertions. |

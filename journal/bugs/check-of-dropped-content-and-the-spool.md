# Check of dropped content, the spool and `cp`

A model that had not written the fixes tested them on real mounts, and compared each result with release 0.2.0 and with a control.

## Bugs

The tests are in `internal/cli/fuse/droppedcontent_test.go`. The first and the last bug are open, in `TestKnownIssuesOfDroppedContent`.
The others are fixed, have their own files here, and are subtests of `TestDroppedContent` unless named in full.

| How it showed | In 0.2.0 | Cause | Test |
|---|---|---|---|
| LevelDB was killed after 100 writes, and reopened without an error and with none. `tee` left no file after SIGINT or SIGPIPE. | No | A new file with `O_TRUNC` counts as unfinished, also if it is a log. Its bytes are only in the trash. | `write-ahead-log` |
| Under `--no-trash`, a killed writer's content was nowhere, but the log named a `trash_path`. With versioning, `trash restore` did not find that path. | No | `sendToTrash` takes a successful delete for a copy. | `TestDroppedContentWithoutTrash` |
| A shutdown neither kept nor named a mapping's changes. | Yes | `checkFilesAreStored` does not write dirty pages back first. | `mapping-at-shutdown` |
| The `truncate` command stored half of an immutable file. | Yes | It uses `ftruncate` and `close`, and `chooseActionIfImmutable` ignores other opens. | `truncate-command` |
| A directory's rename just after a kill gave `ENOENT` in 8 of 8 runs, and left both directories. | No | It lists the hidden sibling, which is deleted before its copy. | `directory-rename` |
| With held GETs and `--timeout=2s`, `rm` of an open file blocked its directory for 60 s. | No | `preserveVersion` has no timeout, and the kernel locks the directory. | `unlink-in-outage` |
| Removing four open files of 24 MiB left 28 of 100 MiB in `--spool-dir`, and a write got `ENOSPC`. | No | The limit of half the free space applies to each file. | `full-spool` |
| Beside 75 renames over a file, 2 of 634 processes that mapped it got `SIGBUS`. | Yes, 13 of 597 | An open between `preserveVersionsLocked` and the removal gets no copy. | `open-during-unlink` |

Two statements were too broad. A killed `dd of=new` still publishes its partial file, since `dd` moves its output to descriptor 1 as a shell does.
And a killed writer's exit waits up to `--timeout` for each file: 24 s for ten files at 2 s.

## What held

- Redirections in bash and dash, tar, rsync, git, `numpy.memmap`, `torch.save` and safetensors, including the removal of mapped files.
- Kills of SQLite in four journal modes, with and without sync, and of DuckDB.
- 364 runs of `tee` while 3% of the store's requests failed. None of the 222 killed ones published a file, and the others stored every byte.
- 6,000 random writes, truncations, reads and mapped changes, compared with a local file.
- A write error on the disk under `--spool-dir`, `rm -r` beside a kill, and `cp` from pipes and to local files. No power loss was tested.

## The changed tests

The differential test's weaker assertion exempts more than the fix needs. A close of a new, empty file must still store it if the closer is
the opener and no open had `O_TRUNC` without `O_EXCL`, as for a lock file. In `checkClosed`, the exemption `!c.isSidecar` can become
`!c.isSidecar && (d.file.mayOverwrite || d.agent != d.opener)`, with the opener recorded in `openFile`.
That held for seeds 1 to 25 and 1000 to 1019, and in a sidecar for 2000 to 2011. The test now has this form.

The other four changes are as strict as before, or stricter. `kill-during-write-back` has a new trigger, and now also verifies that the write-back is blocked.

With either assertion, `directory-seed-1013` and `directory-seed-1018` fail for another reason. A directory's rename gets the known `EIO` of a
write that has no safe ETag, which `callOnMount` allows and `renameDirectory` does not.

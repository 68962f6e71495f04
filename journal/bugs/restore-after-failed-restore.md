# The repetition of a failed `trash restore --replace` restores the wrong version

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job overwrote a direct write. `trash restore --replace` failed because the store answered its copy with 503. The same command then succeeded, and the path still had
the job's version. If the first attempt was applied and its response lost, the repetition undid it.

**Cause.** The first attempt copies the job's version to the trash as `replaced`, before its own write. `findTrashEntry` in `client/trash.go` selects the newest copy of any
reason, which is now that one. The error does not name the ID to repeat.

**Fix.** Without an ID, a `replaced` copy does not replace its own path. The command fails, changes nothing and asks for the ID.

Skipping `replaced` copies was rejected. The same command in the same state can be meant to undo a restore that succeeded, and would then silently write an older copy.

**Test.** `TestRestoreAfterFailedRestoreNeedsAnID` was a known issue. The tester's script expects the repetition to succeed, and now gets that error.

**Cost.** Undoing a restore now takes `--id`.

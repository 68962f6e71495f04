# The repetition of a failed `trash restore --replace` restores the wrong version

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job overwrote a direct write. `trash restore --replace` failed because the store answered its copy with 503. The same command then succeeded, and the path still had
the job's version. If the first attempt was applied and its response lost, the repetition undid it.

**Cause.** The first attempt copies the job's version to the trash as `replaced`, before its own write. `findTrashEntry` in `client/trash.go` selects the newest copy of any
reason, which is now that one. The error does not name the ID to repeat.

**State.** Open. `TestKnownIssueRestoreAfterFailedRestoreSelectsReplacedVersion` shows it, and is marked as expected to fail.

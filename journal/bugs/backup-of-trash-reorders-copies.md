# A trash that is restored from a backup has its copies in the wrong order

**Found by** the tester of the operator's tools, a model.

**How it showed.** The trash had an older copy of 190 MiB and a newer one of 18 bytes. After rclone had backed it up and restored it, `trash ls` printed them in reverse, with the times
of the upload, and `trash restore` wrote the older one. By reading, the thinning of redundant copies would then delete the newest.

**Cause.** `toEntry` in `internal/worker/trash/name.go` takes a copy's time from its Last-Modified, which a restore replaces. `CompareTrashEntries` uses the time in the ID only
within one second.

**State.** Open. `TestKnownIssueBackupOfTrashReordersCopies` shows it, and is marked as expected to fail.

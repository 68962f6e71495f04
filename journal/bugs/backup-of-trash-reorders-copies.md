# A trash that is restored from a backup has its copies in the wrong order

**Found by** the tester of the operator's tools, a model.

**How it showed.** The trash had an older copy of 190 MiB and a newer one of 18 bytes. After rclone had backed it up and restored it, `trash ls` printed them in reverse, with the times
of the upload, and `trash restore` wrote the older one. By reading, the thinning of redundant copies would then delete the newest.

**Cause.** `toEntry` in `internal/worker/trash/name.go` takes a copy's time from its Last-Modified, which a restore replaces. `CompareTrashEntries` uses the time in the ID only
within one second.

**Fix.** A copy's time is the one in its ID. That alone would have let the workers' clocks decide the order, so a new ID takes its second from the `Date` of the store's HEAD, and only its
microseconds from the worker. Last-Modified remains as an upper bound, for the IDs of 0.2.0 workers whose clocks were ahead. The names keep their format. Thinning [no longer exists](trash-thinned-the-only-complete-version.md).

**Tests.** `TestBackupOfTrashKeepsOrderAndTimes` was a known issue. `TestCopiesAreOrderedByTheClockOfTheStore` covers the new IDs.

**Cost.** A copy by a 0.2.0 worker whose clock was behind now sorts earlier by that much.

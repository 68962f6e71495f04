# A cancelled restore reports that it was not applied

**Found by** the tester of the core.

**How it showed.** The context of Go's `RestoreFromTrash` ended while the store's response to the copy was late. The error was `context.DeadlineExceeded`, and the store had the restored version.
The manual says that every failure other than `ErrInternal` leaves the path unchanged.

**Cause.** A restore is an ordinary call, and other writes are streams, whose `runStream` turns an ended context into `ErrInternal`. `Router.RestoreFromTrash` does that only after a disconnect or a refusal.

**Fix.** A restore [is a stream too](repeated-restore-undoes-delete.md). The context's error is returned only if the client has not confirmed it.

**Test.** `TestCancelledRestoreHasUnknownOutcome` was a known issue.

# A rerun that wrote equal bytes counted as a new direct write

**Found by** the tester of the endpoint's fixes. It came with [an earlier fix](equal-rewrite-disabled-read-guard.md).

**How it showed.** A job rewrote old files through the cache with the same bytes. For 15 minutes, a copy of the first 5 MiB of one got 412, and so did `rclone delete` after it had listed 4,500 directories.

**Cause.** The owner logged no creation for a rewrite of bytes that its log lacked, but the rewrite advanced Last-Modified.

**Failed attempt.** The rewrite counted as a write through the cache if the replaced version's Last-Modified was over a staleness bound plus 3 s old.
A version that was just restored has such a date too, so that [lost a file](rewrite-hid-restored-version.md), and was undone.

**Open.** `TestKnownIssueRewriteOfOldBytesCountsAsDirect` shows it.

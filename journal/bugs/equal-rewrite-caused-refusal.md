# A rerun that wrote equal bytes counted as a new direct write

**Found by** the tester of the endpoint's fixes. It came with [an earlier fix](equal-rewrite-disabled-read-guard.md).

**How it showed.** A job rewrote old files through the cache with the same bytes. For 15 minutes, a copy of the first 5 MiB of one got 412, and so did `rclone delete` after it had listed 4,500 directories.

**Cause.** The owner logged no creation for a rewrite of bytes that its log lacked, but the rewrite advanced Last-Modified.

**Failed attempt.** The rewrite counted as a write through the cache if the replaced version's Last-Modified was over a staleness bound plus 3 s old.
A version that was just restored has such a date too, so that [lost a file](rewrite-hid-restored-version.md), and was undone.

**What the owner cannot tell apart.** An old version that has stayed in the store, and one that was removed and restored a second ago, give it the same HEAD and the same log.
So it must call the rewrite of either a direct write, as `TestRewriteOfARestoredVersionStaysADirectWrite` requires. The first test of this bug asked it for the opposite, and could never pass.

**Open.** The two refusals go by Last-Modified alone, and do not protect a restored version anyway. They could use the Last-Modified from before the rewrite, if the owner
logged and reported it, while a recorded omission stays refused. That was not built. `TestKnownIssuesOfStores/RewriteOfOldBytes` shows the refused copy at a real worker.

# A rerun that wrote equal bytes counted as a new direct write

**Found by** the tester of the endpoint's fixes. It came with [an earlier fix](equal-rewrite-disabled-read-guard.md).

**How it showed.** A job rewrote old files through the cache with the same bytes. For 15 minutes, a copy of the first 5 MiB of one got 412, and so did `rclone delete` after it had listed 4,500 directories.

**Cause.** The owner logged no creation for a rewrite of bytes that its log lacked, but the rewrite advanced Last-Modified.

**Fix.** The owner logs the rewrite with the Last-Modified of the version that it replaced, which it has from its guess or its HEAD. The rewrite counts as a write through the cache if that is over a staleness bound
plus 3 s before the new one, since no read has missed those bytes within 2 s of the rewrite. Both times are the store's.

**Test.** `TestRewriteOfOldBytesIsAWriteThroughTheCache` fails without the rule. The tester's script holds, and so do both variants of the earlier bug's.

**Cost.** Eight more bytes for each logged write. A rewrite of a more recent direct write still counts as direct. So does one with the client's own `If-Match` if the owner has not cached the version.

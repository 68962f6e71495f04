# A rewrite of equal bytes made the read guard miss a direct write

**Found by** the tester of histories under faults.

**How it showed.** A file was written through the cache twice with the same bytes, and then overwritten directly. A client read the outdated version, and its delete removed the new one, or its next range mixed the two.
So it did if another client set the `Content-Type` of the direct write by a copy onto itself between the two requests.

**Cause.** The guard admits a change that a write through the cache has made, and asks the owner whether one has lately replaced either version. A write that kept the ETag counted as replacing it. In the same way it counted as creating
it, which exempts a version from the checks before a delete over S3, in Python and on a mount.

**Fix.** The owner logs such a rewrite apart. It explains a change of attributes under one ETag, and nothing else.

**Test.** `TestRewriteOfEqualBytesExplainsOnlyAttributes` failed without the fix. Both variants of the tester's script hold.

**That fix caused needless refusals,** after [a rerun with equal bytes](equal-rewrite-caused-refusal.md) and after [a retried PUT](retried-put-counted-as-direct-write.md).

**Open.** A rewrite over 2 s after the outdated read gives the unread version a later Last-Modified, so it [looks like a write after the read](read-guard-ambiguous-requests.md).

# A copy and a removal deleted an undeleted file that the copy had missed

**Found by** the tester of the operator's tools.

**How it showed.** On a versioned bucket, a file was written through the cache, deleted directly, and restored by removing its delete marker. `aws s3 sync` or `cp -r` on a mount missed it in a cached listing,
and `aws s3 rm` or `rm -r` deleted it.

**Cause.** A write through the cache is visible at once, so the checks before a delete exempt a version that its owner has logged as one. The restored version has the same ETag and Last-Modified.

**Fix.** The owner logs when the write's sync ended. A write explains an omission only if that was after the listing's request, less 1 s for the query's transit. Otherwise the listing would have shown it, had the store kept it.

**Tests.** `TestWriteExplainsNoLaterOmission`, the mount's `TestWriteThroughTheCacheExplainsOnlyAListingThatBeganBeforeIt` and a case of `TestDeletesAfterAnOutdatedListing` fail without the fix. The tester's script now gets 412 over S3 and `EBUSY` on the mount, and keeps the file.

**Cost.** Eight more bytes for each logged write.

**What remains.** The [summary of evicted pages](evicted-pages-lost-omissions.md) goes by Last-Modified, so it does not protect a restored version with an old one.
On the mount and in Python, any logged write still explains an outdated *read*, so a restore by removing a later version is not protected there. A read can use a version that its caller looked up long before,
and no record has the time of that lookup, so the same rule would refuse deletes after ordinary writes through the cache (`TestKnownIssueRestoredWriteExplainsOutdatedRead`).

# A copy and a removal deleted an undeleted file that the copy had missed

**Found by** the tester of the operator's tools.

**How it showed.** On a versioned bucket, a file was written through the cache, deleted directly, and restored by removing its delete marker. `aws s3 sync` or `cp -r` on a mount missed it in a cached listing,
and `aws s3 rm` or `rm -r` deleted it.

**Cause.** A write through the cache is visible at once, so the checks before a delete exempt a version that its owner has logged as one. The restored version has the same ETag and Last-Modified.

**Fix.** The owner logs when the write's sync ended. A write explains an omission only if that was after the listing's request, less 1 s for the query's transit. Otherwise the listing would have shown it, had the store kept it.

**Tests.** `TestWriteExplainsNoLaterOmission`, the mount's `TestWriteThroughTheCacheExplainsOnlyAListingThatBeganBeforeIt` and a case of `TestDeletesAfterAnOutdatedListing` fail without the fix. The tester's script now gets 412 over S3 and `EBUSY` on the mount, and keeps the file.

**Cost.** Eight more bytes for each logged write.

**What remains.** The [summary of evicted pages](evicted-pages-lost-omissions.md) goes by Last-Modified, so it does not protect a restored version with an old one.

## Overlapping listings on the mount

The tester of the clients paused one `scandir` from before a write until after the copy's listing, and `rm` deleted the restored file. The listing that ended last had replaced the later start of the other.
The mount now keeps the latest start. Taking the maximum for the whole directory would refuse the removal of a new file that only the slow listing has omitted, so entries that the later one has shown keep their own.
Three cases of `TestOverlappingListingsKeepTheLatestOmissionOfEachEntry` failed before that, and the tester's script holds. It costs one record for each such entry, until the next listing that overlaps no other.

## An outdated read

Any logged write also explained an outdated *read*, so a restore by removing a later version was not protected. The time of the read is no bound, because a read can use a version that was looked up long before.

The mount now keeps the start of each version's last lookup, and a write explains the read only if it ended after that. `TestNamespace/restored-write-after-outdated-read` failed before the fix. It also requires that
a descriptor which is reopened after a write through the cache causes no refusal. It costs 8 bytes for each inode and each recorded open.

The tester of the mount's fixes found that this missed a read beside an idle descriptor with `O_RDWR`. Such a read shares the writer's file, whose open was recorded without a lookup. The lookup of a shared file
now keeps its start too, if it has found the file's base in the cache. `TestNamespace/restored-write-beside-idle-writer` failed before that, and the tester's script now gets `EBUSY`.

Python's sidecar applies the same rule to the reads whose version it looks up itself, which are all of fsspec's. Two cases of `test_rm_keeps_a_restored_write_after_an_outdated_read` failed before. It costs 24 bytes for each recorded read.

It remains for `Client.open` with a `Version`, which reaches the sidecar without the time of its lookup. So a read of a cached version after a restore, and a read of a `Version` that the program has kept
since before an ordinary write, are the same call. The test's case `open_version` is marked as expected to fail, and `test_delete_admits_a_write_that_follows_the_stat_of_a_read_version` has the other program.

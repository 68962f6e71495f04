# A recursive move still truncated a restored source, or one from a long upload

**Found by** the tester of the S3 fixes.

**How it showed.** `s3fs.ls` and `mv` stored 160 of 200 MiB and deleted the source, one second after a direct write. The write had either restored bytes
that were once written through the cache, or completed a multipart upload of over 15 minutes.

**Cause.** The size came from an outdated listing, and the check of CompleteMultipartUpload applies only to a recent direct write. The owner's log of
writes knew a version by its ETag alone, so the restored one did not count as direct. The Last-Modified of a multipart upload is its start, so the
other did not count as recent.

**Fix.** The endpoint's [record of the listing](listed-size-truncated-reads.md) refuses the last part in both cases. The log also has the time of each
write, and a version that is over 2 s younger is another write. The mount's check before an `unlink` asks the same log, and had the same gap.

**Tests.** `TestHealthyCluster/Outdated/*/PartCopyOfRestoredVersion` failed without the time. Two cases of `TestListedSizes` failed without the check of the
listing. In both of the tester's scripts the move is refused and the source stays.

Without the endpoint's record, a long upload was still truncated, until [every copy of a source's start had to name its ETag](move-truncated-long-upload.md).

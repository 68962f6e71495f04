# The retry of an applied PUT counted as a direct write

**Found by** the tester of the endpoint's fixes. It came with [an earlier fix](equal-rewrite-disabled-read-guard.md).

**How it showed.** The store's response to a PUT was lost, and boto3 repeated it. A consumer that had listed the directory before then got 412 from `aws s3 rm --recursive`, and `EBUSY` from `rm -r` on a mount.

**Cause.** The first attempt had failed, and the retry kept the ETag, so the owner logged neither as the creation.

**Fix.** The owner remembers a write with an unknown outcome for 5 minutes, with its size and the version that it would have replaced. The path's next write, if it has that size and keeps the ETag, is logged as replacing that version.

**Test.** `TestRetryOfAnAppliedPutIsAWriteThroughTheCache` fails without the fix. The tester's script holds.

**Cost.** A third table, of as many entries as the other two at most. If the attempt was not applied, and a direct write of its size is rewritten within those 5 minutes, that counts as written through the cache.

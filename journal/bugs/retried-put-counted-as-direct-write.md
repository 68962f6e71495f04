# The retry of an applied PUT counted as a direct write

**Found by** the tester of the endpoint's fixes. It came with [an earlier fix](equal-rewrite-disabled-read-guard.md).

**How it showed.** The store's response to a PUT was lost, and boto3 repeated it. A consumer that had listed the directory before then got 412 from `aws s3 rm --recursive`, and `EBUSY` from `rm -r` on a mount.

**Cause.** The first attempt had failed, and the retry kept the ETag, so the owner logged neither as the creation.

**Failed attempt.** The owner remembered a write with an unknown outcome for 5 minutes. It took the path's next write for the retry if that had the same size and kept the ETag.
That [hid a direct write](failed-write-hid-direct-write.md), and was undone. Comparing a digest of the bodies instead of their size has not been tried.

**Open.** `TestKnownIssueRetryOfAnAppliedPutCountsAsDirect` shows it for a creation and an overwrite. `TestRetriedPutsDoNotHideALaterDirectWrite` has what must hold with any fix.

# A write that the worker has failed is acknowledged, and a late DELETE removes it

**Found by** the tester of the write path's fixes. **Open.**

**How it showed.** The store answers a DELETE with 500 and applies it late. The job writes the same bytes again, and the worker cannot
[change their ETag](late-request-removed-equal-rewrite.md): a second DELETE names the other layout, or CreateMultipartUpload gets one 500. The worker correctly fails the write. But:

- On a mount, `close` and `fsync` of a file opened with `O_TRUNC` return 0, and nothing is logged. The DELETE then removes the file, with no copy in the trash.
- Under an immutable rule, boto3's retry gets 200, with the same result.
- If an earlier write of those bytes was acknowledged with a safe ETag, the failed rewrite has replaced that ETag. The DELETE then leaves neither version.

**Cause.** The write is stored with the unsafe ETag first, and its error is an ordinary `ErrInternal`. `uploadLocked` in the mount and `acceptRepetition` in the worker take equal bytes in the store
for success, without asking the table of requests. 0.2.0 lost the file in all three cases too.

**Tests.** `TestKnownIssueCloseAcknowledgesARefusedRewrite`, `TestKnownIssueImmutableRetryAcknowledgesARefusedRewrite` and `TestKnownIssueFailedRewriteExposesAnAcknowledgedWrite`.

# A write that the worker has failed is acknowledged, and a late DELETE removes it

**Found by** the tester of the write path's fixes. **Fixed**, but for the third case with a multipart upload.

**How it showed.** The store answers a DELETE with 500 and applies it late. The job writes the same bytes again, and the worker cannot
[change their ETag](late-request-removed-equal-rewrite.md): a second DELETE names the other layout, or CreateMultipartUpload gets one 500. The worker correctly fails the write. But:

- On a mount, `close` and `fsync` of a file opened with `O_TRUNC` return 0, and nothing is logged. The DELETE then removes the file, with no copy in the trash.
- Under an immutable rule, boto3's retry gets 200, with the same result.
- If an earlier write of those bytes was acknowledged with a safe ETag, the failed rewrite has replaced that ETag. The DELETE then leaves neither version.

**Cause.** The write is stored with the unsafe ETag first, and its error is an ordinary `ErrInternal`. `uploadLocked` in the mount and `acceptRepetition` in the worker take equal bytes in the store
for success, without asking the table of requests. 0.2.0 lost the file in all three cases too.

**Fix.**

- A write whose ETag can be predicted chooses its layout before anything is stored: a PUT, and a copy of a source with a plain MD5. It is sent as a multipart upload, or refused with 503 if no layout
  is safe. A large PUT to a key with an unknown outcome is spooled instead of streamed, so that its MD5 is known. The first fix had rejected this option because it does not cover every write.
- The mount and `acceptRepetition` take a stored version for their own success only once the owner has said that no request names its ETag.

**What stays open.** A completion, a restore, a copy of a multipart source, a write at a worker that is not the owner, and any write on a store that ignores the conditions of a completion are still
stored first. If the change of ETag then fails, so does the write, and the late DELETE leaves neither version (`TestKnownIssueFailedCompletionExposesAnAcknowledgedWrite`).
Refusing a completion instead would block a job's repeated upload for 15 minutes after one 500. Completing it under a temporary key was not tried.

**Tests.** `TestFailedRewriteKeepsAnAcknowledgedWrite`, `TestCopyInAnotherLayoutKeepsMetadata`, `TestImmutableRetrySurvivesALateDelete`, `TestImmutableRetryDoesNotAcknowledgeAnUnsafeVersion`,
`TestCloseDoesNotAcknowledgeARefusedRewrite` and `TestCloseDoesNotAdoptAnUnsafeVersion`.

**Cost.** Counted from the code, not timed. A write at risk takes three requests instead of five, and leaves one version in a versioned bucket. A copy onto a key with a pending or unknown request takes a HEAD more.

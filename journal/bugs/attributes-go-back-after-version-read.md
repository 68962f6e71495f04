# Attributes go back after a read by versionId

**Found by** the tester of the coherence fixes, on MinIO and versitygw. 0.2.0 has it too.

**How it showed.** A cached file was rewritten directly in the same second, with equal bytes and other metadata. A HEAD with the new `versionId` returned the new metadata,
and a plain HEAD then returned the old, in 10 of 10 trials.

**Cause.** `service.QueryStore` skips the sync if the answer has the cached ETag and Last-Modified. The two writes share those.

**Open.** `TestKnownIssueAttributesGoBackAfterAVersionRead` shows it.

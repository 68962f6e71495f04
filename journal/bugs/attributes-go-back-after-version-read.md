# Attributes go back after a read by versionId

**Found by** the tester of the coherence fixes, on MinIO and versitygw. 0.2.0 has it too.

**How it showed.** A cached file was rewritten directly in the same second, with equal bytes and other metadata. A HEAD with the new `versionId` returned the new metadata,
and a plain HEAD then returned the old, in 10 of 10 trials.

**Cause.** `service.QueryStore` skips the sync if the answer has the cached ETag and Last-Modified. The two writes share those.

**Fix.** A HEAD or GET by `versionId` skips the sync only if the owner also has the answer's attributes in memory. Comparing only when it has some would miss an
older response that is still in flight.

**Tests.** `TestAttributesDoNotGoBackAfterAVersionRead`, and `TestVersionReadOfTheCachedWriteSyncsNothing` for the cost. The tester's script now shows 0 of 10.

**Cost.** A sync for such a read of a file whose attributes are not in memory, as after a listing. It was not measured.

# On MinIO, the copy of a commit marker loses its storage class (open)

**Found by** the tester of the clients, in moves and copies of a tree.

**Cause.** The store compares only the ETag of a copy's source, so the copy of a marker names the attributes that were checked, and [publishes no later run](marker-of-an-unlisted-run.md).
MinIO keeps the source's class in a plain copy, but not in one that replaces the attributes. No write through the cache carries a storage class.

**No fix was built.** A plain copy could give a marker the metadata of a run that was not copied. Sending the class would let any client choose one under the workers' credentials, which the S3 endpoint refuses with 501.

**Test.** `TestKnownIssueCopiedMarkerLosesStorageClassOnMinIO` is marked as expected to fail.

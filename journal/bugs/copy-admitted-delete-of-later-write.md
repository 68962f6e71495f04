# A copy within the store admitted the delete of a later direct write

**Found by** the tester of the clients.

**How it showed.** `aws s3 sync` copied a file, which was overwritten directly at once. A final `aws s3 sync` had an outdated listing and copied nothing, and `aws s3 rm --recursive` deleted the new version. All exited with 0.

**Cause.** The guard recorded only the time of a copy, and took it for a copy of any version whose Last-Modified was up to 3 s later. That also covered a multipart upload that was in progress, however late it ended. A refused part counted as a copy too.

**Fix.** Before each copy or part copy, the endpoint asks the store for the source's version, and records that once the copy has succeeded or the part is admitted. The ETag of the copy's result would need no request, but differs from that of a multipart or encrypted source.

**Tests.** Four cases of `TestDeletesAfterAnOutdatedListing` failed without the fix. In the tester's script the delete is refused and the new version stays.

**Cost.** One more HEAD for each CopyObject over S3, and for each part copy that has a condition or no range. The others had one already.

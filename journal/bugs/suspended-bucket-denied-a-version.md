# GetObjectAttributes reported an existing version as absent

**Found by** the tester of the S3 endpoint.

**How it showed.** On MinIO, after a bucket's versioning was suspended, GetObjectAttributes with a `versionId` gave 404 for three of three versions that the store served.

**Cause.** MinIO then omits `x-amz-version-id` from that response. `checkVersionID` took the missing header for a store that ignores the parameter, and so for an absent version.

**Fix.** An answer without the header is confirmed by a HEAD of that version. If its ETag and Last-Modified are equal, the answer stands. If they differ, the client gets 501. Only that HEAD can report an absence.
It costs one HEAD in that case alone.

**Test.** `TestAttributesWithoutAVersionIDAreConfirmedByAHead`, which failed without the fix.

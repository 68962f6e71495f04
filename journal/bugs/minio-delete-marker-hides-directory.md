# On MinIO, a delete marker hid the keys under its name

**Found by** the tester of the fixes of the write path: in a versioned bucket, after a PUT and a DELETE of `d/out`, a PUT of `d/out/part` succeeded and was never listed.

**Cause.** MinIO's listings treat the marker like [an object](minio-object-hides-directory.md). The check before a write took the parent's 404 for no conflict.

**Fix.** A 404 with `x-amz-delete-marker: true` is a conflict too: the write gets 409, with a message that names the deleted key's versions.

**Test.** `TestWriteUnderDeleteMarkerOnMinIOIsRefused` fails without the fix. The tester's script holds. Writes under `a/` still succeed and are listed after a delete of the directory marker `a/`, or of an `a` that never existed.

**Cost.** The name cannot become a directory until its versions are removed at the store. Keys that are written there directly stay unlisted.

# The copy of an SSE-S3 object is stored unencrypted

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** On MinIO, the default encryption of the trash's bucket was removed while a worker ran. The copy of a deleted SSE-S3 object was then plaintext on the
store's disk, and its restored object had no encryption. Both are encrypted if the default stays, and on 0.2.0.

**Cause.** `encryptsByDefault` in `internal/worker/trash/location.go` keeps the result of one probe until the worker stops. `sendCopy` then names no encryption, and nothing checks the copy.

**Fix.** A copy names SSE-S3 unless the probe has found a default KMS key. A copy that names nothing is checked by a HEAD. If it is unencrypted, it is written again with SSE-S3, and the worker forgets the default.
If the check or the second write fails, the copy is deleted and the mutation fails.

Checking every copy that relies on a default was rejected: Amazon S3 has one on every bucket, so each copy would take two requests of the rate limit.

**Test.** `TestCopyIsEncryptedAfterDefaultIsRemoved` fails for both defaults without the fix. The tester's script passes on MinIO.

**Cost.** One HEAD for each copy of an SSE-S3 object to a bucket with a default KMS key. The copies that run when that default is removed are unencrypted until their second write.
A default KMS key that is added later applies after a restart; until then the copies have SSE-S3, as their sources do.

# The copy of an SSE-S3 object is stored unencrypted

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** On MinIO, the default encryption of the trash's bucket was removed while a worker ran. The copy of a deleted SSE-S3 object was then plaintext on the
store's disk, and its restored object had no encryption. Both are encrypted if the default stays, and on 0.2.0.

**Cause.** `encryptsByDefault` in `internal/worker/trash/location.go` keeps the result of one probe until the worker stops. `sendCopy` then names no encryption, and nothing checks the copy.

**State.** Open. Test: `TestKnownIssueCopyIsUnencryptedAfterDefaultIsRemoved`.

# On MinIO, the overwrite of a hidden key got 409 unless its ETag was cached

**Found by** the tester of the fixes of the write path: with `d/out` and `d/out/part` in the store, a PUT of the second got 409, but 200 after a HEAD. It came with the [check for hidden keys](minio-object-hides-directory.md).

**Cause.** The check took the worker's guess, `If-None-Match: *`, for a creation.

**Fix.** After a conflict, a HEAD looks for the key itself. If it exists, the write is sent, and the store evaluates its condition.

**Test.** `TestOverwriteOfHiddenKeyOnMinIOIsAccepted` fails without the fix. The tester's script holds.

**Cost.** One HEAD for each conflict.

# A killed job's partial file replaced a rerun's equal output on the mount

**Found by** the tester of the clients. A job was killed while it overwrote a file, a rerun stored the bytes of the last complete run, and the job's child wrote. `mv` then published the partial file.

**Cause.** The upload's only condition was the ETag of the version at the open, which the rerun's has too. The close of a killed `command > file` had the same gap.

**Fix** (`needsExactBase` in `internal/cli/fuse/sharedfile.go`). The overwrite of a killed job is compared with the store's whole fingerprint before its upload, and before a new open joins it.

**Test.** `TestNamespace/equal-rerun` failed before the fix. The tester's script holds, with a rerun on the same mount and through the CLI.

**Cost.** One sync and HEAD before such an upload.

**What remains.** Equal bytes within the second of the earlier version, or between that HEAD and the upload, look like no write. So do the bytes that the job itself has synced.

**Gaps of the fix.** The tester of these fixes found three. A lookup compared only the ETag, and so showed the partial file. And the base's Last-Modified was unknown if a reader had kept the file open since this mount's
upload, or after a rename. It is now taken from the next open for writing, and from the copy. `TestNamespace/equal-rerun-and-lookup` and `equal-rerun-after-own-write` failed before that.

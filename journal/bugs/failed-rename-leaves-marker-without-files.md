# A failed rename of a directory leaves a commit marker without its files

**Found by** the tester of the mount's renames. It is open, and came with the [removal of a failed rename's copies](concurrent-directory-renames-lost-files.md).

**How it showed.** On a bucket with SSE-KMS, the response to the copy of `_SUCCESS` was lost once. The rename returned `EIO`, another mount listed only `_SUCCESS` in the destination,
and a repetition got `ENOTEMPTY`. The source stayed complete. Without SSE-KMS it takes a copy that fails at every attempt and is applied later. Release 0.2.0 left a complete destination in both cases.

**Cause.** `Mover.RemoveCopies` deletes a copy of unknown outcome by its source's ETag, and takes a failed precondition or an absent key for its removal. It then deletes the files that the marker publishes.
It should remove nothing while a marker's copy has an unknown outcome.

It also names its other copies only by ETag. So it deletes a file that another client has since written there with the same bytes, and whose write was acknowledged. The source still has those bytes.

**Tests.** `TestKnownIssueLostMarkerCopyResponseWithKMS`, and `late-marker-copy` and `equal-write-of-destination` of `TestKnownIssuesOfInterruptedRenames`.

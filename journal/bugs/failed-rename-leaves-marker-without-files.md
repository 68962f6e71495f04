# A failed rename of a directory leaves a commit marker without its files

**Found by** the tester of the mount's renames. It came with the [removal of a failed rename's copies](concurrent-directory-renames-lost-files.md).

**How it showed.** On a bucket with SSE-KMS, the response to the copy of `_SUCCESS` was lost once. The rename returned `EIO`, another mount listed only `_SUCCESS` in the destination,
and a repetition got `ENOTEMPTY`. The source stayed complete. Without SSE-KMS it takes a copy that fails at every attempt and is applied later. Release 0.2.0 left a complete destination in both cases.

**Cause.** `Mover.RemoveCopies` deleted a copy of unknown outcome by its source's ETag, and took a failed precondition or an absent key for its removal. It then deleted the files that the marker publishes.

It also named its other copies only by ETag. So it deleted a file that another client had since written there with the same bytes, and whose write was acknowledged. The source still has those bytes.

**Fix.** `RemoveCopies` removes nothing while a marker's copy has an unknown outcome, and never deletes a copy of unknown outcome. It deletes another copy only if the destination has its ETag and
no later Last-Modified, under `IfSameWrite`. It stops at the first replaced copy, so a marker that another client has rewritten keeps its files too.

**Cost.** After a marker's copy of unknown outcome, the repetition gets `ENOTEMPTY`, as in 0.2.0. Each removal has one more sync and HEAD, and each multipart copy one more stat. I did not time them, or run a multipart copy.

**Still open.** An equal write in the second of the copy has the same ETag and Last-Modified, so it is deleted (`TestKnownIssuesOfInterruptedRenames/equal-write-in-same-second`).

**Tests.** `TestLostMarkerCopyResponseWithKMS`, and `late-marker-copy`, `equal-write-of-destination` and `rewritten-marker` of `TestFailedRenameRemovesOnlyItsCopies`, failed without the fix.
The marked test of the equal write failed the marker's copy with 500, which the first rule alone would have passed. It now uses 403.

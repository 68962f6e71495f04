# A move deleted a version that it had not copied

**Found by** the tester of the mount and the tester of the open leads. The manual admitted the case of stores without a conditional DELETE.

**How it showed.** During the rename of a large directory, a file that was moved back vanished under both names, a file that went from
A to B to A or got new metadata lost its last version, and a late write of the old name replaced a destination that clients had seen.

**Cause.** The copy had no source condition, the delete used the listed ETag, and a changed source was copied again. The mount and the sidecar each
had their own procedure.

**Fix.** `transfer.Mover` is the one procedure. It syncs each source, copies under that ETag, and after all copies deletes a source only if its
ETag, Last-Modified and attributes are unchanged. A changed source stays. Comparing before the delete only narrows the race of a move back,
because the store compares nothing but the ETag. So a copy that leaves its destination's ETag unchanged is repeated as a multipart copy, which
the other move's pending DELETE does not match. That also worked on versitygw, for an empty file too.

On a store without a conditional DELETE, a source that changes after the comparison cannot be told from an unchanged one. Python's move
refuses there before it copies, unless the workers have `--allow-unconditional-writes`. It finds out by deleting an absent key.

**Wrong guess.** The first version repeated a DELETE whose outcome was unknown. The first attempt could then remove a file that had been moved back.

**Tests.** `TestMover` and `TestDeleteVersionOnStoreWithoutConditionalDelete`; their cases failed with the rules taken out. A multipart copy takes its attributes from a
HEAD after a sync. On versitygw it carried metadata that a direct self-copy had just replaced, under an unchanged fingerprint.

**Cost.** Two syncs with HEADs and a stat per file, and in Python one more DELETE per call: 200 moves took 3.3 to 3.6 s instead of 2.0 s on an emulator without latency.
A move onto identical bytes gives a multipart ETag, and reads the source's tags. It fails, and keeps the source, if that has tags, if the store denies
`s3:GetObjectTagging`, or if the worker is of an earlier release.

## A store whose copies keep the ETag of one part

There the copy and its multipart repetition both got the replaced ETag, so the pending DELETE removed the file that was moved back. `CopyIf` now has a third layout for every size:
two parts above 8 MiB, and otherwise a read and one PUT. `TestMoveBackOnStoreThatKeepsETags` failed without it, on the emulator with `--store-keeps-etag-on-copy`.
It costs a transfer of up to 8 MiB through the client, in that case only.

## What remains

A rewrite of equal bytes between the last comparison and the DELETE is deleted, with its metadata. The destination has its bytes. An unchanged source and such a rewrite
cannot be told apart: the ETag is equal, a DELETE on a general purpose bucket compares nothing else, and its response does not say what it has removed.
Refusing would refuse every move.

| Considered | Why it does not help |
|---|---|
| Giving the source a unique ETag first | That write has the same condition, and replaces the rewrite's metadata |
| Comparing under the owner's lock of the path | A direct write takes no lock |
| Deleting a version ID | Only a versioned bucket has one, and deleting it destroys history and uncovers the version before |

`TestMover/known_issue:_keeps_a_rewrite_of_equal_bytes` shows it.

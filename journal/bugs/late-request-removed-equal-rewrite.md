# A late DELETE removed an acknowledged write of the same bytes

**Found by** the tester of the leads (twice) and the tester of the mount.

**How it showed.** The store answered a DELETE with 500 and applied it late. boto3's retry and a PUT of the same bytes succeeded, and the file
then vanished with no copy. An `unlink` of `_SUCCESS` succeeded with its DELETE pending, which removed the next `_SUCCESS`. After one slow DELETE,
four successful renames left a file under no name. A move also deleted a rewrite of its source that had only new metadata.

**Cause.** The only fence of a late request was `If-Match`, and equal bytes have an equal ETag. A worker forgot a request when its call ended.

**Fix.**

- A worker keeps each request that the store can still apply: until its answer, or for 15 minutes after an unknown outcome, which is how long S3 accepts a signature.
- If a write gets an ETag that such a request names, the worker copies the object onto itself in another part layout before it acknowledges.
  The check uses the ETag in the store's response, so it is the same for a PUT, a stream, a copy, a completion and a restore, and assumes no MD5.
- A late PUT of unchanged bytes and options cannot harm its own repetition, so that keeps its ETag.
- `unlink` and a move take absence for success only after the path's current owner has recorded their delete. That carries it across a takeover.
- A worker that runs a mutation for another owner reports an unknown outcome to it, and asks it about the ETag of each write. The first version lacked this, and the test
  with a paused worker still lost the file.
- A move's delete names the whole write. The worker compares Last-Modified and the attributes with a HEAD of its own, and counts the DELETE as sent from before that HEAD.

**Options that were rejected, by reasoning.**

| Option | Why not |
|---|---|
| Refuse the ETag for 15 minutes | One 500 would keep a job from writing `_SUCCESS` for that long. |
| Settle the request with a HEAD or a second DELETE | An absent key does not show whose request removed it. The first can still be queued. |
| Choose the layout before the write | The ETag of a stream or a copy is unknown until it ends, and a completion's parts are fixed. |
| Delete the mount's inference from absence | A directory would be locked for 11 s beside a paused worker, one lost response would fail a rename, and the error would not protect the next write. |

**What stays open.**

- *A change of owner* (`TestKnownIssueLateDeleteCrossesATakeover`). Take two histories: the previous owner crashed before it sent a DELETE, or just after, and
  the store holds that request. The new owner and the store's readers see the same in both, and an S3 client never learns the ETag that was named. Only a durable
  record before every delete and overwrite, read by every write, separates them. The alternative is to refuse all writes for 15 minutes after each takeover, since the
  new owner does not know which layout is safe. Records are not handed over in a planned change of the ring either. That could be built, and was not.
- *A late creation after a delete* (`TestKnownIssueLateCreationUndoesADelete`). `If-None-Match: *` matches every absence, and an absence has no layout. A dropped PUT and a
  queued one look the same, so the only fence is to refuse the delete for 15 minutes. That would fail every rename of a temporary file after one 500, to prevent the return of a
  file, which loses no bytes.
- *A direct write* of the same bytes passes no worker (`TestMover/known_issue:_deletes_an_equal_direct_rewrite`), and a store that ignores conditions has no fence (`TestKnownIssuesOfStores/LateDelete`).
- *No layout is left* (`TestKnownIssueTwoFailedDeletesBlockEqualBytes`), which costs availability. I had guessed that two unknown outcomes for the same small content of one key were too rare
  to meet. The mount's differential test, which fails every fifth call on three names, met them in 7 of 40 seeds of its mixed workload, always with an empty file. A part below 5 MiB must be the last, so there is no third ETag.
  Sending overwrites as uploads would let an abort settle them, but in three of those eight cases the second request was a DELETE, which nothing revokes. Acknowledging anyway would be the original bug.
  So the write fails. That test at first skipped the directory after such a refusal, which a check found too weak. It now accepts a refusal only for a key and content for which
  the store has failed requests in two of its calls, checks that the key has its previous or its new content and every other file is intact, and goes on in the same directory.

**Tests.** `TestRewriteOfEqualBytesSurvivesALateRequest` (12 cases), `TestWriteSurvivesAnUnansweredDelete`, `TestDeleteOfOneWriteSparesARewrite`,
`TestRewriteSurvivesAnUnlinkAtPausedWorker` and two cases of `TestMover`. One of those had asserted the loss, as "the same as the store". The testers' three scripts hold.

**Cost**, before the [two](refused-rewrite-is-acknowledged.md) later [fixes](records-of-late-requests-block-writes.md). Counted from the code, not timed. A write that no such request names takes no further request. One that is named takes about seven more, gets a multipart ETag, loses the client's choice of a
checksum algorithm, and leaves two versions in a versioned bucket. A completion also loses a canned ACL. An object of up to 5 MiB has only two layouts: after two unknown outcomes
that name both, a write of those bytes is stored and gets 500, until the older one expires. A worker with 32,768 unknown outcomes refuses overwrites and deletes until some expire.
A move's delete no longer takes a sync and a HEAD at the client.

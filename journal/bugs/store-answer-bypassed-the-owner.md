# A path went back after its tags were read, or after it was copied

**Found by** the testers of the metadata core, of S3, of histories and of the leads.

**How it showed.** After a direct write or delete of a cached key, GetObjectTagging returned the new tags or 404, and the next GET the old state. A copy stored the
source's new bytes, and a GET of the source returned the old ones. A read by `versionId` did the same. GetObjectAttributes' 404 was undone by a LIST in flight.

**Cause.** Each call that passes a store's answer on decided alone whether to tell the owner: tags never, a copy only if it was rejected, and GetObjectAttributes only
if the cache differed.

**Fix.** The worker that has the answer syncs the path before it replies, without comparing (`internal/worker/storeanswer.go`). That covers tags, attributes, the sources of
copies and part copies, the check before a change in place, and an upload that keeps metadata. The table test's rows also showed that a rejected restore from the trash lacked a sync.
A copy whose source cannot be synced reports an unknown outcome, since it was applied.

A read by `versionId` does not say that its version is current, so it may compare: it syncs unless the owner has that version.

**Options that were rejected.**

| Option | Why not |
|---|---|
| Sync only if the cache differs, as all three testers suggested | It has the race of [the deleted file](deleted-file-returned-after-404.md). The reviewer's trial returned 10 of 10 deleted files. |
| Sync in the client's router | It is one more round trip from the client. A client's sync also counts as a removal, which makes the directory dirty in every ancestor's listing. |
| Compare a `versionId` with `Peek` | A client that reads only by `versionId` never fills the owner's entry, so each read would sync, and each read of a marker its whole directory. |

**What is not covered.** `ProbePrefix` names no path, and is documented to leave the cache alone. A mount probes at every miss, so a sync of the prefix there would revoke whole directories.

**Tests.** `TestNoPathGoesBackAfterARevelation` sends each operation after a direct overwrite, creation and delete, and while a LIST is held. 43 of its cases fail on 0.2.0.
`TestEveryOperationHasARowOfRevelations` fails for an S3 operation or a router call without a row. The testers' five scripts hold.

**Cost.** One round for each such request. The path's next GET then took two store requests where it took none: a conditional GET, and the HEAD after its 304. So a server-side copy
of a cached dataset makes each file miss once. Medians of three alternating runs, on three workers and two busy cores:

| | Before | After |
|---|---|---|
| GetObjectTagging | 22.8, 22.6, 22.6 ms | 23.1, 26.0, 24.4 ms |
| GetObjectAttributes | 22.1, 22.3, 23.4 ms | 23.8, 25.0, 26.4 ms |
| CopyObject | 49.1, 50.6, 49.9 ms | 56.4, 64.7, 55.0 ms |

Not measured: each read of an earlier version syncs its path, and for a commit marker the marker's directory.

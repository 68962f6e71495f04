# Old attributes were shown forever

**Found by** the testers of the data path, the S3 endpoint and the operator's tools.

**How it showed.** Through every sync and staleness bound, reads showed:

- the old user metadata after an acknowledged self-copy on versitygw, which keeps the fingerprint;
- the old metadata after a rewrite of equal bytes, if the store stalled for 2.5 s or its `Date` was 2 s ahead;
- `STANDARD` after a lifecycle transition, once a GET had revalidated the file;
- no encryption headers after an upgrade, because the earlier release had not stored them.

The manual also excepted two multipart uploads with one fingerprint, and the archive tiers of Intelligent-Tiering.

**Cause.** Attributes became final 2 s after Last-Modified and went into the block cache, which nothing invalidated, not even a
later response that differed. A 304 has no storage class, and was taken for `STANDARD`.

**Fix.** Attributes follow the rules for a version, unless the fingerprint proves them; `docs/caching.md` has the four conditions.
A write, a sync of the path or a differing response removes final attributes too, and keeps the bytes. Revalidation is a HEAD.
Records and peers' blocks of earlier releases supply bytes and no attributes. Provisional attributes are now served as hits, renewed
in the background, and not ended when another path is added to their replica.

**Options.**

| Option | Why not |
|---|---|
| No multipart object is final | One HEAD per file and bound forever, for most large files and all procedural ones. A listing of the bucket's uploads proves that no second upload can complete. |
| Final attributes last only while the owner's entry or replica does | Each restart, ring change, new view and idle minute would cost a HEAD per file. |
| Keep the conditional GET, and the previous class | The owner has no previous class once its entry has expired. |
| A new format version of the disk tier | An upgrade would refetch every block. A marker in the Last-Modified field keeps the bytes, after a rollback too. |

**Tests.** `TestAttributesThatCanChangeEndWithTheirEntry`, `TestFinalAttributesEndWithASyncOrANewerResponse` and
`TestScriptResponseEndsOnlyWithTheRecordOfItsPath` failed with the old rules put back. Also `TestRevalidationForAReadReportsTheStorageClass`,
`TestRecordOfAnEarlierReleaseHasBytesAndNoAttributes` and `TestProbeSelfCopy`. The testers' five cases now hold.

**Cost.** `ringcache bench --duration 30s`, three workers of 2 GiB, one run each, side by side on shared cores. None had an error or a wrong answer.

| Protocol | Store requests per 1,000 operations, before and after | HEADs | Worker CPU per operation |
|---|---|---|---|
| Native | 4.25, 4.55 | 50, 108 | 105, 102 µs |
| S3 | 5.19, 5.45 | 193, 250 | 254, 255 µs |

That benchmark reads old files. Over S3, a file whose attributes are not final takes a HEAD per staleness bound while it is in use,
and after an upgrade each cached file takes one. The first read of an overwritten file takes a HEAD and a GET in place of one GET.
A worker starts 0.25 to 1 s later.

**What remains.** A single PUT that the store applies over 15 minutes after its Last-Modified, with the bytes and Last-Modified of an
earlier one, is taken for that one if it bypasses the cache.

## A prefix sync did not end final attributes

**How it showed.** A proxy changed a header of old objects without a write. S3 reads kept the old header through a sync of their prefix.

**Cause.** That sync reached only the workers that shared the prefix at the time, and final attributes outlast every registration. The same
mistake was in three more places, found by reading: a worker that was down during a sync found the attributes on its disk, a path's former
owner kept them through a sync at another owner, and a response that a sync had overtaken was cached afterwards.

**Fix.** Rule R16. A client's prefix sync is announced to every member, which keeps its time in a log of at most 1,024 key ranges. A record
has the start of its store request and an ID of the process. It is shown only if no announcement, join or other owner can have followed.
Attributes no longer move between workers. The sync of a commit marker is not announced, because it publishes only writes.

**Rejected,** both without building them. A log of syncs in the store would keep attributes through restarts, but a prefix sync would then need
the store and a contended PUT. A log that a joiner copies from members needs a clock that records can be compared by across processes.

**Tests.** `TestPrefixSyncEndsFinalAttributes` in `test/e2e` failed without the fix. Also `TestScriptFinalAttributesEndOnlyWithAPossibleSync`,
`TestAttributesOnDiskEndWithARestartOrTheirRemoval`, `TestFinalAttributesEndWithASyncThatOvertakesTheirResponse`, a check in a quarter of the
simulator's seeds, and four mutations.

**Cost.** Over S3, one HEAD for each file after its owner's restart, at a new owner, and after a sync of its prefix. A prefix sync takes two more
messages for each other member: with a listing, 206 on 100 simulated workers, where the limit was 10. It also waits for a paused member's
removal. Three tests of those costs were changed by exactly these amounts. Each S3 hit takes the protocol's shared lock once more, which was not measured.

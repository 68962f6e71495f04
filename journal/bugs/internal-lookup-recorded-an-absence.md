# A lookup that no client saw hid a later file

**Found by** the testers of the metadata core and of S3.

**How it showed.** A job read a deleted key's earlier version by `versionId`, wrote it back directly, and got 404. And prefetches of a missing file kept one old
404 alive for six staleness bounds, so the first read after its upload got 404.

**Cause.** Three internal steps called the client's lookup, which records or renews an absence (R13): the prefetch's guess, the search for a version's cached bytes, and
GetObjectAttributes' comparison.

**Fix.** Only a lookup whose answer a client receives may call it. The guess uses `Peek`, and only a version that exists, because `Peek` also returns expired absences. A read by
`versionId` asks the owner with `GuessVersion`, and reads blocks by version, which takes no lookup. The comparison [is gone](store-answer-bypassed-the-owner.md).
The review proposed to stop caching reads by `versionId`, but some clients read that way throughout.

**Tests.** `TestServersLookUpOnlyForTheirClients` type-checks the servers and lists every caller of a lookup. On 0.2.0 it names exactly those three.
`TestNoPathGoesBackAfterARevelation` has `VersionReadRecordsNoAbsence`, which fails on 0.2.0, and `VersionReadIsCached`. Both testers' scripts hold.

**Cost.** Counted from the code: a prefetch of a file whose absence is cached takes a HEAD.

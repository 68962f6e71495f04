# `trash purge` succeeded and left a key's name, or versions of its copies

**Found by** the tester of recorded suspicions (the name), and by a review of the manual (the versions).

**How it showed.** A delete of a hashed key failed at its copy. After the manual's three steps, a `.path` record still held `data/users/42//alice@example.com`.
If the trash's bucket had versioning, a purge only added delete markers.

**Cause.** A purge visited copies, and a record is written before its copy. Versioning was only a warning at the worker's start.

**Fix.** The last page of each shard's purge also removes the selected records that have no copy, with their unfinished uploads. If the bucket has had versioning, it then lists the
versions, and fails while a noncurrent one or a delete marker has a selected name. The name of a hashed copy does not tell its path, so any such version of that bucket counts.
The response to the DELETE would show versioning without a further permission, but only once: the next purge would find nothing, and succeed.

Refusing to start on such a bucket was rejected, because its lifecycle rule does erase the copies.

**Tests.** `TestPurgeRemovesRecordsWithoutCopies` and, on versitygw, `TestPurgeFailsWhileVersionsOfCopiesRemain` failed without the fix. The tester's script holds.

**Cost.** By counting: one LIST and one GetBucketVersioning more for each of the 16 shards. With versioning, two listings of versions each, which need `s3:ListBucketVersions`.
Without `s3:GetBucketVersioning`, a worker knows only of versioning that was enabled at its start.

# With versioning, a purge leaves current copies

**Found by** the tester of the fixes of access and erasure. It is new with [the check of versions](purge-left-names-and-versions.md).

**How it showed.** The trash's bucket had versioning. `trash purge` failed and named only noncurrent versions, but 20 to 128 of 200 copies were still current. On MinIO, 28 remained after four purges.

**Cause.** `Client.visitTrash` cancels the other shards when the first returns `ErrVersionsRemain`.

**Fix.** No shard's failure cancels another. A listing that fails therefore waits for the other shards too.

**Test.** `TestVersionedPurgeFinishesEveryShard`, on versitygw, was the tester's marked test.

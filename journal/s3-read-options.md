# versionId, partNumber, GetObjectAttributes and the expected owner

All four got 501. Encryption, storage class, tags and checksums already reached the store (`object-properties.md`, `request-meaning.md`).

They share one call, `QueryStore`: one store request that neither uses nor changes the cache, at any worker, behind the same grants and the same check of the control prefix and the trash.
`checkReadOptions` sends each case to the store, a worker and a gateway, and requires one answer, on MinIO, versitygw and the emulator. Amazon S3 was not tried.

## versionId

| Option | Result |
|---|---|
| Put the version ID in the block key | It changes the disk format, placement and every message, for reads that are rare. Not built. |
| Read earlier versions under their ETag through the block cache | The cache holds one version of each block, so they would replace the current one. Not built. |
| Stream the store's response | A slow client would hold a store connection, and a gateway has no stream from a worker. Not built. |
| **A HEAD at the store; then the cache if it has that content, or else GETs of 8 MiB** | Chosen. One stream gets one GET at a time. |

The HEAD is never cached, so a deleted version is gone at once. The cache is asked without a condition, since a failed one would sync the path. If the path is overwritten during the
body, the rest comes from the store. Such a read is outside P2 and P6: it names its version, and can return one that plain reads do not yet see.

A store on a file system can build a path from the ID, so IDs with `..` segments, backslashes or `%` are refused. A store without versioning can ignore the parameter, so the response must repeat the ID.
Plain reads return no ID, because two versions can have one fingerprint, and a listing has none to refresh it with.

## partNumber

Part 1 of an object with a plain ETag is the object. Otherwise one HEAD locates the part, and the endpoint keeps that for the ETag, so a warm download takes no store request.
Guessing from the size of part 1 was rejected: parts can differ in size. The bytes must have the fingerprint for which the part was located, or the read restarts, and the read guard treats it as a range.

## GetObjectAttributes

The store answers. My first plan passed that through, which breaks P2: a client could see a new size, and then read the cached version. The endpoint therefore always asks for the ETag too, and syncs the path if the cache has another.

## The expected owner

A hit has no store request to carry the header, and ListBuckets gives a canonical ID where the header has an account. So the store is asked, with a HeadBucket that has the header.
Reads reuse an acceptance for 10 s, and one of them renews it after 5. A write asks each time, just before it. That is not atomic, but only the deletion of the bucket and its creation by another account fit between.
On S3, a worker whose `s3:ListBucket` is limited to prefixes is denied HeadBucket, and such requests then fail.

## Under load

For 25 s, four boto3 readers asked for parts of one key while two writers replaced it 87 times, through the cache and directly, and a worker was killed. All 131 bodies matched the part of their ETag.
Another 677 reads got the guard's 412 `ObjectChanged`, as ranges without `If-Match` do.

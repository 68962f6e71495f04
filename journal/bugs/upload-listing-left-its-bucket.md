# On MinIO, a key listed other buckets' multipart uploads

**Found by** the tester of the S3 endpoint.

**How it showed.** A key that may read one bucket sent ListMultipartUploads without a prefix, and got the key and ID of an upload in a denied bucket.

**Cause.** MinIO answers such a request with every bucket's uploads, and a row names no bucket. The workers' credentials reach all buckets.

**Fix.** A client gets only rows of listings that had a prefix. The listing without one only supplies candidates.

| How a row is confirmed | Result |
|---|---|
| A probe at start | It needs an upload in a second bucket, which a worker may not have. |
| ListParts for each row | A request per upload on every store, and one more permission |
| **A listing of its first character, and else of its whole key** | Chosen. A correct store takes one more listing per first character, and MinIO one per key. |

The read path lists whole buckets too, to learn which attributes are final. A foreign row only delays that, so it keeps the plain listing.

**Tests.** `TestUploadListingOnMinIOStaysInItsBucket` failed without the fix. `TestBucketUploadsAreConfirmedByFirstCharacter` counts the requests. The tester's script holds.

**Cost.** As in the table, only for a client's listing without a prefix.

# A server-side move stored a truncated copy and deleted its source

**Found by** the tester of the S3 endpoint (s3cmd, rclone) and the tester of earlier leads (s3fs with default settings, the AWS CLI).

**How it showed.** A cached file of 20 MiB was overwritten directly with 30 MiB. Seconds later, a move stored the first 20 MiB of the
new version, deleted the source and succeeded. `aws s3 mv` undid a direct change of metadata in the same way.

**Cause.** A client computes the parts' ranges and the metadata from its HEAD, which the cache answers, but the store copies its own
version. UploadPartCopy erased the guard's record of that HEAD, on an argument that holds only for a whole CopyObject.

**Fix.** A part copy keeps the record and compares it with a HEAD of the store: the ETag, and a hash of the attributes that a client
can set. So does a CopyObject that replaces attributes. A refusal syncs the source, and so does any copy that the store rejects for its
source, so the next attempt succeeds. A recursive move has its size from a listing, of which there was no record until [a later fix](listed-size-truncated-reads.md). For that case,
CompleteMultipartUpload is refused if the parts are a proper prefix of a source that was written directly within 15 minutes.

**Rejected.** `If-Match` on the shown ETag misses the change of metadata. Last-Modified in the record misses it on versitygw, and
refuses a harmless rewrite. A record for each listed key in the same table would evict all others.

**Wrong guess.** The first end-to-end tests passed without the check of the record. The test's store client sends two different
`User-Agent` headers, so it counted as two clients, and only the check at the completion had refused.

**Tests.** The cases `PartCopyOfOutdatedVersion`, `PartCopyWithOutdatedMetadata`, `PartCopyWithListedSize` and `RejectedCopySyncsSource` of
`TestHealthyCluster/Outdated` failed without the fix. `TestCopies` has the rules. The testers' three scripts hold: the move is refused and the
source stays, or the client's own retry moves the new version.

**Cost.** One store HEAD per part copy. A deliberate copy of only the start of a file that was just written directly needs
`x-amz-copy-source-if-match`.

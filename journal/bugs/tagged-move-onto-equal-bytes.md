# A move of a tagged object onto equal bytes fails after its copy

**Found by** the second tester of the clients' fixes.

**How it showed.** The move raises `NotImplemented`. The destination has been replaced, and the source is kept.

**Cause.** The copy is repeated as a multipart upload to change its ETag, so that a pending DELETE of an opposite move cannot remove it. No write through the cache accepts tags.

**Partial fix.** If both have the same single-part ETag, the tags are checked before the first copy, so the refusal changes nothing. The ETag of a multipart source's copy
cannot be predicted, and refusing every tagged source would fail moves that work.

**Open.** Omitting the second copy can lose the file, and making it would lose the tags. A fix needs tags in multipart uploads.

**Tests.** `TestKnownIssueTaggedObjectReplacesEqualBytes` is expected to fail. `TestTaggedObjectIsRefusedBeforeItReplacesEqualBytes` failed without the partial fix.

**Also considered.** A second copy from the source restores the tags, but with them the ETag that the pending DELETE matches. Waiting for that DELETE has no bound. Tagging the multipart copy afterwards needs a new call
in the native protocol, and `s3:PutObjectTagging` for the workers. None was built: the move fails loudly, and both objects keep their bytes.

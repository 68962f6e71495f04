# A move of a tagged object onto equal bytes fails after its copy

**Found by** the second tester of the clients' fixes.

**How it showed.** The move raises `NotImplemented`. The destination has been replaced, and the source is kept.

**Cause.** The copy is repeated as a multipart upload to change its ETag, so that a pending DELETE of an opposite move cannot remove it. No write through the cache accepts tags.

**Open.** Omitting the second copy can lose the file, and making it would lose the tags. A fix needs tags in multipart uploads.

**Tests.** `TestKnownIssueTaggedObjectReplacesEqualBytes` is expected to fail.

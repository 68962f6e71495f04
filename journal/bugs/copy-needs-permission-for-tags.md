# The release's store permissions do not allow a multipart copy

**Found by** the tester of the S3 fixes. It came with [the fix of dropped tags](tags-were-invented.md).

**How it showed.** With exactly the documented actions on MinIO, `aws s3 cp` of an untagged object of 9 MiB within the cache failed with a bare
`AccessDenied`. The release copied it.

**Cause.** The AWS CLI asks for the tags before a multipart copy. The workers now pass that request on, and lacked `s3:GetObjectTagging`.

**Not fixable without dropping tags.** Without that permission a worker cannot tell an untagged object from a tagged one:

- S3 sends `x-amz-tagging-count` only to a caller with the same permission, so its absence proves nothing.
- A probe of whether a store sends it anyway needs a tagged object, and so `s3:PutObjectTagging`, which these workers lack too.
- A CopyObject as a probe is a write, is limited to 5 GiB, and a store may copy without the tags.

An empty answer would let `aws s3 mv` lose tags again without an error.

**Change.** The error names the permission and the reason (`TestDeniedTagsNameThePermission`, which failed before). Granting it is an upgrade step.
The tester's script still reports the failure, and its control, which has the permission, passes.

# A multipart move dropped the tags

**Found by** the review of weakened promises.

**How it showed.** `aws s3 mv` of a tagged object of 20 MiB on versitygw succeeded, and the copy had no tags.

**Cause.** GetObjectTagging answered with an empty set, whatever the store had. The Go client's multipart copy never asked.

**Fix.** The request goes to the store. The AWS CLI then sends the tags with the upload, gets 501, and keeps its source. The Go client
refuses the multipart copy of a tagged source. A store that answers 501 has no tags.

**Tests.** `TestTagsAreTheBackends` and `TestMultipartCopyRefusesTaggedSource` failed without the fix. The move on versitygw now fails, and
that of an untagged object succeeds.

**Cost.** Workers need `s3:GetObjectTagging`. A large tagged object cannot be copied through the cache with its tags.

# A write destroys a file that has no ETag on versitygw

**Found by** the tester of the operator's tools, a model.

**How it showed.** versitygw keeps ETags in extended attributes. After a bucket's directory was restored by `tar` without `--xattrs`, the store served its files without an ETag. A PUT
through the cache then replaced such a file with status 200 and no copy in the trash, also with `If-None-Match: *` and under an immutable rule. Reads of the file, and
listings of its directory, got 503. With `--xattrs`, the copy was made or the write refused.

**Cause.** A write of an unknown path guesses that it is absent, and sends `If-None-Match: *` without a HEAD. versitygw accepts that condition for a file without an ETag. The
probe cannot create such a file, and the manual does not name the requirement.

**State.** Open. `TestKnownIssueWriteDestroysFileWithoutETag` shows it, and is marked as expected to fail.

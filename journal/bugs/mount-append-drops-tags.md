# An append on the mount drops the object's tags and storage class (open)

**Found by** the tester of the clients, on MinIO, and for tags on versitygw too.

**Cause.** A change in place uploads a new object, and no write through the cache carries tags or a storage class.

**No fix was built.** Keeping them needs writes that set tags under the workers' credentials, on which bucket policies can depend. Refusing, as a multipart copy does, would take a store request for every append,
and fail all of them in a bucket whose scanner tags every object.

**Test.** `TestKnownIssueAppendOnMountDropsTags` is marked as expected to fail.

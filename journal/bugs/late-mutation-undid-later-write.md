# An abandoned mutation undid a later acknowledged write

**Found by** the review of other stores, and reproduced on MinIO by the tester of restores.

**Cause.** A late request is harmless only because of its condition. MinIO and Ceph ignore conditions on some operations, which was a warning.
And a client's `If-Match: *` on a PUT, copy or Complete went to the store as it was, where it matches any later version.

**Fix.** `If-Match: *` is narrowed to an ETag for every kind, as it was for DELETE. A kind of mutation that the store cannot fence gets 501 unless
the workers have `--allow-unconditional-writes`. On a store where `If-Match` creates an absent key, that is every overwrite.

No fix can keep those writes: the store cannot tell a delayed DELETE from a new one, and the cache cannot tell a lost request from a delayed one.
`TestKnownIssuesOfStores/LateDelete` shows the loss with the flag.

**Tests.** `TestLatePutOfAnyVersionIsFenced` and `TestMutationsThatTheStoreCannotFenceNeedTheFlag`, which failed before. The tester's script expects
the abandoned request to be sent, and now stops at the 501.

**Cost.** By default, MinIO and Ceph take only reads and some writes. Where overwrites are refused, each creation takes a HEAD. `If-Match: *` can take one too.

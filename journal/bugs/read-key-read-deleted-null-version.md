# A read key read an erased object by `versionId=null`

**Found by** a review of the manual, and shown by the tester of recorded suspicions.

**How it showed.** An object predated its bucket's versioning. After `rm --permanent` and `evict`, a read-only key that was created later got its bytes with `versionId=null`.

**Cause.** A read by `versionId` needed only read access, whereas S3 has a separate permission. `null` is the one ID that nobody needs to be given.

**Fix.** `null` needs write access, as the trash does, unless a HEAD at the store finds that it is the current version. The S3 endpoint and the native call both check that.
Requiring write access for every `versionId` was rejected: version-aware readers use read keys, and any other ID was given to its reader.
Sending the read itself without the ID would save the HEAD, but a store that omits the ID from its response would then return a later version as `null`.

**Test.** `TestReadKeyGetsNullVersionOnlyWhileItIsCurrent`, on versitygw, failed without the fix on both interfaces. The tester's script holds.

**Cost.** One more HEAD for such a read by a key without write access, in a bucket that has had versioning. If a gateway's own key has no write access, each 8 MiB takes another.
That key gets 403 instead of 404 for the null version of an absent path.

# One lost reply stopped an appender on the mount for good

**Found by** the tester of the mount's fixes. The mount's connections were reset during one `fsync` of an `O_APPEND` descriptor, and the worker
completed the upload. Every later `fsync` gave `EIO` and stored nothing, 3 of 3 times. [An earlier fix](mount-misjudges-unknown-upload.md) caused it.

**Cause.** The mount took an append with the bytes of its failed upload for another client's if the owner remembered it as a write through the
cache. That follows only if the store's answer to the worker was lost. If the worker's answer was, the owner remembers the mount's own upload.

**Fix** (`internal/cli/fuse/uncertain.go`, `object.MayFollowAcknowledgement`). The mount continues from such a version if its upload ended with a lost
reply, or with a failed sync after the store's acknowledgement. It does not if it had seen another version before that upload. The two errors are
told by shared message prefixes, because a new code would not count as an unknown outcome for S3 clients and earlier releases.

Dropping the owner's check altogether was rejected: two mounts that append the same line during a fault of the store would lose one.

**Tests.** `TestNamespace/append-after-lost-reply` failed before the fix, and the script holds. `equal-append-before-lost-reply` and
`TestWritePath//equal-version` guard the refusals. The failed sync has no test on the mount.

## Equal appends counted as one

That left a loss: if the upload was not applied, and another client appended the same bytes to the same version, directly or after the mount's lost reply, the mount took that
append for its own. The bytes in the store are the same in both cases.

**Fix.** The upload of an append carries a random ID in its user metadata, `x-amz-meta-ringcache-append-id`, and the mount continues only from a version that has it. That replaced
the question to the owner and `MayFollowAcknowledgement`. The ID is new for each upload, because another appender keeps the metadata of the version that it extends.

**Tests.** `TestNamespace/equal-append` failed before the fix, and the three above pass unchanged. `append-with-full-metadata` covers S3's limit. `TestWritePath//attributes` now requires the ID.

**Cost.** An appended object has one more item of user metadata. If that would exceed 2 KiB, or the store drops it, an append whose reply is lost keeps failing with `EIO` until the file is reopened.

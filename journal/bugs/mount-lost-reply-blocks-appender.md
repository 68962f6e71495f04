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

**What remains.** If the upload was not applied, and another client appends the same bytes to the same version, directly or after the mount's lost
reply, the two appends count as one. The mount has reported `EIO` once by then. The store's state is the same in both cases, and only a token in the
user's metadata would tell them apart. `TestKnownIssuesOfMount/equal-append` shows the direct case.

**Cost.** The lost-reply case of that ambiguity, which was a refusal.

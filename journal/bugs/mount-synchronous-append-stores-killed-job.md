# A write with O_SYNC stored a killed job's partial file over a later write

**Found by** the tester of the clients. An appender had the file open with `O_SYNC` before a job overwrote it and was killed. Its next write replaced another client's version with the job's partial bytes.

**Cause.** [The restriction of killed overwrites](mount-killed-job-of-launcher.md) ran at `close` and `fsync`, but not at a synchronous write, or at the upload after the last close.

**Fix.** `fsync` and both of those now share `storeForWriterLocked` in `internal/cli/fuse/close.go`.

**Test.** `TestNamespace/synchronous-appender` failed before the fix, and the tester's script holds.

**Cost.** That write fails with `ESTALE`.

# A rename on the mount published the earlier bytes of an emptied file

**Found by** the tester of the mount's fixes. A program truncated a temporary file that an earlier run had left, wrote nothing, and renamed it
before its `close`. Until then the destination held the earlier run's bytes. The last release does the same.

**Cause.** `rename` stored its source like the close of a duplicate, which leaves an emptying for later.

**Fix** (`internal/cli/fuse/rename.go`). It stores the source as `fsync` does.

**Tests.** `TestWritePath//rename-of-emptied-file` failed before the fix, and the script holds. After each rename, the differential test now
requires the store to equal the local file.

**Cost.** The rename of a directory also stores the files in it that have just been truncated, as it does those that are half written.

# The child of a killed opener replaced the writes of other opens on its mount

**Found by** the developer of [the fix that caused it](orphan-kept-a-killed-overwrite-attached.md). A launcher opens a log with `O_TRUNC` and is killed before its
child writes. An append from another open was acknowledged, and the child's `close` replaced it.

**Cause.** The kill took the file from its path for good. Later opens got a second file, and the first was still an overwrite of any version.

**Fix** (`orphanedFile` in `internal/cli/fuse`). A change through the inherited descriptor gives the file its path again. If another open for writing has come first, the
path has two inodes that cannot be merged. The child's file then replaces only the version that it was opened on, and its `close` gives `ESTALE` otherwise.

**Tests.** `TestNamespace/writing-orphan` and `write-before-orphan` failed before the fix.

**Cost.** In the second case the child's output is dropped, with an error.

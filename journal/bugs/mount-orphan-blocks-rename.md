# A write by a killed job's child made the rerun's rename fail on the mount

**Found by** the tester of the mount's fixes. A job was killed while it overwrote `result.tmp`, a rerun stored that file, and the job's child wrote. Every `mv` then gave `ESTALE`.

**Cause.** A rename skipped an outdated file only until the next write to it. Then it tried to store the file, and returned the failed condition.

**Fix** (`storeForNonWriterLocked` in `internal/cli/fuse/close.go`). A rename skips a killed job's file if the path no longer names it or its version has been replaced, whatever was written since.

**Test.** `TestNamespace/rename-beside-writing-orphan` failed before the fix. The tester's script holds.

**Cost.** Only the child's `close` reports that its output was dropped.

**Undone, and fixed again.** That fix [lost the output of live jobs](mount-rename-drops-live-job.md), and was undone for a live writer. A killed job's writing child and a job whose launcher was killed make the same writes, but
differ in who renames. A rename now skips a live writer's superseded file if a signal has ended the opener itself, and neither the caller nor one of its ancestors has the descriptor. So a job that renames its own output, or runs `mv`, still
gets `ESTALE`. The test failed before that. It used to require `ESTALE` from an unrelated process, and now requires it from the holder and its child. The scripts of both bugs hold.

**Still open.** If a launcher opened the file, the kill of the job looks like that of a live job's idle child, and a rename or a reader's `fsync` fails until the writer closes the file or exits. `TestNamespace/killed-job-of-launcher`
required that `ESTALE`, as the tester of the clients noted. It now checks the data in either case, and then counts as an expected failure.

**A gap of the fix.** The tester of these fixes found that a rerun which renames before its `close` counted as a holder, because both files had one inode number. They now differ. `TestNamespace/rename-before-close` failed before that.

# A write by a killed job's child made the rerun's rename fail on the mount

**Found by** the tester of the mount's fixes. A job was killed while it overwrote `result.tmp`, a rerun stored that file, and the job's child wrote. Every `mv` then gave `ESTALE`.

**Cause.** A rename skipped an outdated file only until the next write to it. Then it tried to store the file, and returned the failed condition.

**Fix** (`storeForNonWriterLocked` in `internal/cli/fuse/close.go`). A rename skips a killed job's file if the path no longer names it or its version has been replaced, whatever was written since.

**Test.** `TestNamespace/rename-beside-writing-orphan` failed before the fix. The tester's script holds.

**Cost.** Only the child's `close` reports that its output was dropped.

**Open again.** That fix [lost the output of live jobs](mount-rename-drops-live-job.md), and is undone for a live writer. A killed job's writing child and a job whose launcher was killed make the same requests.
The rename fails until the child closes the file or exits. The test is marked as expected to fail.

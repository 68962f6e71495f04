# A live job's rename succeeded without its output on the mount

**Found by** the tester of the follow-up fixes, 3 of 3 times each for an append and an overwrite. A launcher opened the file for a job and closed its descriptor. The job terminated a process pool, wrote,
and renamed the file after another mount had written the path. The rename succeeded, and the final name had none of the job's rows.

**Cause.** [An earlier fix](mount-killed-job-of-launcher.md) took the kill of any idle child for the job's, and [another](mount-orphan-blocks-rename.md) let a rename skip such a job's file whatever was written since.

**Fix** (`storeForNonWriterLocked` in `internal/cli/fuse/close.go`). A rename, or a reader's `fsync`, never skips a file while a live process has unstored writes in it. It fails instead.

**Test.** `TestNamespace/rename-of-live-job` failed before the fix. The tester's script holds in both modes. `TestNamespace/rename-beside-writing-orphan` and the variant "only the child writes" of
`TestNamespace/killed-job-of-launcher` expected success without a live writer's bytes. They now require `ESTALE` and the same stored content.

**Cost.** A killed job's writing child [fails a rerun's rename](mount-orphan-blocks-rename.md) again, which has since been fixed if the job itself opened the file.

# A signal to one process discarded the file of another on the mount

**Found by** the tester of the mount's fixes. [The fix for dying writers](mount-dying-writer-replaces-file.md) caused all three symptoms.
In each, a parent opened an existing file with `O_TRUNC`, and a child wrote to it and was killed or crashed.

- The parent's `close` gave `EIO` and stored nothing. A Python job with a daemon process kept the previous run's log, 5 of 5 times.
- The path had two files. A synced append of another open was overwritten by the parent's next close, and no call failed.
- `rename` succeeded, and published the bytes from before the `O_TRUNC`.

**Cause.** The close of a killed writer marked the whole open as abandoned and detached its file from the path. It counted other opens,
but not other processes that held the same one. A later write revived the open without attaching it again, and `rename` skipped it.

**Fix** (`internal/cli/fuse/close.go`, `rename.go`). The killed process's close still stores nothing, but the file is detached only if `/proc`
shows no other holder. Any `close`, `fsync` or `rename` by a live process stores it, and so does the exit of its opener or of a writer. The
exit of a process that only inherited the descriptor does not: that is cleanup, and would replace a checkpoint with the half that a killed
trainer wrote. A holder that the search of `/proc` misses can replace only the version that it opened.

**Kept on purpose.** The tester also reported that Ctrl-C on `job | tee log` keeps the previous log, where the last release stored the
lines. The mount receives the same requests for that as for a half-written checkpoint, and a crash must never replace a good object with
a partial one. So an overwrite whose last holder is killed stays discarded, and the tester's script for it still reports the old log.
The upgrade step is to call `fsync` once, or to remove the old file first. `killed-overwriter` requires the discard.

**Tests.** `TestWritePath//close-after-killed-child`, `append-after-killed-child`, `rename-after-killed-child` and `close-after-killed-parent`
failed before the fix. The differential test no longer allows `EIO` from a close that follows a kill. The four scripts hold.
`killed-overwriter` required an append to miss the file while a child still held it, which is the second symptom. It now appends after the last
holder has ended, with and without a child.

**Cost.** A search of `/proc` at each close of a killed process that leaves changes unstored. A parent that closes the file after its
child has crashed stores the child's partial output, as does another writer that joins the file while any process holds it.

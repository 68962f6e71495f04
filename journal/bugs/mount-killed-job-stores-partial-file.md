# A killed job's partial file still replaced a good one on the mount

**Found by** the tester of the connectors, 3 of 3 times in each of four cases. The first three were gaps of [an earlier fix](orphan-kept-a-killed-overwrite-attached.md).

| Case | Cause | Fix | Test in `TestNamespace` |
|---|---|---|---|
| Two jobs overwrite one file and are killed, each leaving an idle pool. A later `mv` stored their bytes over a rerun's. | Each handle counted as the other's live writer | The file leaves its path once the openers and writers of all handles are killed | `two-killed-overwriters` |
| A child writes, and is killed after the opener | The opener's close returned early, and only it detached the file | The handle remembers that kill | `killed-orphan` |
| An orphan starts a command after the rerun | The command's close of the inherited descriptor counted as deliberate | After a kill, the close of a process that has not written stores only if it is the last | `command-of-orphan` |
| A job starts a command between its `O_TRUNC` and its first write, and is killed | That close counted as a shell's redirection, after which a killed command's output is stored | Another process's close counts so only if it keeps a duplicate | `command-before-first-write` |

Each test failed before the fix, and the tester's script holds.

**Cost.** A read of `/proc/PID/status` at every close of a descriptor that is open for writing. In the last case, a search of the closer's descriptors, for at most 100 ms. If the kernel blocks that, as it
can during `execve`, the file counts as not redirected: readers get the stored version until the next close, and a kill of all holders keeps it.

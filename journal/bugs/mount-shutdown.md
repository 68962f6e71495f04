# SIGTERM to a mount cut off a writer, or removed a newer mount

**Found by** the tester of the mount.

| Symptom | Cause | Fix | Test in `TestNamespace` |
|---|---|---|---|
| A writer with no unstored bytes at that instant got `ENOTCONN`, and the mount exited with 0 | It waited only for unstored bytes | It waits for every open for writing, and fails if one outlasts `--timeout` | `shutdown-with-writer` |
| After a lazy unmount, the old process removed the new mount, and files went to the local directory | It unmounted by path | It compares the device number first | `shutdown-under-newer-mount` |

Both tests failed before the fix, and both scripts hold.

**Cost.** An idle descriptor that is open for writing delays the exit by `--timeout`.

# A shutdown neither kept nor named the changes to a mapping

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** After SIGTERM with dirty pages in a shared mapping, the changes were nowhere, and the log did not name the file. Release 0.2.0 has this bug too.

**Cause.** Only the kernel had the pages, so the file did not count as changed.

**Fix.** Before it drops the open files, the shutdown has the pages written back, as a rename does. The child process for that now continues after a file that it cannot open.
The log also names each writer's file that seems unchanged, since a process can change its mapping after the write-back, and the write-back cannot reach a file that another client has replaced.

**Test.** `TestDroppedContent/mapping-at-shutdown` fails without the fix, and the tester's script holds.

**Cost.** Such a shutdown can take one more `--timeout`.

# A killed writer's exit waited one timeout for each file

**Found by** the tester who checked the fixes of the mount's closes.

**How it showed.** With held PUTs and `--timeout=2s`, the exit of a killed process with ten new files took 24 s. The manual promised one `--timeout`.

**Cause.** An exit sends one FLUSH after another, and each move to the trash had its own deadline.

**Fix.** The moves of one process share a deadline, and files after it are saved in `--spool-dir` at once. The key is the process ID, since the lock owner derives from a kernel address, which the next process can get.

**A second bug.** A shared deadline can also pass during an upload to a healthy store. The sibling then stayed, because its delete had the same deadline. That delete is now repeated in the background.

**Tests.** `TestDroppedContent/exit-in-outage` and `late-response` each fail without their fix. In the tester's script, the exit now takes 4 s, which includes the sync of ten saved files.

**Cost.** A process with very many files can leave some in `--spool-dir` instead of the trash.

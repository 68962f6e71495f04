# A shutdown waits for a killed writer's uploads

**Found by** the tester who [checked the background closes](check-of-sqlite-claims-and-background-closes.md). It is **open**.

**How it showed.** A writer of new files was killed while the store held PUTs, and the mount then got SIGTERM. With `--timeout=2s`, it saved the files and exited with status 0 after 62 s. After SIGKILL at 30 s, as from a service manager, no copy existed.
While the mount still dropped such files, it had saved them before the writer's exit, and ended at once.

**Cause.** `Release` waits for `killedCloses` while it holds `releases`, for which `waitForWriters` waits without a deadline. `checkFilesAreStored` also skips a file whose lock an upload holds.

**Tried.** With that wait before the lock, and a copy of each locked file in `--spool-dir`, the mount exited with status 1 after 4 s. That copy reads the spool without its lock.

**Test.** `TestKnownIssueShutdownWaitsForKilledWritersUploads`.

# A shutdown waits for a killed writer's uploads

**Found by** the tester who [checked the background closes](check-of-sqlite-claims-and-background-closes.md). It is fixed.

**How it showed.** A writer of new files was killed while the store held PUTs, and the mount then got SIGTERM. With `--timeout=2s`, it saved the files and exited with status 0 after 62 s. After SIGKILL at 30 s, as from a service manager, no copy existed.
While the mount still dropped such files, it had saved them before the writer's exit, and ended at once.

**Cause.** `Release` waited for `killedCloses` while it held `releases`, for which `waitForWriters` waits without a deadline. `checkFilesAreStored` also skipped a file whose lock an upload held.

**Fix.** That wait precedes the lock. An upload publishes its spool in `uploadingSpool`, and at its deadline the shutdown copies that to `--spool-dir`. The mount then exited with status 1 after 4 s, with a saved file.

**Not chosen.** The first patch read `sharedFile.spool` without the lock. That is a data race, and the field is nil while the lock's holder still downloads the file.

**Test.** `TestShutdownSavesKilledWritersUploads`.

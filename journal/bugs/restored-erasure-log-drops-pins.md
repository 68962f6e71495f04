# A restored `erasures.json` erases pinned blocks

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** A bucket was evicted, 40 MiB in it were pinned, and the control prefix was backed up. After an unrelated `evict`, the backup was restored. No pinned block remained, and no worker
logged it. The same happens if no worker runs during the restore, which the manual calls an ordinary restart. The blocks stay if that file is not restored, and on 0.2.0.

**Cause.** `applyErasureLog` and `readErasureCount` take a log that lacks the last applied entry for another history. The worker repeats every entry as a missed one, which spares no pin.

**Fix.** A worker, and the file `erasure-count` of each directory, keeps the IDs of the last 2,048 applied erasures, whichever log had them. In any log, it continues after the last entry that it knows.
It reads the files even if it starts without a log, because a restore can follow. No release has had the earlier format of the file.

A worker that drops its whole cache, because the log no longer has the paths that it has missed, now logs a warning with both limits.

**Tests.** `TestRestoredErasureLogKeepsPins` fails if the known IDs are ignored, and `TestErasureOfAllBlocksIsLogged` without the warning. The tester's script keeps 40 of 40 MiB.

**Cost.** The file has up to about 60 KB, and is written at each erasure.

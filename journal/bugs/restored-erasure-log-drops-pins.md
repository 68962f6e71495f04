# A restored `erasures.json` erases pinned blocks

**Found by** the tester of the fixes of the operator's tools, a model.

**How it showed.** A bucket was evicted, 40 MiB in it were pinned, and the control prefix was backed up. After an unrelated `evict`, the backup was restored. No pinned block remained, and no worker
logged it. The same happens if no worker runs during the restore, which the manual calls an ordinary restart. The blocks stay if that file is not restored, and on 0.2.0.

**Cause.** `applyErasureLog` and `readErasureCount` take a log that lacks the last applied entry for another history. The worker repeats every entry as a missed one, which spares no pin.

**State.** Open. Test: `TestKnownIssueRestoredErasureLogDropsPins`.

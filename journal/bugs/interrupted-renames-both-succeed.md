# Two renames of one source both succeed after a store error, a rewrite or a pause

**Found by** the tester of the mount's renames. It is open, and is also in release 0.2.0. The author of [the fix for files](two-renames-of-one-file-succeeded.md) had predicted the first two cases.

| Source | How it showed | Cause | Test |
|---|---|---|---|
| File | The first DELETE got one 500 and was not applied. The second was applied. Under load with killed workers and store errors, three renames of one file succeeded. | After an unknown outcome, an absent source counts as the rename's own deletion. | `TestKnownIssuesOfInterruptedRenames/failed-delete` |
| File | A producer wrote the name again between the two DELETEs. Both renames got the first job. | `deleteCopiedVersion` takes a failed precondition for an overwrite after its own move. | `TestKnownIssuesOfInterruptedRenames/rewritten-source` |
| Directory | A mount was paused for 20 s during its deletions. Another renamed the same directory, and got 68 of its 100 files. | `Mover.Move` does not check the claims after the copies, and `renameDirectory` ignores `WasSourceAbsent`. | `TestKnownIssueRenameIsPausedDuringDeletions` |

No bytes were lost. The manual's "Of several renames of one file, one succeeds" has no such exception.

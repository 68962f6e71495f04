# Two renames of one source both succeeded after a store error, a rewrite or a pause

**Found by** the tester of the mount's renames. Release 0.2.0 has it too. The author of [the fix for files](two-renames-of-one-file-succeeded.md) had predicted the first two cases. No bytes were lost.

## A failed DELETE

**How it showed.** The first rename's DELETE got one 500 and was not applied. The second's was applied. Under load with killed workers and store errors, three renames of one file succeeded.

**Cause.** After an unknown outcome, an absent source counted as the rename's own deletion. `EIO` for every such case would fail a checkpoint after one lost response.

**Fix.** The store shows the same in both histories, but the path's owner does not: it has seen another request with the same `If-Match` succeed. It marks its record of the failed request,
and the move asks for that mark after it has found the source absent. It then reports its 500. That costs one more call to the owner, only after an unknown outcome.

**Wrong guess.** I first marked only requests that had already failed, and the test still failed. A request that is still unanswered needs the mark too.

**Open.** If the second DELETE's outcome is unknown too, or the owner has restarted, neither is marked: `TestKnownIssuesOfInterruptedRenames/two-failed-deletes`.

## A rewritten source

**How it showed.** A producer wrote the name again between the two DELETEs. Both renames got the first job.

**Cause.** A failed precondition counted as an overwrite after the rename. The same follows another rename and a new write.

**Fix.** The rename of a file succeeds only if it has deleted the version that it copied. Otherwise it fails with `EIO`, and both the copy and the new version stay. My first choice, `EBUSY`, would have told callers such as `verify` that nothing was stored.
Moving the new version too would also give a valid order, but it would overwrite the copy, which can be the only one of the first version.

**Cost.** A rename that races with an overwrite of its source now fails, although its destination has the earlier version.

`TestOneOfTwoInterruptedRenamesSucceeds` fails in both cases without the fixes.

## A paused rename of a directory

Open: `TestKnownIssueRenameIsPausedDuringDeletions`. A mount was paused for 20 s during its deletions. Another took the expired claim, renamed the same directory, and got 68 of its 100 files.
These options are by reading, and none was built.

| Option | Flaw |
|---|---|
| The paused rename checks its claims after the deletions, and fails | The marked test would hold. But the rename with all files would fail and the one with a part succeed, and the first caller's cleanup would delete the only complete copy. |
| Whoever takes an expired claim on a source fails | Its repetition gets the same part. A lasting refusal would also block a job that writes the directory again after a crash. |
| The claim lists the copied versions, and its next holder finishes those deletions | This would be right. It needs a new stored format, with up to 10,000 versions in a claim that is never swept. |

# A returning worker restored removed pins

**Found by** the tester of the operator's tools.

**How it showed.** A worker was stopped during an `unpin` and 1,200 later ones. At its return, the first pin came back on every worker.

**Cause.** Workers merge their rules, and remember only the last 1,024 removals.

**Fix.** A worker with that many has every pin that is older than all of them, unless it was removed. So a merge drops such a pin if that worker lacks it.
Remembering every removal would let the exchange of each second grow without limit. The file's format is unchanged.

**Test.** `TestForgottenRemovalDoesNotRestorePin` failed without the fix. The tester's script holds.

**Cost.** By reasoning: if every running worker has lost its data directory, and an earlier one with 1,024 removals returns, its rules replace the pins made since.

# A returning worker restores removed pins (open)

**Found by** the tester of the operator's tools.

**How it shows.** A worker was stopped during an `unpin` and 1,200 later ones. At its return, the first pin came back on every worker.

**Cause.** Workers merge their rules, and remember only the last 1,024 removals.

**Failed attempt.** A merge dropped a pin that was older than all 1,024 removals of a worker that lacked it. The tester of the cluster's fixes then lost
acknowledged pins: one that was made on a new worker while the others were stopped, and 18 of 230 beside concurrent unpins of other prefixes. A revision does not
show whether a worker has ever had a pin, so both cases have the same rules. Losing a pin is worse, and the attempt is undone.
Remembering every removal would let the exchange of each second grow without limit.

**Tests.** `TestRemovalsOfOtherPrefixesKeepPin` failed with the attempt, and that tester's script holds without it.
`TestKnownIssueForgottenRemovalRestoresPin` shows the open bug.

**It needs no stopped worker.** A later tester ran unpins beside concurrent unpins of 1,024 other prefixes: 28 of 109 and 24 of 110 acknowledged ones were undone, and none with 500 prefixes. `64f86ac` has it too.
A worker forgets the removal before every other has it, and the next exchange brings the pin back. No further fix was tried, for lack of time. `TestKnownIssueConcurrentUnpinsRestorePin` shows it.

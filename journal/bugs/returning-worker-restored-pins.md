# A returning worker restored removed pins

**Found by** the tester of the operator's tools.

**How it showed.** A worker was stopped during an `unpin` and 1,200 later ones. At its return, the first pin came back on every worker.

**Cause.** Workers merge their rules, and remember only the last 1,024 removals.

**Failed attempt.** A merge dropped a pin that was older than all 1,024 removals of a worker that lacked it. The tester of the cluster's fixes then lost
acknowledged pins: one that was made on a new worker while the others were stopped, and 18 of 230 beside concurrent unpins of other prefixes. A revision does not
show whether a worker has ever had a pin, so both cases have the same rules. Losing a pin is worse, and the attempt is undone.
Remembering every removal would let the exchange of each second grow without limit.

**It needed no stopped worker.** A later tester ran unpins beside concurrent unpins of 1,024 other prefixes: 28 of 109 and 24 of 110 acknowledged ones were undone, and none with 500 prefixes. `64f86ac` has it too.
A worker forgot the removal before every other had it, and the next exchange brought the pin back.

**Fix.** A pin names the process that has made it, and each worker keeps a version vector: the highest revision that it has merged from each such process. A worker whose vector covers a pin that it
lacks has seen the removal, so the merge drops the pin. A pin that it has never had is not covered, and stays, which is what the failed attempt could not tell.

The vector's entries are encoded as removals of the prefix `/`, with one more field, so `pins.json` and the exchange keep their formats. A process adopts the pins of an earlier release at its start.

**Rejected.** Keeping every removal on disk, and sending only those that a peer needs, grows with each unpin, and fails once the workers that had a removal are replaced.

**Tests.** `TestForgottenRemovalDoesNotRestorePin` replaces the two tests of the known issue. `TestRemovalsOfOtherPrefixesKeepPin`, which failed with the earlier attempt, and
`TestWorkersConvergeOnTheLastChangeOfEachPrefix` guard the other side. With real processes, 0 of 102 and 0 of 107 unpins were undone, and 0 of 146 pins lost. A rolling upgrade from `3d9db61`, a stopped worker
during 1,326 unpins, a rollback and a second upgrade each left the expected pins.

**Cost.** One more rule in each exchange for each process that has made a pin.

**Limit.** The vector keeps the last 16,384 such processes, so that the exchange stays under the limit of a request. An older pin can return as before (`TestKnownIssueForgottenOriginRestoresPin`).

# An emptied control prefix left two peer secrets

**Found by** the tester of the operator's tools.

**How it showed.** The control prefix was emptied while one worker restarted. It served alone, and the other two stayed `joining` for good,
with no stated cause.

**Cause.** The restarted worker generated a secret before the others had restored theirs. They ignored the 412 of their restore, and read the
secret only at start.

**Fix.** A worker reads the secret again after a failed restore, a new cluster ID or a liveness probe. If it differs, the worker logs that,
drains and starts again within its process. An exit would have left a cluster without a supervisor with one worker.

**Test.** `TestWorkersFollowReplacedPeerSecret` failed without the fix. A running client now [refuses](other-cluster-at-reused-address.md) that new ring until it is restarted. The tester's script holds.

**Cost.** One GET per worker at its start, and at each of those events.

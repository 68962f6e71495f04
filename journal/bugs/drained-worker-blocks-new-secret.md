# A drained worker kept an idle client from following a new peer secret

**Found by** the tester of the cluster fixes. The bug was never released.

**How it showed.** One worker was drained and left running, and the others restarted with a new peer secret. 12 of 12 GETs through an idle gateway failed with 503.

**Cause.** Any answer of a former member ruled out [another identity](other-cluster-at-reused-address.md), even the error of one that is in no ring.
A drained worker keeps its secret, so it answered without end.

**Fix.** That error does not count if the new ring has the known cluster ID and store. Otherwise it still does, since the worker can be joining
while another cluster has an endpoint's address.

**Test.** The case "new peer secret beside a drained worker" of `TestRouterChangesIdentityOnlyIfItsClusterIsGone` failed without the fix. The tester's script holds.

**Cost.** None known. If the whole control prefix is emptied, drained workers must still be stopped.

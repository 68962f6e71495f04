# A backup at a former store URL got a client's writes

**Found by** the tester of the operator's tools. It came from the fix for [idle clients](idle-client-missed-two-changes.md).

**How it showed.** The store moved to a new URL by a rolling restart, which a gateway followed. The workers were stopped, an earlier backup was restored at the former URL, and a worker
started on it at a freed address. The gateway's PUT got 200, and only the copy had it.

**Cause.** A client took an equal origin ID in place of a store endpoint in common. The backup has that ID, and a worker at the backup's own endpoint keeps it.

**Fix.** That part of the earlier fix is undone: a ring without a store endpoint in common is refused, whatever its origin.

**Rejected.** Requiring a later epoch fails once the copy has had a few restarts. A client that remembers its former endpoints knows none if it started after the move. A count of
endpoint changes in the ring document would give the direction of a move, but needs another format.

**Test.** The case "backup at a former store endpoint" of `TestIdleRouterFollowsItsOrigin` failed without the fix. It has the inputs of a case that expected the client to follow, which it replaces.
The tester's script now gets 503 with the cause.

**Cost.** A client that makes no request from a rolling change of every store endpoint until after a restart of all workers gets the same answers, and must be restarted
(`TestKnownIssueIdleClientMissesMoveOfItsStore`).

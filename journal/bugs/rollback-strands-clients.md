# A rollback stranded clients that had an endpoint without a worker

**Found by** the tester of the cluster fixes. The bug was never released.

**How it showed.** A client had four endpoints for three workers. After a rollback to the earlier release, all of its requests failed with 503 or `EIO`.

**Cause.** A rollback changes both the identity and the cluster ID, so every endpoint had to confirm the new ring, and an unreachable one objected.

**Fix.** Unreachable endpoints are ignored if the new ring has no identity, and has every known member with its ID and address.

**Options.** Ignoring them always, or for a majority of the members, would hand a client to [another cluster](other-cluster-at-reused-address.md)
that has taken some of its workers while the rest restart. That loses acknowledged writes, whereas a stranded client only needs a restart.

**Tests.** `TestRouterFollowsRollbackDespiteUnusedSeed` failed without the fix, and `TestRouterIgnoresEarlierReleaseAtSomeAddresses` guards the other side.
The tester's script holds.

**Cost.** A client also follows another cluster of the earlier release that has taken all of its known workers, while its other endpoints are unreachable.

**Replaced by a refusal.** That fix lost writes in the case under "Cost", and still stranded a client if a member did not return. Workers of the
earlier release with a new ring document tell a client nothing that another cluster on the same machines would not. So a client now never follows them, and
says why. The changelog's rollback starts with the clients, the reverse of the upgrade, so none is stranded. `TestRouterRefusesEarlierRelease` replaces the
two tests above, and `TestUpgrade` runs clients of the earlier release through a rollback.

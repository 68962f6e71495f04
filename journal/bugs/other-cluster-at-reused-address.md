# A worker of another cluster served an idle client

**Found by** two testers of the operator's tools.

**How it showed.** A worker left its ring, and one of another cluster started at its address. With equal access keys, 81 of 360 writes
that idle gateways had acknowledged were in the wrong store, and the mount and the Go client lost a quarter too. With other keys, 20 of
120 requests got 403, without end. A moved data directory also replaced the other cluster's pins.

**Cause.** No connection named a cluster, and a client adopted any ring with another cluster ID. A rejected handshake was a final
error, so it started no refresh. `pins.json` had no owner.

**Fix.** A cluster's identity is a hash of `--control` and the peer secret. A client learns it with the ring, and sends it in each later
handshake. A mismatch is checked before the key, and is a disconnect. So is a peer's rejection of the peer secret, which reached S3 clients
as 403. An endpoint's connection accepts any cluster, and carries only the question for the ring. `router/replacement.go` has the conditions
for a change of identity. `Dial` refuses endpoints of two clusters, and no longer stops at the first denial. `owner.json` in the data
directory records the identity and the location, and pins that match neither are moved aside.

A cluster on a copy of the store has the same identity. So each member's entry in the ring has a hash of its store endpoint, which the handshake
covers too (`TestClusterOnCopyOfStoreGetsNoCall`, which failed without it). The hash is per member, because workers can use different endpoints.

**Options.**

| Option | Why not |
|---|---|
| The ring document's cluster ID as the identity | Deleting that document is documented as safe, and would need a live endpoint at every client. |
| Take another identity from any one endpoint | Endpoints usually list the workers, the moved one too. Each full restart would hand the clients to the other cluster. |
| A new protocol version for all connections | Earlier clients would fail, and so would `status` and `drain` against earlier workers. Only a bound connection has the new hello. |

**Tests.** `TestMovedWorkerTakesNoClientOrPinAlong` (processes; client, gateway and mount), `TestOtherClusterAtReusedAddressGetsNoCall`,
`TestWorkerPassesOnNoDenialOfItsPeerSecret`, `TestRouterChangesIdentityOnlyIfItsClusterIsGone` and `TestDialWithSeedOfOtherCluster` failed
without the fix. The testers' scripts hold, with separate stores and with a shared one.

**Cost.** One more connection when a client starts, and up to 0.5 s if an endpoint outside the ring is silent. After the control prefix of a
stopped cluster is emptied, a client with a dead endpoint must be restarted. With a wrong key, `Dial` waits for silent endpoints.

**What remains.** Clients of the earlier release name no cluster. A copy that is reached by the original's URL is taken for the original
(`TestKnownIssueCopyAtOriginalStoreURLGetsWrites`). If every endpoint of a client leads to another cluster with the same
`--control`, and none of its own workers answers, it follows: that looks exactly like its own cluster after a move of the store
(`TestKnownIssueOtherClusterAtEverySeedGetsWrites`).

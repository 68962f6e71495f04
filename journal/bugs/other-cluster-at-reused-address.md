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

## A client still followed another cluster, or a copy at the original's URL

**Found by** the fixer of this bug, as the cases that the first fix left open.

**Cause.** A client took a new identity if all of its endpoints agreed on it. And a copy at the original's URL had everything that the handshake checked.

**Fix.** The poll of the endpoints is gone. A client takes a ring only if it has the client's `--control`, a store endpoint in common, and
its peer secret or cluster ID. Its errors name the difference. That keeps the operations that the earlier manual describes: a restart of all
workers, a deleted ring document and a replaced peer secret.

Each ring also has a branch ID, which changes only when a worker adds itself (S12). No member adds a worker on a copy, so every ring on a copy
has its own. The handshake checks it. A client leaves its branch only on a member's word, or once no member has its ring. `preload` had
a refresh of its own without these checks, and now uses the router's.

| Option | Why not |
|---|---|
| Bind each connection to the member's incarnation | After every rolling restart, an idle client would know no member, and so could not tell its cluster from a copy. |
| Keep the identity in a third control object | It would survive the loss of both others, but adds a race to an emptied prefix, and a copy has it too. |
| Let a joiner accept any branch until it has a ring | A joiner on a copy would execute writes. It accepts one once a member has read its token, which precedes its first epoch. |

**Tests.** `TestCopyAtOriginalStoreURLGetsNoCall`, `TestRouterChangesIdentityOnlyWithItsRingDocument` and `TestClusterOnCopyOfStoreGetsNoCall` fail
with the checks taken out. `TestRouterFollowsRestartOfAllWorkers`, `TestRouterFollowsBranchOfItsMembers`, `TestScriptRollingRestartKeepsBranch` and
`TestClientFollowsRestartWithoutOneControlObject` (processes) guard the other side. Three tests expected a client to follow an emptied prefix or a
move of the store, and now require the refusal, its message and an untouched store.

**Cost.** Clients need a restart after the control prefix was emptied, or `--store-endpoint` changed, while all workers were stopped. So does one that
made no request between a deletion of the ring document, while no worker ran, and a replacement of the secret ([details](idle-client-missed-two-changes.md)). After a restart of all workers, a client first asks its
former members, for up to 0.5 s, and up to 2 s more if one is silent.

## What cannot be told apart

- **No member answers, and a copy has the original's URL** (`TestKnownIssueCopyAtOriginalStoreURLGetsWrites`). Stop every worker, and start them on the
  original or on a copy. They have the same flags and data directories, and read the same bytes, so they send a client the same messages. Refusing both would
  make every restart of a cluster a restart of all its clients. Deleting the control objects in a copy, as the manual says, makes clients refuse it.
- **The earlier release** (`TestKnownIssueEarlierClientWritesToOtherCluster`). Its handshake has an access key and nothing about a cluster, so another cluster's
  client sends what this one's does. Refusing them all would stop every client during the upgrade.

# Cluster identity

## Problem

Three ways to lose an acknowledged write, each with a test that was expected to fail.

| Row | Cause |
|---|---|
| L21 | A handshake without an identity was accepted, for the clients of `64f86ac` |
| L20 | A client took any new branch with its store's URL and peer secret for a restart, and a copy of the store has both |
| L22 | Members could have different store URLs, so a control prefix that was replicated both ways joined two stores |

Four values shared the work: the identity, each member's store hash, the branch ID and the origin ID, each with a case for zero.

## Handshake

Protocol 3 has one handshake. The client's expected identity is in the third message. The first two keep their layout, so a worker of protocol 2
reads all that it is sent, and its answer is not lost to a reset. In the other direction the new worker drains the connection before it closes.

| Client | Worker | Message |
|---|---|---|
| 0.2.0 | `e32fee3`, `64f86ac` | "the worker has protocol version 2, and this program has version 3" |
| Old, starting | 0.2.0 | "has protocol version 3, expected 2" |
| `e32fee3`, running | 0.2.0 | By its code, "it has protocol version 3, which cannot identify its cluster", after its retries. It has no branch that names both. The worker's log does, every 10 s |

The design allowed a connection without an identity only for the first request for the ring. But `status` must reach a worker that has no ring, and `drain` names a worker by
address. Options:

| Option | Against |
|---|---|
| A list of calls that need no identity | `drain` changes state, and each new call would need a decision |
| Bind such a client to the cluster's identity | A copy of the store has it |
| **Bind it to the data directory of the worker that it reaches first** | 24 more bytes in the handshake |

So no `rpc.Client` can change clusters, whatever it calls. Peer messages stay unbound: they prove the peer secret, name their cluster ID and target incarnation, and must
reach a joiner that has no branch yet.

## One store for a ring

The store's URL and the control prefix are settings under S10. The design had only the URL. Two replicated buckets of Amazon S3 have one URL, so the prefix is one too.
The document has them as text and not as hashes, so that the error names both values. Any client with a key can read them.

A joiner accepted a branch once a member had read its token, which replication also carries. It now needs equal settings too. The script found nothing else.

The fault suite gives each worker its own proxy, and users can have one on each machine. The design proposed a dial override, which would have needed a change in each of the
store client's dialers. `--store-name` says the same with no such change: the operator states that several URLs are one store, as DNS otherwise does.

Cost: a change of the URL needs a restart of all workers and clients, unless they have a name.

## Directory IDs

A client follows a ring of another branch only if a member of its own ring gives it, or it has a member with a known directory ID. That replaces origin IDs, S13's old
rule, `origin.go` and the store hashes.

When does a directory change cluster?

| Rule | Problem |
|---|---|
| When the store or the prefix changes | The documented way to start a separate cluster on a copy is to delete its control objects. With equal URL and disks, clients would follow, which `e32fee3` refused (`TestIdleClientFollowsNewRingDocumentAndLaterSecret`) |
| Also when the peer secret changes | Each rotation would strand all clients |
| **Also when the secret and the ring document's cluster ID both change** | `owner.json` must record the cluster ID |

A client remembers only the directories of its latest ring, which it [asks for every minute](bugs/check-of-identity-and-pins.md). It also keeps those that [left in the last minute](bugs/check-of-checksums-and-promises.md). Remembering all would follow a disk that left long ago into another cluster.

Cost: after a restart of all workers on entirely new disks, as with `emptyDir` volumes, clients need a restart. Two known issues about idle clients are gone: one now follows,
and the other needed a rolling change of the URL.

## Code for earlier peers

Gone: the second handshake, rings without a branch or identity, the retry without a reader, unconfirmed mutations, `GetRingAfter`, reserved message keys, the disk record's marker, the audit's
mixed releases. Kept as migrations: ring formats 1 to 4, pins files, disk format 1. The disk tier has format 2 although only a marker bit went, since a worker of `64f86ac` would
take a stamp without it for attributes. A rollback therefore refetches what 0.2.0 has cached.

A new worker used to ask the old members for their ring before it replaced their document. The refused handshake now gives that answer.

**Found by `TestUpgrade` against `e32fee3`.** A poll of the old document, delayed by a paused old member, returned after its replacement. Format 4 has an epoch ID, and the successor did not
name it, so the ring took the late read for a restore and started again. Formats 1 and 2 have none, which hid this. `TestScriptLateReadOfReplacedFormatIsNoRestore`.

**A wrong guess:** that old clients survive a mistaken rolling update. Those of `e32fee3` do. A running client of `64f86ac` that meets the new protocol at an address of its ring fails with the
version error and asks for no new ring, so the test restarts those.

## Earlier reproductions

Of the 26 scripts of the areas `restore` and `operator`, the 23 that hold on `e32fee3` still hold, and none meets a new refusal. Two stop at the same intended refusals as before,
and the one that needs a build of `39ab335` was not run.

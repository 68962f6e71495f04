// Package membership is the state machine of the ring document: joins, leases, settlement of epochs, failure detection
// and drains. It does no I/O and is not safe for concurrent use.
//
// # Safety
//
// The invariant: once an epoch is settled at any worker, no worker holds a lease under an earlier epoch. Settlement does
// not mean that every member has adopted the epoch, or is alive.
//
// S1, identity. Epochs are written by conditional put, and a worker's epoch only rises. A member's witnesses, and the
// number k of them that it can do without, are a function of its epoch's document. Grants and acknowledgments belong to
// a cluster ID and an incarnation. A removed incarnation never returns, and one that reads another cluster ID ends.
//
// S2, lease. A member of its current epoch holds its lease while its store lease lasts, and so does either its
// arbitration lease or the grants of all but k of its current witnesses. The first two date from the start of its
// latest store request that returned this epoch or an earlier one. A grant dates from the sending of the heartbeat that
// asked for it. A document from a peer renews nothing.
//
// S3, grant. A worker grants a heartbeat only if the heartbeat's epoch is at least its own. It records the grant for
// the requested duration plus drift, even if the holder is removed.
//
// S4, acknowledgment. A worker acknowledges an epoch only after it has adopted that or a later one, or has departed.
// The acknowledgment reports what remains of each grant.
//
// S5, settlement. Any worker may collect acknowledgments. Epoch f is settled a store lease after the collector received
// it. It is settled sooner if, for every epoch e from a settled one to f-1 and every member x of e, either x has
// acknowledged f, or x is fenced: k+1 witnesses of x in e have acknowledged f, the grants to x that they reported have
// expired, and an arbitration lease has passed since the collector received f. Every wait allows for drift.
// Epoch 1 is settled at once only on a store that is known to have had no other document.
//
// S6, ownership. The Listener answers for a path only if that was placed on this incarnation in every epoch from a
// settled one to the current one. It is told of each skipped epoch.
//
// S7, formats. A document of an earlier format is never adopted, only replaced. So its successor settles by timeout.
//
// S8, one store. A member adds a joiner only after it has read, from its own store, the token that the joiner has
// written. So a worker on a copy of the store is never added, although the copy has the document and the peer secret.
// A joiner that a member has rejected does not add itself beside it.
//
// S9, one history. Each epoch has a random ID and that of its predecessor. A worker acts on a message only if it knows
// the sender's epoch under that ID, or else has the sender as a member, whose settlements then do not count.
// If the store returns an epoch that is older than one known before the request, or contradicts a known one, the
// incarnation ends and the next starts a new cluster ID.
// A restored document of the current epoch only replaces the liveness probe and the ETag.
//
// S10, settings. A worker enters an epoch beside other members only if the document has its settings. A process that
// a member with other settings has answered writes no document until it has read one with its own. The settings
// name the store and the control prefix, so replication between two of them gives their workers no common ring.
//
// S11, clock. Once there is a sign that its clock has stood still, an incarnation has no lease, and ends.
//
// S12, branches. An epoch in which a joiner adds itself has a new branch ID, and every other epoch keeps its
// predecessor's. A worker accepts the connections of a branch only once it is a member, or a member with its settings has
// read its token. So no request passes between a ring and one on a copy of its store, whatever their store endpoints.
//
// S13, proof. A member's lease has lapsed if its store lease has ended, or if it has had neither the rest of its lease nor
// fresh confirmations from a majority. Another member confirms by answering a heartbeat without having a later epoch. After a
// lapse, the worker holds no lease and writes no epoch until a member that holds a lease has confirmed, or all members have.
// Nor, after the end of its store lease, does it settle an epoch by acknowledgments, or by timeout in a ring with outage leases.
// If its store lease has lasted, the grants of S2 or a majority suffice. It ends if it gets no proof, or finds another branch,
// or finds a removal after the end of its store lease. After a long time with neither grants nor reads, it serves under no
// arbitration lease until the others have had time to replace a restored document. A joiner that has been without the store
// for a store lease since it asked to join starts with a lapse, even if it has added itself.
// So a restored document revives no removed worker, unless the backup's whole ring has missed the later epochs, or most of it
// has, the restore falls within its store lease, and no worker with a later epoch replaces the document in time.
//
// S14, policy. Each epoch has freshness rules, and never a lower version of them than its predecessor. A change is first
// written to the store's policy object, then to an epoch, and is acknowledged once that is settled. A first epoch has the
// rules that the policy object has held since the document was found missing, restored or of an earlier format.
//
// S15, outage lease. For the OutageLease after its last read, a member may replace its store lease by grants from every other
// member of its epoch. A grant is the answer to a heartbeat, by a worker that has no later epoch and has proposed none, and lasts
// a store lease from that heartbeat's sending. A worker that has proposed an epoch has no outage lease itself.
// So an epoch's writer ends the outage leases of its own epochs within a store lease. The document has the longest outage
// lease of the other unsettled epochs, and a worker that was no member of all those waits for it in the timeout of S5.
// A worker whose own outage lease exceeds the document's, or that finds no member there, counts that too, because the
// document can be a restored one. That timeout ends only with a store request that starts after it and shows no restore.
// Each worker records its outage lease in a second object before it starts, and a first epoch has the longest recorded one.
//
// Why a fenced member has no lease under e: a store request that returned e started before f was written, so its
// arbitration lease has ended. And k+1 of its witnesses never grant under e again, and their last grants have ended.
//
// witness.go, lease.go, poll.go, adoption.go, settlement.go, jointoken.go, history.go, proposal.go, settings.go,
// proof.go, freshness.go and outage.go check these rules.
//
// # Policy
//
// The other files decide when to send a message and which document to write next, which affects speed and never
// safety. policy.go has their values.
package membership

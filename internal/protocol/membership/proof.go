package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// An epoch without a worker settles only while that worker has no lease. If the ring document is then restored from a backup,
// the store shows the worker its old epoch as if nothing had happened. So after a lapse, only the members can tell (S13).

// longLapse without the witnesses and the store is enough for a removal. restoreDetectionTime covers a poll and a put.
const longLapse, restoreDetectionTime = 800 * time.Millisecond, 2 * maxPollInterval

type proofState struct {
	// firstUnprovenAt and unprovenAt are the first and the latest time at which this worker has found a lapse, or 0 once its
	// epoch is proven.
	firstUnprovenAt, unprovenAt clock.Time
	// hasStoreLapsed is true if the store lease has lapsed too. An epoch can then have settled by timeout, unknown to every witness.
	hasStoreLapsed bool
	// unprovenTicks counts the ticks in which this worker has had the store, but no proof.
	unprovenTicks int
	// foundedEpoch is the epoch in which this worker has added itself, or 0.
	foundedEpoch uint64
	// absentAt is the latest start of a store request that returned an epoch without this worker, before any lapse.
	absentAt clock.Time
}

func (m *Machine) isUnproven() bool { return m.unprovenAt != 0 }

func (m *Machine) markUnproven(now clock.Time, hasStoreLapsed bool) {
	m.firstUnprovenAt, m.unprovenAt, m.hasStoreLapsed = cmp.Or(m.firstUnprovenAt, now), now, m.hasStoreLapsed || hasStoreLapsed
}

// recordAbsence follows a read of an epoch without this worker. After a lapse, that epoch can be a restored one, on which a put
// from before the lapse can still add this worker.
func (m *Machine) recordAbsence() {
	if !m.hasOffered || !m.hasAbsenceLapsed() {
		m.absentAt = m.readAt
	}
}

func (m *Machine) hasAbsenceLapsed() bool { return m.host.Now() > m.absentAt.Add(m.config.StoreLease) }

// startProof follows the join. The worker can have been a member, unawares, since absentAt, even if it has added itself.
func (m *Machine) startProof() {
	if m.current.BranchID == m.current.EpochID {
		m.foundedEpoch = m.current.Epoch
	}
	isSoleFounder := m.foundedEpoch != 0 && len(m.current.Members) == 1 // It has no metadata, and nobody to confirm an epoch to.
	if !isSoleFounder && m.hasAbsenceLapsed() {
		m.markUnproven(m.host.Now(), true)
	}
}

// detectLapse precedes everything that can renew the lease or write an epoch.
//
// The founder of a branch is exempt from a short lapse until that has a settled epoch. It has served nothing, no worker with a lapse
// follows it, and it must be able to remove the members of a ring that has crashed, even on a slow store. Its store lease has no
// exemption, because its lease proves the epoch to the workers that followed it before their own lapse.
func (m *Machine) detectLapse() {
	if m.phase != PhaseMember {
		return
	}
	switch now := m.host.Now(); {
	case now > m.getStoreLeaseExpiry():
		m.markUnproven(now, true)
	case m.settledEpoch < m.foundedEpoch:
	case now > m.getConfirmationExpiry() && !m.hasMajority(now):
		m.markUnproven(now, false)
	}
}

// hasMajority reports whether over half of the members, with this one, have just confirmed the epoch. Without this proof, a
// crash during one slow second of the store would cost a small ring all its metadata, and a store lease.
func (m *Machine) hasMajority(now clock.Time) bool {
	confirmedCount := 1
	for _, peer := range m.peers {
		if now < peer.confirmedAt.Add(shortGrant) {
			confirmedCount++
		}
	}
	return 2*confirmedCount > len(m.current.Members)
}

// suspendArbitration precedes a renewal of readAt. A majority is the weakest proof, since the minority can have removed it.
// If that minority still runs, it needs time to find the restore and to replace the document (S9).
func (m *Machine) suspendArbitration() {
	if m.storedReadAt.Add(-longLapse) > m.getConfirmationExpiry() {
		m.arbitrationStartsAt = m.storedReadAt.Add(restoreDetectionTime)
	}
}

// isForkPossible reports whether next can have been written on a restored document. There, only a joiner can write, or a put
// from before the lapse arrive late. Such a put can remove the members that would refuse to confirm.
func (m *Machine) isForkPossible(next *ring.Ring) bool {
	isRemoved := func(peer *contact) bool { return next.FindMember(peer.Incarnation) == nil }
	return m.isUnproven() && (next.BranchID != m.current.BranchID || (m.hasStoreLapsed && slices.ContainsFunc(m.peers, isRemoved)))
}

// acceptQuorumProof ends a lapse that has been too short for a settlement by timeout.
func (m *Machine) acceptQuorumProof() {
	if !m.isUnproven() || m.hasStoreLapsed {
		return
	}
	if now := m.host.Now(); m.getWitnessExpiry() > now || m.hasMajority(now) {
		m.proofState = proofState{}
	}
}

// acceptConfirmation follows each heartbeat of a member. An answer confirms the epoch unless its sender has a later one.
func (m *Machine) acceptConfirmation(peer *contact, heartbeat *Message) {
	if heartbeat.Epoch > m.current.Epoch {
		return
	}
	peer.confirmedAt = max(peer.confirmedAt, heartbeat.AnsweredSentAt)
	if !m.isUnproven() {
		return
	}
	isAfterLapse := heartbeat.AnsweredSentAt >= m.unprovenAt
	if isAfterLapse && (heartbeat.HoldsLease || !slices.ContainsFunc(m.peers, m.lacksConfirmation)) {
		m.proofState = proofState{}
	}
	m.acceptQuorumProof()
	m.updateLease()
}

func (m *Machine) lacksConfirmation(peer *contact) bool { return peer.confirmedAt < m.unprovenAt }

// requestProof asks the members that have not confirmed the epoch. After a short lapse, a witness usually has the proof.
func (m *Machine) requestProof() {
	asksAll := m.hasStoreLapsed || m.unprovenTicks >= witnessProofTicks
	for _, peer := range m.peers {
		if m.lacksConfirmation(peer) && (peer.isWitness || asksAll) {
			m.sendHeartbeat(peer, nil, true)
		}
	}
}

// awaitProof runs in each tick. A worker that gets no proof joins again, without metadata. If others hold leases, they add it.
// Otherwise its branch settles by timeout, which outlasts every lease of the epochs that a restore has undone.
func (m *Machine) awaitProof(now clock.Time) {
	m.detectLapse()
	switch {
	case !m.isUnproven() || !m.hasStore(now):
	case len(m.peers) == 0 || m.unprovenTicks >= proofTimeoutTicks:
		m.end("too few members have confirmed the epoch after a lapse of the lease")
	case m.storedReadAt >= m.firstUnprovenAt:
		m.unprovenTicks++
		m.requestProof()
	}
}

package membership

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// This file is S15. Settings.OutageLease keeps files under long rules readable in an outage of the store. It is 0 by default,
// because a ring that has lost all its members then waits that long instead of a store lease.
// Set it for rings that serve mostly files under long rules. See journal/outage-lease.md.

// getStoreLeaseExpiry returns the end of the store lease, or of the outage lease that replaces it.
func (m *Machine) getStoreLeaseExpiry() clock.Time {
	expiry := m.readAt.Add(m.config.StoreLease)
	if m.config.Settings.OutageLease == 0 || m.proposal != nil {
		return expiry
	}
	outageExpiry := m.readAt.Add(m.config.Settings.OutageLease)
	for _, peer := range m.peers {
		outageExpiry = min(outageExpiry, peer.outageGrantedAt.Add(m.config.StoreLease))
	}
	return max(expiry, outageExpiry)
}

// acceptOutageGrant follows each heartbeat of a member.
func (m *Machine) acceptOutageGrant(peer *contact, heartbeat *Message) {
	if !heartbeat.GrantsOutageLease || heartbeat.Epoch > m.current.Epoch || heartbeat.AnsweredSentAt <= peer.outageGrantedAt {
		return
	}
	m.detectLapse()
	peer.outageGrantedAt = heartbeat.AnsweredSentAt
	m.updateLease()
}

// grantsOutageLease reports whether this worker's answers count. The store can apply a put at any later time.
func (m *Machine) grantsOutageLease() bool {
	return m.config.Settings.OutageLease > 0 && m.proposal == nil
}

// requestOutageGrants runs in each tick of a member. Its witnesses have a heartbeat anyway.
func (m *Machine) requestOutageGrants(now clock.Time) {
	renewalAge, readAge := m.config.StoreLease/3, now.Sub(m.readAt)
	if readAge < renewalAge || readAge >= m.config.Settings.OutageLease {
		return
	}
	for _, peer := range m.peers {
		if !peer.isWitness && now.Sub(peer.outageGrantedAt) >= renewalAge {
			m.sendHeartbeat(peer, nil, true)
		}
	}
}

// hasUnfinishedProposal reports whether only a new epoch lets this worker grant outage leases again.
func (m *Machine) hasUnfinishedProposal() bool {
	return m.config.Settings.OutageLease > 0 && m.proposal != nil
}

// wouldEndOutageLease reports whether a put would probably do nothing but end this worker's grants.
func (m *Machine) wouldEndOutageLease(now clock.Time) bool {
	return m.config.Settings.OutageLease > 0 && m.lacksStore(now)
}

// wasMemberSinceSettlement reports whether this worker is a member of every epoch up to the current one whose outage lease can last.
func (m *Machine) wasMemberSinceSettlement() bool {
	return m.phase == PhaseMember && (m.settledEpoch >= m.joinedEpoch || m.isStopConfirmed)
}

// getUnrecordedOutageLease returns this worker's outage lease if the current epoch has a shorter one or no member, or else 0. That
// epoch can be a restored one, from before the start of a ring that has this worker's settings and still serves.
func (m *Machine) getUnrecordedOutageLease() time.Duration {
	if own := m.config.Settings.OutageLease; own > m.current.Settings.OutageLease || len(m.current.Members) == 0 {
		return own
	}
	return 0
}

// getEarlierOutageLease returns the Document.EarlierOutageLease of the epoch after the current one.
func (m *Machine) getEarlierOutageLease() time.Duration {
	earlier := m.current.EarlierOutageLease
	if m.settledEpoch >= m.current.Epoch || m.wasMemberSinceSettlement() {
		earlier = 0
	}
	if m.phase != PhaseMember && len(m.current.Members) > 0 {
		earlier = max(earlier, m.current.Settings.OutageLease)
	}
	return max(earlier, m.getUnrecordedOutageLease())
}

// getFirstOutageLease returns the Document.EarlierOutageLease of a first epoch. A lost document counts as one with these settings.
func (m *Machine) getFirstOutageLease(previous ring.Document) time.Duration {
	return max(m.config.Settings.OutageLease, previous.Settings.OutageLease, previous.EarlierOutageLease)
}

// getSettlementTimeout returns how long after the adoption of the current epoch a lease under an earlier one can last, without drift.
func (m *Machine) getSettlementTimeout() time.Duration {
	if m.wasMemberSinceSettlement() {
		return m.config.StoreLease
	}
	return max(m.config.StoreLease, m.current.EarlierOutageLease, m.getUnrecordedOutageLease())
}

// ConfirmStopped takes an operator's word that the members of earlier epochs have stopped, unless they are in the current one.
// It reports whether this worker is a member.
func (m *Machine) ConfirmStopped() (isMember bool) {
	if m.phase == PhaseMember {
		m.isStopConfirmed = true // The current epoch can have dead members, so a later one can need the timeout too.
		m.settleAfter(m.current.Epoch, m.config.StoreLease)
	}
	return m.phase == PhaseMember
}

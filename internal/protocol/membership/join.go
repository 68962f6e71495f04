package membership

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/ring"
)

// A joiner asks a member to add it, so that many joins share one put. It is added only after a message has gone
// each way, so a worker that is cut off from its peers stays out instead of flapping.
//
// If no member answers, either they are all dead or the joiner is cut off. The store tells the two apart: the joiner
// makes Document.LivenessProbe odd, and any live member makes it even again.

type joinState struct {
	// joinTarget is the member that has answered, in joinTargetTick.
	joinTarget     *Endpoint
	joinTargetTick int
	attemptCount   int
	// fallbackTick is when the joiner turns to the store if no member has answered.
	fallbackTick int
	// openProbe is the odd LivenessProbe that every successful poll has shown for openProbeTicks.
	openProbe      uint64
	openProbeTicks int
	// hasOffered is true once a member may have added this incarnation.
	hasOffered        bool
	nextJoinErrorTick int
}

// restartJoin asks to join the epoch after the current one.
func (m *Machine) restartJoin() {
	m.attemptCount, m.openProbe, m.openProbeTicks, m.sentProbe = 0, 0, 0, 0
	if m.isMeasuringJoiner() {
		m.rebuildContacts()
	}
	// A backoff spaces the joins, so all joiners return to one member and share its next epoch.
	if m.backoffLevel > 0 || (m.joinTarget != nil && m.current.FindMember(m.joinTarget.Incarnation) == nil) {
		m.joinTarget = nil
	}
	m.postponeFallback(unansweredJoinTicks)
	m.advanceJoin()
}

func (m *Machine) postponeFallback(tickCount int) {
	m.fallbackTick = m.tickCount + tickCount + m.random.IntN(2+len(m.current.Members)/membersPerJoinTick)
}

// hasJoinTarget reports whether a member has answered within joinReplyTicks.
func (m *Machine) hasJoinTarget() bool {
	return m.joinTarget != nil && m.tickCount-m.joinTargetTick <= joinReplyTicks
}

func (m *Machine) advanceJoin() {
	if m.current == nil || m.checkRecovery() != nil {
		return
	}
	if !m.hasJoinToken {
		m.postponeFallback(unansweredJoinTicks)
		return
	}
	others := slices.DeleteFunc(slices.Clone(m.current.Members), m.isPredecessor)
	mustWait, hasRingSettings := m.probePredecessor(others), m.checkSettings() == nil // S10
	if m.hasJoinTarget() {
		request := Message{Kind: KindJoin}
		if !mustWait && hasRingSettings {
			request.Joiner, m.hasOffered = &m.config.Self, true
		}
		m.send(*m.joinTarget, nil, request)
		return
	}
	m.joinTarget = nil
	if len(others) > 0 {
		// All joiners try the same sequence, so that one member has all their requests: the oldest member, which
		// stays the same while others join, then the newest, which is the likeliest to be alive.
		index := m.attemptCount / 2 % len(others)
		if m.attemptCount%2 == 1 {
			index = len(others) - 1 - index
		}
		joinTarget := &others[index]
		if m.attemptCount == 0 && (m.config.Previous.Epoch != 0 || m.backoffLevel > 0) {
			joinTarget = newWitnessOrder(others)[0] // The coordinator's epoch can raise the backoff.
		}
		m.attemptCount++
		m.send(getEndpoint(joinTarget), nil, Message{Kind: KindJoin})
	}
	now := m.host.Now()
	isRingDead := m.watchLivenessProbe(m.hasStore(now))
	m.checkSentProbe()
	isFallbackDue := m.tickCount >= m.fallbackTick
	canReplacePredecessor := len(others) < len(m.current.Members) && hasRingSettings && m.rejectionCount == 0 // S8, S10
	switch {
	case mustWait || m.settingsRefusal != nil || !m.canWrite(now) || !m.hasStore(now):
	case len(others) == 0, isFallbackDue && canReplacePredecessor:
		m.writeOwnJoin(nil)
	case isRingDead:
		m.writeOwnJoin(others)
	case isFallbackDue && m.stored.LivenessProbe%2 == 0:
		m.postponeFallback(livenessProbeBackoffTicks)
		m.sentProbe = m.stored.LivenessProbe + 1
		m.advanceLivenessProbe()
	}
}

// writeOwnJoin adds this worker to the ring, in place of its predecessor and of dead.
func (m *Machine) writeOwnJoin(dead []ring.Member) {
	var failed []ring.Incarnation
	for _, member := range dead {
		failed = append(failed, member.Incarnation)
	}
	m.hasOffered = true
	m.writeEpoch([]ring.Member{m.config.Self}, failed, nil)
}

// watchLivenessProbe reports whether the members have left a liveness probe open for too long.
func (m *Machine) watchLivenessProbe(hasStore bool) bool {
	if probe := m.stored.LivenessProbe; probe%2 == 0 || probe != m.openProbe || !hasStore {
		m.openProbe, m.openProbeTicks = probe, 0
		return false
	}
	m.openProbeTicks++
	return m.openProbeTicks > int(2*m.getStoreTimeout()/tickInterval)+unansweredJoinTicks
}

func (m *Machine) handleJoinReply(message *Message) {
	if m.phase != PhaseJoining {
		return
	}
	m.postponeFallback(joinReplyTicks + unansweredJoinTicks)
	m.openProbeTicks = 0
	m.recordTokenVerdict(message)
	m.recordSettingsRefusal(message)
	m.postponeReplacement(message)
	if m.joinTarget == nil {
		m.joinTarget, m.joinTargetTick = &message.From, m.tickCount
		m.advanceJoin()
	} else if m.joinTarget.Incarnation == message.From.Incarnation {
		m.joinTargetTick = m.tickCount
	}
}

// getRefusal returns the operator's mistake that keeps this joiner out, or nil.
func (m *Machine) getRefusal() error {
	return cmp.Or(m.otherStoreError, m.joinError, m.settingsRefusal, m.checkReachability())
}

func (m *Machine) reportRefusal() {
	if err := m.getRefusal(); err != nil && m.tickCount >= m.nextJoinErrorTick && m.config.OnJoinError != nil {
		m.nextJoinErrorTick = m.tickCount + joinErrorTicks
		m.config.OnJoinError(err)
	}
}

func (m *Machine) handleJoin(message *Message) {
	if m.phase != PhaseMember || !m.hasStore(m.host.Now()) || !m.verifyJoiner(message) {
		return
	}
	m.send(message.From, nil, Message{Kind: KindJoinReply})
	// S1: a request from another epoch may be a delayed one from a worker that has since joined and been removed.
	joiner := message.Joiner
	if joiner == nil || message.EpochID != m.current.EpochID || joiner.ID == m.config.Self.ID {
		return
	}
	if index := slices.IndexFunc(m.joiners, func(other ring.Member) bool { return other.ID == joiner.ID }); index >= 0 {
		m.joiners[index] = *joiner
	} else {
		m.joiners = append(m.joiners, *joiner)
	}
	m.propose()
}

// pruneJoiners keeps the requests that are still valid in a new epoch. A joiner may have been in a skipped epoch (S1).
// During a backoff, it has turned to another member. If a new member has its ID, it is that member, or has not probed it.
func (m *Machine) pruneJoiners(previous *ring.Ring, isConsecutive bool) {
	if !isConsecutive || m.backoffLevel > 0 {
		m.joiners = nil
	}
	m.joiners = slices.DeleteFunc(m.joiners, func(joiner ring.Member) bool {
		return slices.ContainsFunc(m.current.Members, func(member ring.Member) bool {
			return member.ID == joiner.ID && previous.FindMember(member.Incarnation) == nil
		})
	})
}

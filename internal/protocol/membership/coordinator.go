package membership

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// The coordinator is the first candidate of its group that answers and reaches the store. The role needs no agreement,
// since the conditional put orders rival coordinators.
//
// It probes each suspect, directly and through relays. While one does not answer, it holds a roll call of all members,
// which finds those that have failed together, and shows whether it is on the larger side of a partition.

// investigation is what a candidate knows of one member. Each end tick is the last in which a report counts.
type investigation struct {
	missedEndTick, silentEndTick, refusedEndTick int
	// probeCount is the number of consecutive ticks with a probe since the last answer.
	probeCount                            int
	probedTick, relayedTick, answeredTick int
	// probedAt and relayedAt are the times of the first direct and relayed probes since the last answer, or 0.
	probedAt, relayedAt clock.Time
	departure           departureRequest
}

// departureRequest has the last ticks in which a member's requests to leave count.
type departureRequest struct{ drainEndTick, slowEndTick int }

type coordinatorState struct {
	// investigationEndTick is the last tick in which any report counts.
	investigationEndTick int
	ownDeparture         departureRequest
	// rollCallTick is the first tick of the roll call, or 0. minorityTicks counts its ticks in this epoch with the store.
	rollCallTick, minorityTicks, countedTick int
	// batchEndsAt is when a removal stops waiting for other suspects, or 0.
	batchEndsAt clock.Time
}

// recordAnswer ignores the answer to a heartbeat from before the probes, which a member can send after it is cut off.
func (i *investigation) recordAnswer(answeredSentAt clock.Time, tick int) {
	if answeredSentAt >= i.probedAt {
		*i = investigation{probedTick: i.probedTick, relayedTick: i.relayedTick, answeredTick: tick, departure: i.departure}
	}
}

func (m *Machine) isCoordinator() bool {
	earlier := m.order.getGroup(m.orderIndex)[:m.orderIndex%candidateCount]
	return !slices.ContainsFunc(earlier, func(candidate *ring.Member) bool {
		peer := m.contacts[candidate.Incarnation]
		return !peer.isSuspect() && !peer.lacksStore
	})
}

func (m *Machine) isInvestigating() bool {
	return m.tickCount <= m.investigationEndTick && m.isCoordinator()
}

func (m *Machine) handleReport(report *Message) {
	departure := &m.ownDeparture
	if reporter := m.contacts[report.From.Incarnation]; reporter != nil {
		departure = &reporter.departure
	} else if report.From.Incarnation != m.config.Self.Incarnation {
		return
	}
	if m.phase != PhaseMember {
		return
	}
	if m.hasStore(m.host.Now()) {
		m.send(report.From, report.Via, Message{Kind: KindReportReply})
	}
	endTick := m.tickCount + reportLifetimeTicks
	m.investigationEndTick = endTick
	if report.IsDraining {
		departure.drainEndTick = endTick
	}
	if report.IsSlow {
		departure.slowEndTick = endTick
	}
	for _, suspect := range report.Suspects {
		if departure == &m.ownDeparture && suspect.Evidence == EvidenceRefused && len(m.peers) > 1 {
			suspect.Evidence = EvidenceMissed // It can be this worker's own firewall that refuses.
		}
		if peer := m.contacts[suspect.Incarnation]; peer != nil {
			m.recordEvidence(peer, suspect.Evidence, endTick)
		}
	}
	m.investigate()
}

func (m *Machine) recordEvidence(peer *contact, evidence Evidence, endTick int) {
	peer.missedEndTick = endTick
	switch evidence {
	case EvidenceSilent:
		peer.silentEndTick = endTick
	case EvidenceRefused:
		if peer.isWitness && !peer.isRefusing && peer.refusedEndTick != endTick {
			m.sendHeartbeat(peer, nil, true) // If the coordinator has crashed, the refusal tells its successor.
		}
		peer.refusedEndTick = endTick
	case EvidenceMissed:
	}
}

// isOverdue reports whether the contact has refused a probe, or left one unanswered at the next tick.
func (c *contact) isOverdue() bool { return c.probeCount > 1 || (c.probeCount > 0 && c.isRefusing) }

// investigate sends the probes of this tick that have not been sent, and writes an epoch if one is due.
func (m *Machine) investigate() {
	if m.isInvestigating() {
		m.probeMembers()
	} else if m.countedTick != 0 {
		m.rollCallTick, m.minorityTicks, m.countedTick = 0, 0, 0
		for _, peer := range m.peers {
			peer.probeCount, peer.relayedAt, peer.isRefusing = 0, 0, peer.isRefusing && peer.isWitness
		}
	}
	m.propose()
}

func (m *Machine) probeMembers() {
	now, suspectCount, needsRollCall := m.host.Now(), 0, false
	for _, peer := range m.peers {
		if peer.isOverdue() {
			suspectCount++
		}
		needsRollCall = needsRollCall || (m.tickCount <= peer.missedEndTick && (peer.isOverdue() || peer.isRefusing))
	}
	switch {
	case !needsRollCall || now.Sub(m.storedReadAt) >= 2*m.getStoreTimeout():
		m.rollCallTick, m.minorityTicks = 0, 0
	case m.rollCallTick == 0:
		m.rollCallTick = m.tickCount
	case m.lacksStore(now): // The majority cannot write either.
		m.minorityTicks = min(m.minorityTicks, m.getSilenceTicks()-suspicionTicks)
	case m.countedTick != m.tickCount:
		m.minorityTicks++
	}
	m.countedTick = m.tickCount
	hasNewSuspect := false
	for _, peer := range m.peers {
		isReported := m.tickCount <= peer.missedEndTick
		isCalled := m.rollCallTick != 0 && peer.answeredTick < max(m.rollCallTick, m.tickCount-rollCallIntervalTicks)
		if (isReported || isCalled || peer.probeCount > 0) && peer.probedTick != m.tickCount {
			peer.probedTick, peer.probedAt = m.tickCount, cmp.Or(peer.probedAt, now)
			peer.probeCount++
			m.sendHeartbeat(peer, nil, true)
		}
		if peer.isOverdue() && peer.relayedTick != m.tickCount {
			peer.relayedTick = m.tickCount
			m.probeThroughRelays(peer, relayBudget/max(suspectCount, 1))
			if peer.relayedAt == 0 {
				peer.relayedAt, hasNewSuspect = now, true
			}
		}
	}
	if hasNewSuspect {
		m.host.AfterFunc(refusalTimeout, m.propose)
	}
}

// probeThroughRelays probes peer through one witness of this worker, and through relayCount of its own in turn.
func (m *Machine) probeThroughRelays(peer *contact, relayCount int) {
	if relay := m.selectRelay(peer.Incarnation); relay != nil {
		m.sendHeartbeat(peer, relay, true)
	}
	witnesses := m.order.getWitnesses(peer.orderIndex)
	for offset := range min(relayCount, len(witnesses)) {
		if relay := m.contacts[witnesses[(m.tickCount*relayCount+offset)%len(witnesses)].Incarnation]; relay != nil {
			m.sendHeartbeat(peer, &relay.Endpoint, true)
		}
	}
}

// hasMissedProbes reports whether peer has been probed for as long as its witnesses take from suspicion to silence.
func (m *Machine) hasMissedProbes(peer *contact) bool {
	return peer.probeCount >= m.getSilenceTicks()-suspicionTicks
}

func (m *Machine) hasFailed(peer *contact, now clock.Time) bool {
	isRefusalConfirmed := peer.isRefusing && m.tickCount <= peer.refusedEndTick
	haveRelaysFailed := len(m.peers) == 1 || (peer.relayedAt != 0 && now.Sub(peer.relayedAt) >= refusalTimeout)
	return peer.probeCount >= m.getSilenceTicks() ||
		(m.tickCount <= peer.silentEndTick && m.hasMissedProbes(peer)) ||
		(isRefusalConfirmed && haveRelaysFailed)
}

// findFailedMembers returns the members to remove now, against their will.
func (m *Machine) findFailedMembers(now clock.Time) (failed []ring.Incarnation) {
	var undecided []*contact
	answeringCount, refusingCount := 1, 0
	for _, peer := range m.peers {
		if m.hasFailed(peer, now) {
			failed = append(failed, peer.Incarnation)
		} else if peer.isOverdue() && (peer.isRefusing || m.tickCount <= peer.missedEndTick) {
			undecided = append(undecided, peer)
		}
		if peer.isRefusing && peer.probeCount > 0 {
			refusingCount++
		} else if peer.answeredTick >= m.rollCallTick && peer.probeCount < suspicionTicks {
			answeringCount++
		}
	}
	if len(failed) == 0 || m.rollCallTick == 0 || m.minorityTicks < m.getMinorityWaitTicks(answeringCount, refusingCount) {
		m.batchEndsAt = 0
		return nil
	}
	if m.batchEndsAt == 0 {
		m.batchEndsAt = now.Add(batchTimeout)
		m.host.AfterFunc(batchTimeout, m.propose)
	}
	if len(undecided) > 0 && now < m.batchEndsAt {
		return nil
	}
	for _, peer := range undecided { // A witness's confirmation of these is at most a tick or two away.
		if m.hasMissedProbes(peer) {
			failed = append(failed, peer.Incarnation)
		}
	}
	return failed
}

// getMinorityWaitTicks returns how long the roll call must have lasted. A third of the ring, if all others refuse
// connections, waits only as long as they would need to find it silent.
func (m *Machine) getMinorityWaitTicks(answeringCount, refusingCount int) int {
	switch memberCount := len(m.order); {
	case 2*answeringCount >= memberCount:
		return 0
	case 3*answeringCount >= memberCount && answeringCount+refusingCount == memberCount:
		return m.getSilenceTicks() + 1
	}
	return m.getSilenceTicks() + minorityWaitTicks
}

// findLeavingMembers returns the members that are draining, and as many slow ones as the ring can spare.
func (m *Machine) findLeavingMembers(now clock.Time) (leaving []ring.Incarnation) {
	drainableCount := m.countDrainableSlowWorkers(now)
	for _, member := range m.order {
		request := m.getDepartureRequest(member.Incarnation)
		if m.tickCount <= request.drainEndTick {
			leaving = append(leaving, member.Incarnation)
		} else if m.tickCount <= request.slowEndTick && drainableCount > 0 {
			leaving, drainableCount = append(leaving, member.Incarnation), drainableCount-1
		}
	}
	return leaving
}

func (m *Machine) getDepartureRequest(member ring.Incarnation) departureRequest {
	if peer := m.contacts[member]; peer != nil {
		return peer.departure
	}
	return m.ownDeparture
}

// collectIfOverdue settles an epoch whose writer has left, or has not learned that its put succeeded.
func (m *Machine) collectIfOverdue(now clock.Time) {
	if now.Sub(m.adoptedAt) >= collectorTimeout && m.orderIndex < candidateCount && m.isCoordinator() {
		m.startRound()
	}
}

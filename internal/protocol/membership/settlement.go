package membership

import (
	"maps"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// "Epoch e is settled" is a fact about the whole cluster and stays true, so every message carries the latest one.
// The worker that wrote an epoch collects its acknowledgments, which takes three messages per member.

// round collects the acknowledgments of one epoch.
type round struct {
	target *ring.Ring
	// receivedAt is a time at which the store had already accepted the epoch.
	receivedAt      clock.Time
	acknowledgments map[ring.Incarnation]acknowledgment
	// orders caches the witness orders of earlier epochs.
	orders map[uint64]witnessOrder
	// checkAt is the time of the earliest scheduled check, or 0.
	checkAt   clock.Time
	tickCount int
}

type acknowledgment struct {
	receivedAt clock.Time
	grants     []RemainingGrant
}

type settlementState struct {
	settledEpoch uint64
	// settledAt is when the latest adopted epoch that is settled was reported to the listener.
	settledAt clock.Time
	// settledPolicyVersion is that of the same epoch.
	settledPolicyVersion uint64
	// joinedEpoch is the first epoch that this worker has adopted as a member.
	joinedEpoch uint64
	// isStopConfirmed is true once ConfirmStopped has succeeded.
	isStopConfirmed bool
	// removalEpoch is an epoch without this incarnation, once it has departed.
	removalEpoch uint64
	// unsettledRings have been adopted and not yet reported as settled, oldest first.
	unsettledRings []*ring.Ring
	// announcements wait for this worker to adopt their epochs.
	announcements []*Message
	// rounds are in the order of their epochs.
	rounds []*round
	// hasDeferredRounds is true if they await the proof of this worker's epoch.
	hasDeferredRounds bool
	// isLingering is true once this worker has settled its own removal.
	isLingering bool
}

// startSettlementTimeout settles the current epoch once every store lease on an earlier one has expired (S5).
func (m *Machine) startSettlementTimeout() {
	epoch, timeout := m.current.Epoch, m.getSettlementTimeout()            // S15
	if epoch == 1 && m.config.IsStoreNew != nil && m.config.IsStoreNew() { // There has been no earlier epoch.
		timeout = 0
	}
	m.settleAfter(epoch, timeout)
}

func (m *Machine) settleAfter(epoch uint64, timeout time.Duration) {
	// Until the timeout, a restore can renew an earlier outage lease that has never lapsed. Only a later read rules that out (S15).
	m.host.AfterFunc(clock.AddDrift(timeout), func() {
		var minReadAt clock.Time
		if timeout > m.config.StoreLease {
			minReadAt = m.host.Now()
		}
		m.finishTimeout(epoch, minReadAt)
	})
}

func (m *Machine) finishTimeout(epoch uint64, minReadAt clock.Time) {
	hasLapsed := m.hasStoreLapsed && m.config.Settings.OutageLease > 0 // S13: an epoch that a restore has undone can have one.
	switch {
	case m.phase == PhaseEnded:
	case hasLapsed, m.readAt < minReadAt:
		m.host.AfterFunc(clock.AddDrift(tickInterval), func() { m.finishTimeout(epoch, minReadAt) })
	default:
		m.markSettled(epoch)
	}
}

// markSettled records that epoch is settled, and acts on all that is settled by now.
func (m *Machine) markSettled(epoch uint64) {
	hasAdvanced := epoch > m.settledEpoch
	m.settledEpoch = max(m.settledEpoch, epoch)
	for m.phase == PhaseMember && len(m.unsettledRings) > 0 && m.unsettledRings[0].Epoch <= m.settledEpoch { // S6
		settled := m.unsettledRings[0]
		m.unsettledRings, m.settledAt = m.unsettledRings[1:], m.host.Now()
		m.settledPolicyVersion = settled.Policy.GetVersion() // S14
		m.listener.HandleSettled(settled)
	}
	if hasAdvanced {
		m.rounds = slices.DeleteFunc(m.rounds, func(r *round) bool { return r.target.Epoch <= m.settledEpoch })
		m.checkRounds()
	}
	m.endIfRemovalIsSettled(m.settledEpoch)
}

func (m *Machine) endIfRemovalIsSettled(settledEpoch uint64) {
	if m.phase == PhaseDeparted && settledEpoch >= m.removalEpoch && !m.isLingering {
		m.end("drained")
	}
}

// startRound collects the acknowledgments of the current epoch, unless this worker already does.
func (m *Machine) startRound() {
	isStarted := slices.ContainsFunc(m.rounds, func(r *round) bool { return r.target == m.current })
	if isStarted || m.settledEpoch >= m.current.Epoch || m.phase == PhaseEnded {
		return
	}
	r := &round{
		target: m.current, receivedAt: m.adoptedAt,
		acknowledgments: map[ring.Incarnation]acknowledgment{}, orders: map[uint64]witnessOrder{},
	}
	m.rounds = append(m.rounds, r)
	m.announce(r, func(to Endpoint, announcement Message) { m.send(to, nil, announcement) })
}

// getParticipants returns the members of the known epochs from the settled one to that of r.
func (m *Machine) getParticipants(r *round) (participants []Endpoint) {
	isListed := map[ring.Incarnation]bool{}
	for _, epoch := range slices.Sorted(maps.Keys(m.documents)) {
		if epoch < m.settledEpoch || epoch > r.target.Epoch {
			continue
		}
		for _, member := range m.documents[epoch].Members {
			if !isListed[member.Incarnation] {
				isListed[member.Incarnation], participants = true, append(participants, getEndpoint(&member))
			}
		}
	}
	return participants
}

func (m *Machine) announce(r *round, send func(Endpoint, Message)) {
	for _, participant := range m.getParticipants(r) {
		if !r.hasAcknowledged(participant.Incarnation) {
			isRemoved := r.target.FindMember(participant.Incarnation) == nil
			send(participant, Message{Kind: KindAnnouncement, SubjectEpoch: r.target.Epoch, IsRemoved: isRemoved})
		}
	}
}

// repeatAnnouncements announces only the latest round, whose acknowledgments count for the earlier ones too.
func (m *Machine) repeatAnnouncements() {
	if m.hasDeferredRounds {
		m.checkRounds()
	}
	if len(m.rounds) == 0 || m.phase == PhaseEnded {
		return
	}
	r := m.rounds[len(m.rounds)-1]
	r.tickCount++
	if r.tickCount >= announcementTicks && r.tickCount%announcementTicks != 0 {
		return
	}
	m.announce(r, m.sendTwice)
	for epoch := m.settledEpoch; epoch != 0 && epoch < r.target.Epoch; epoch++ {
		if !m.hasDocument(epoch) {
			m.requestDocuments(epoch)
			return
		}
	}
}

func (m *Machine) handleAnnouncement(message *Message) {
	m.announcements = append(slices.DeleteFunc(m.announcements, func(other *Message) bool {
		isSameRoute := other.From == message.From && (other.Via == nil) == (message.Via == nil)
		return (isSameRoute && other.SubjectEpoch == message.SubjectEpoch) || other.SubjectEpoch <= m.settledEpoch
	}), message)
	if message.IsRemoved && message.SubjectEpoch > m.current.Epoch {
		// Giving up the leases is always safe, so this needs no poll. A worker without the store leaves this way.
		m.handleRemoval(message.SubjectEpoch)
	}
	m.acknowledgeAnnouncements()
}

// acknowledgeAnnouncements is S4. A departed worker acknowledges every epoch, since it will never serve or grant again.
func (m *Machine) acknowledgeAnnouncements() {
	if m.phase == PhaseEnded {
		return
	}
	m.announcements = slices.DeleteFunc(m.announcements, func(announcement *Message) bool {
		if announcement.SubjectEpoch > m.current.Epoch && m.phase != PhaseDeparted {
			return false
		}
		reply := Message{Kind: KindAcknowledgment, SubjectEpoch: announcement.SubjectEpoch, Grants: m.getRemainingGrants()}
		m.send(announcement.From, announcement.Via, reply)
		return true
	})
}

func (m *Machine) handleAcknowledgment(message *Message) {
	received := acknowledgment{m.host.Now(), message.Grants}
	for _, r := range m.rounds {
		if r.target.Epoch <= message.SubjectEpoch && !r.hasAcknowledged(message.From.Incarnation) {
			r.acknowledgments[message.From.Incarnation] = received
		}
	}
	m.checkRounds()
}

func (r *round) hasAcknowledged(incarnation ring.Incarnation) bool {
	return r.acknowledgments[incarnation].receivedAt != 0
}

// checkRounds settles the latest epoch that S5 allows, and schedules a check for those that need only time to pass.
func (m *Machine) checkRounds() {
	if m.phase == PhaseEnded || len(m.rounds) == 0 {
		return
	}
	if m.hasDeferredRounds = m.hasStoreLapsed; m.hasDeferredRounds { // S13
		return
	}
	now := m.host.Now()
	for _, r := range slices.Backward(m.rounds) {
		settlesAt := m.computeSettlementTime(r)
		if settlesAt <= now {
			m.settleRound(r)
			return
		}
		if settlesAt != never && (r.checkAt <= now || settlesAt < r.checkAt) {
			r.checkAt = settlesAt
			m.host.AfterFunc(settlesAt.Sub(now), func() { r.checkAt = 0; m.checkRounds() })
		}
	}
}

// computeSettlementTime returns the time from which no worker holds a lease under an epoch before that of r (S5).
func (m *Machine) computeSettlementTime(r *round) (settlesAt clock.Time) {
	for epoch := m.settledEpoch; epoch < r.target.Epoch; epoch++ {
		if !m.hasDocument(epoch) {
			return never
		}
		if r.orders[epoch] == nil {
			r.orders[epoch] = newWitnessOrder(m.documents[epoch].Members)
		}
		order := r.orders[epoch]
		for index, member := range order {
			if !r.hasAcknowledged(member.Incarnation) {
				settlesAt = max(settlesAt, r.computeFenceTime(member.Incarnation, order.getWitnesses(index)))
			}
			if settlesAt == never {
				return never
			}
		}
	}
	return settlesAt
}

// computeFenceTime returns the time from which holder has no lease under the epoch that gave it witnesses (S5).
func (r *round) computeFenceTime(holder ring.Incarnation, witnesses []*ring.Member) clock.Time {
	var expiries []clock.Time
	for _, witness := range witnesses {
		if r.hasAcknowledged(witness.Incarnation) {
			expiries = append(expiries, r.acknowledgments[witness.Incarnation].getGrantExpiry(holder))
		}
	}
	spareCount := getSpareWitnessCount(len(witnesses))
	if len(expiries) <= spareCount {
		return never
	}
	slices.Sort(expiries)
	return max(expiries[spareCount], r.receivedAt.Add(clock.AddDrift(arbitrationLease)))
}

func (a acknowledgment) getGrantExpiry(holder ring.Incarnation) clock.Time {
	if index := slices.IndexFunc(a.grants, func(g RemainingGrant) bool { return g.Holder == holder }); index >= 0 {
		return a.receivedAt.Add(clock.AddDrift(a.grants[index].Duration))
	}
	return 0
}

// settleRound tells the participants. A worker that has settled its own removal repeats that, and ends a tick later,
// because an exit discards unsent messages.
func (m *Machine) settleRound(r *round) {
	participants := m.getParticipants(r)
	broadcast := func() {
		for _, participant := range participants {
			m.send(participant, nil, Message{Kind: KindSettlement, SettledEpoch: r.target.Epoch})
		}
	}
	broadcast()
	if m.phase == PhaseDeparted && r.target.Epoch >= m.removalEpoch && len(participants) > 1 {
		m.isLingering = true
		m.host.AfterFunc(tickInterval/2, broadcast)
		m.host.AfterFunc(tickInterval, func() { m.end("drained") })
	}
	m.markSettled(r.target.Epoch)
}

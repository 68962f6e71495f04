package coherence

import (
	"math"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

const (
	// notSettled is the time of an epoch that has yet to settle.
	notSettled clock.Time = math.MaxInt64
	// maxDepartureCount bounds the former members that a membershipInterval records.
	maxDepartureCount = 1024
)

// membershipInterval tells since when no other worker can have acknowledged a sync without this one (R15, R16, R25).
type membershipInterval struct {
	// startedAt is when the first epoch settled from which on this worker has adopted every one.
	startedAt    clock.Time
	startedEpoch uint64
	// departures is in the order of their epochs, with one for each position.
	departures []departure
}

// departure is the latest removal of another member.
type departure struct {
	// pair is a ring of this worker and that member.
	pair                 *ring.Ring
	epoch                uint64
	adoptedAt, settledAt clock.Time
}

// adoptEpoch records the members of previous that current lacks. previous is nil for the first epoch.
func (t *membershipInterval) adoptEpoch(previous *epoch, current *ring.Ring, hasSkipped bool, now clock.Time) {
	if previous == nil || hasSkipped {
		*t = membershipInterval{startedAt: notSettled, startedEpoch: current.Epoch}
		return
	}
	self := *previous.FindMember(previous.self)
	for _, member := range previous.Members {
		if current.FindMember(member.Incarnation) != nil {
			continue
		}
		t.departures = slices.DeleteFunc(t.departures, func(d departure) bool { return hasPosition(d.pair.Members[1:], member) })
		t.departures = append(t.departures, departure{ring.New(ring.Document{Members: []ring.Member{self, member}}), current.Epoch, now, notSettled})
	}
}

func (t *membershipInterval) settleEpoch(number uint64, now clock.Time) {
	if t.startedAt == notSettled && t.startedEpoch <= number {
		t.startedAt = now
	}
	for index := range t.departures {
		if d := &t.departures[index]; d.settledAt == notSettled && d.epoch <= number {
			d.settledAt = now
		}
	}
	for len(t.departures) > maxDepartureCount && t.departures[0].settledAt != notSettled {
		t.startedAt, t.startedEpoch = max(t.startedAt, t.departures[0].settledAt), max(t.startedEpoch, t.departures[0].epoch)
		t.departures = t.departures[1:]
	}
}

// hasLastedSince reports whether this worker has been a member from since on, and no former member can have owned hash
// in that time. A present member can own it.
func (t *membershipInterval) hasLastedSince(hash uint64, since clock.Time) bool {
	if t.startedAt == 0 || t.startedAt >= since {
		return false
	}
	for index := len(t.departures) - 1; index >= 0 && t.departures[index].settledAt >= since; index-- {
		if t.departures[index].pair.GetOwnerIndex(hash) != 0 {
			return false
		}
	}
	return true
}

// findTakeover reports whether this worker has adopted every epoch from that of handover on, and no former member but its
// sender can have owned hash in those. takenOverAt is the adoption of the sender's removal if that has moved hash, or else 0.
func (t *membershipInterval) findTakeover(hash uint64, handover Handover) (takenOverAt clock.Time, isDirect bool) {
	for index := len(t.departures) - 1; index >= 0 && t.departures[index].epoch > handover.Epoch; index-- {
		d := &t.departures[index]
		if rival := d.pair.GetOwnerIndex(hash); rival != 0 {
			if d.pair.Members[rival].Incarnation != handover.From {
				return 0, false
			}
			takenOverAt = d.adoptedAt
		}
	}
	return takenOverAt, t.startedEpoch <= handover.Epoch
}

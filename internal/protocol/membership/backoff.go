package membership

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// In an overloaded ring, each removal of a live worker adds load and silences the next. A removed member that answers
// its probes just too late shows this, and the coordinator's next epoch slows failure detection for everyone. Members
// that stay silent never raise the backoff, however many they are. A large ring always has a few members that stall for
// reasons of their own, so there a removal counts by its share of the ring.

type backoffState struct {
	backoffLevel int
	// evictions are the members that this worker has recently removed as failed.
	evictions []eviction
	// pendingBackoff is added to the next epoch that this worker writes.
	pendingBackoff time.Duration
	// countedID is that of the last premature removal. One worker that keeps stalling says nothing about the ring.
	countedID string
	// countedEpoch has that removal, and has added countedBackoff.
	countedEpoch   uint64
	countedBackoff time.Duration
}

type eviction struct {
	member *ring.Member
	epoch  uint64
	// endTick is the last tick in which an answer makes the removal premature.
	endTick int
	// backoff is added if it is.
	backoff time.Duration
}

func (m *Machine) getSilenceTicks() int { return silenceTicks << m.backoffLevel }

func (m *Machine) getRemainingBackoff(now clock.Time) time.Duration {
	return max(time.Duration(m.current.BackoffSeconds)*time.Second-now.Sub(m.adoptedAt), 0)
}

func (m *Machine) updateBackoffLevel(now clock.Time) {
	m.backoffLevel = min(int((m.getRemainingBackoff(now)-1)/backoffStep), maxBackoffLevel)
}

// getNextBackoffSeconds returns the backoff for the next epoch. A joiner does not know the age of the current one.
func (m *Machine) getNextBackoffSeconds() int {
	if m.phase != PhaseMember {
		return 0
	}
	return int(min(m.getRemainingBackoff(m.host.Now())+m.pendingBackoff, (maxBackoffLevel+1)*backoffStep) / time.Second)
}

func (m *Machine) recordEvictions(members []*ring.Member) {
	m.evictions = slices.DeleteFunc(m.evictions, func(e eviction) bool { return m.tickCount > e.endTick })
	backoff := backoffStep * membersPerBackoffStep / time.Duration(max(len(m.current.Members)+len(members), membersPerBackoffStep))
	for _, member := range members {
		m.evictions = append(m.evictions, eviction{
			member, m.current.Epoch, m.tickCount + prematureRemovalTicks<<m.backoffLevel, backoff,
		})
	}
}

// recordPrematureRemoval receives the heartbeats of workers that are not members. Each epoch adds one backoffStep at most.
func (m *Machine) recordPrematureRemoval(heartbeat *Message) {
	index := slices.IndexFunc(m.evictions, func(e eviction) bool {
		return e.member.Incarnation == heartbeat.From.Incarnation && m.tickCount <= e.endTick && e.member.ID != m.countedID
	})
	if index < 0 || heartbeat.AnsweredSentAt == 0 {
		return
	}
	counted := m.evictions[index]
	if counted.epoch != m.countedEpoch {
		m.countedEpoch, m.countedBackoff = counted.epoch, 0
	}
	added := min(counted.backoff, backoffStep-m.countedBackoff)
	m.pendingBackoff, m.countedBackoff, m.countedID = m.pendingBackoff+added, m.countedBackoff+added, counted.member.ID
	m.evictions = slices.DeleteFunc(m.evictions, func(e eviction) bool {
		return e == counted || (e.epoch == counted.epoch && m.countedBackoff == backoffStep)
	})
}

package membership

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
)

// A worker that cannot reach the store holds up the misses of its paths, so it drains. Its witnesses poll as soon as it
// tells them, and it leaves only on their proof that the store has been answering.

// storeHealth is what a contact's heartbeats say about its requests to the store.
type storeHealth struct {
	lacksStore, canConnect bool
	// storeFailureEndTick is sharedStoreFailureTicks after the last heartbeat with LacksStore.
	storeFailureEndTick int
	// storeReadAt is the start of the contact's last successful poll, on this worker's clock.
	storeReadAt clock.Time
}

type storeFailureState struct {
	// storeFailureCount is the number of consecutive ticks in which this worker has had reason to drain.
	storeFailureCount int
}

func (m *Machine) recordStoreHealth(peer *contact, heartbeat *Message, now clock.Time) {
	if heartbeat.LacksStore {
		if peer.isWitness && now.Sub(m.polledAt) >= storeSilenceTimeout && !m.isStoreFailureShared(peer) {
			m.poll()
		}
		peer.storeFailureEndTick = m.tickCount + sharedStoreFailureTicks
	}
	peer.lacksStore, peer.storeReadAt = heartbeat.LacksStore, now.Add(-heartbeat.ReadAge)
}

// isStoreFailureShared reports whether a witness other than ignored, which can be nil, has recently lacked the store.
func (m *Machine) isStoreFailureShared(ignored *contact) bool {
	return slices.ContainsFunc(m.witnesses, func(witness *contact) bool {
		return witness != ignored && m.tickCount <= witness.storeFailureEndTick
	})
}

func (m *Machine) drainIfStoreIsUnreachable(now clock.Time) {
	provesStore := func(witness *contact) bool {
		return !witness.isSuspect() && m.tickCount > witness.storeFailureEndTick &&
			witness.storeReadAt.Sub(m.unansweredSince) >= storeSilenceTimeout/2
	}
	hasProof, tickLimit := slices.ContainsFunc(m.witnesses, provesStore), storeFailureTicks
	isShared := m.isStoreFailureShared(nil)
	if isShared {
		tickLimit = sharedStoreFailureTicks
	}
	m.storeFailureCount++
	if !m.lacksStore(now) || m.unansweredSince == 0 || (isShared && !hasProof) {
		m.storeFailureCount = 0
	}
	if m.storeFailureCount >= tickLimit && hasProof && !m.isDraining {
		m.drainWithoutStore("the store is unreachable from this worker")
	}
}

func (m *Machine) drainWithoutStore(reason string) {
	m.endReason = reason
	m.countFlap()
	m.Drain()
	if m.config.OnStoreUnreachable != nil {
		m.config.OnStoreUnreachable()
	}
}

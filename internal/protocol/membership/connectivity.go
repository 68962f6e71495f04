package membership

import (
	"errors"
	"slices"
)

// Polls use connections that stay open, so they succeed at a worker that can open no other: one without free descriptors
// or ports, or whose route to the store refuses. Such a worker tries new connections and asks its witnesses to try too.
// It drains only while theirs succeed and its own fail, and joins again after a success.

// Connectivity reports on new connections to the store.
type Connectivity interface {
	// LacksConnections reports whether requests have lately failed to connect, while none was answered, or
	// connections could not be accepted.
	LacksConnections() bool
	// ProbeConnection sends one request on a new connection. done runs later, as a separate event. isForJoin means that
	// no other worker's probe is compared with this one, so a slow answer counts too.
	ProbeConnection(isForJoin bool, done func(isAnswered bool))
}

type connectivityState struct {
	lacksConnections, isProbingConnection bool
	// requestedProbeEndTick is the last tick in which a witness needs probes.
	requestedProbeEndTick int
	// connectedEndTick is the last tick in which the latest probe counts as a success, or 0 if it has failed.
	connectedEndTick int
	// isolatedTickCount is the number of consecutive ticks in which only the witnesses could connect.
	isolatedTickCount int
	// awaitsConnection is true from the drain until a probe of a later incarnation succeeds.
	awaitsConnection bool
}

var errNoConnection = errors.New("this worker left the ring because it could not open connections to the store, and waits until it can")

func (m *Machine) canConnect() bool { return m.tickCount <= m.connectedEndTick }

func (m *Machine) recordConnectivity(peer *contact, heartbeat *Message) {
	peer.canConnect = heartbeat.CanConnect
	if heartbeat.LacksConnections && peer.isWitness {
		m.requestedProbeEndTick = m.tickCount + suspicionTicks
	}
}

// checkConnectivity runs in each tick.
func (m *Machine) checkConnectivity() {
	if m.config.Connectivity == nil {
		return
	}
	m.lacksConnections = m.phase == PhaseMember && m.config.Connectivity.LacksConnections()
	if m.lacksConnections || m.awaitsConnection || m.tickCount <= m.requestedProbeEndTick {
		m.probeConnection()
	}
	hasProof := slices.ContainsFunc(m.witnesses, func(witness *contact) bool { return witness.canConnect && !witness.isSuspect() })
	if m.isolatedTickCount++; !m.lacksConnections || m.canConnect() || !hasProof {
		m.isolatedTickCount = 0
	}
	if m.isolatedTickCount >= connectionFailureTicks && !m.isDraining {
		m.awaitsConnection = true
		m.drainWithoutStore("this worker cannot open connections to the store")
	}
}

func (m *Machine) probeConnection() {
	if m.isProbingConnection || m.connectedEndTick-m.tickCount > connectionProofTicks-connectionProbeTicks {
		return
	}
	m.isProbingConnection = true
	m.config.Connectivity.ProbeConnection(m.awaitsConnection, func(isAnswered bool) {
		m.isProbingConnection, m.connectedEndTick = false, 0
		if isAnswered {
			m.connectedEndTick, m.awaitsConnection = m.tickCount+connectionProofTicks, false
		}
	})
}

package membership

import "fmt"

// A joiner whose liveness probe a member closes, and that gets no message, is probably unreachable at its address. It still
// takes the ring once the members are gone, since the fault can have been theirs. But it then leaves liveness probes open,
// so that a worker which cannot reach it replaces it instead of staying out for good.

type reachabilityState struct {
	// sentProbe is the odd LivenessProbe that this joiner has tried to write in the current epoch, or 0.
	sentProbe uint64
	// isUnreachable is true from the closing of sentProbe until a message arrives for this worker's address.
	isUnreachable bool
}

func (m *Machine) checkSentProbe() {
	if m.sentProbe != 0 && m.stored.LivenessProbe > m.sentProbe {
		m.sentProbe, m.isUnreachable = 0, true
	}
}

func (m *Machine) recordReachability(message *Message) {
	if self := &m.config.Self; message.To.Address == self.Address && message.From.Incarnation != self.Incarnation {
		m.reachabilityState = reachabilityState{}
	}
}

func (m *Machine) checkReachability() error {
	if !m.isUnreachable {
		return nil
	}
	return fmt.Errorf("the ring's workers are running, but none answers this worker at %s: check --advertise-host, "+
		"the TLS settings and the network, for this worker and for them", m.config.Self.Address)
}

package membership

import (
	"fmt"
	"slices"

	"github.com/loxbridge/ringcache/internal/ring"
)

// A joiner replaces its predecessor: the member with its ID. A predecessor at another address can be a second live
// process, and the two would replace each other without end. So the joiner probes it, and stays out while it answers.

type predecessorState struct {
	predecessor Endpoint
	// replacementTick is the first tick in which the joiner may replace the predecessor, which it has probed since firstProbeTick.
	firstProbeTick, replacementTick int
	// joinError is not nil from the predecessor's first answer until replacementTick.
	joinError error
}

func (m *Machine) isPredecessor(member ring.Member) bool { return member.ID == m.config.Self.ID }

// probePredecessor reports whether the joiner must wait, because its predecessor can be alive. The probe also goes
// through one of relays, since the two workers need not reach each other.
func (m *Machine) probePredecessor(relays []ring.Member) (mustWait bool) {
	index := slices.IndexFunc(m.current.Members, m.isPredecessor)
	if index < 0 || m.current.Members[index].Address == m.config.Self.Address {
		m.predecessorState = predecessorState{}
		return false
	}
	if predecessor := getEndpoint(&m.current.Members[index]); predecessor != m.predecessor {
		m.predecessorState = predecessorState{
			predecessor: predecessor, firstProbeTick: m.tickCount, replacementTick: m.tickCount + predecessorProbeTicks,
		}
	}
	probe := Message{Kind: KindHeartbeat, SentAt: m.host.Now(), NeedsReply: true}
	m.send(m.predecessor, nil, probe)
	if len(relays) > 0 {
		relay := getEndpoint(&relays[m.tickCount%len(relays)])
		m.send(m.predecessor, &relay, probe)
	}
	if m.tickCount < m.replacementTick {
		return true
	}
	m.joinError = nil
	return false
}

// postponeReplacement gives a silent predecessor as long as a ring that serves does. An unsettled ring can be
// restarting after a crash of all workers, which the wait would prolong.
func (m *Machine) postponeReplacement(reply *Message) {
	if reply.SettledEpoch >= reply.Epoch {
		m.replacementTick = max(m.replacementTick, m.firstProbeTick+silenceTicks)
	}
}

func (m *Machine) handlePredecessorReply(message *Message) {
	if m.phase != PhaseJoining || message.From.Incarnation != m.predecessor.Incarnation || message.LacksStore {
		return
	}
	// The members remove a predecessor that falls silent sooner than this.
	m.replacementTick = m.tickCount + 2*silenceTicks
	m.joinError = fmt.Errorf("worker ID %q is in use by the running worker at %s: stop that worker, or start this one with another --id", m.config.Self.ID, m.predecessor.Address)
}

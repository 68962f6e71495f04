package membership

import (
	"fmt"
	"maps"

	"github.com/loxbridge/ringcache/internal/ring"
)

// A backup or a replica of the store has the cluster ID, the peer secret and the members' addresses. Only a write of the
// joiner that a member can read shows that the two use one store (S8).

// tokenRead is what a member knows of a joiner.
type tokenRead struct {
	isVerified bool
	// request is the latest KindJoin, which arrived in requestTick.
	request                   *Message
	requestTick, nextReadTick int
}

type joinTokenState struct {
	hasJoinToken  bool
	nextTokenTick int
	// rejectionCount counts the consecutive replies with IsTokenMissing.
	rejectionCount  int
	otherStoreError error

	tokenReads map[ring.Incarnation]*tokenRead
}

// rejectionLimit rejections outlast a rewrite of the token, which a delayed put of an earlier incarnation can replace.
const rejectionLimit = 2 * tokenRetryTicks

// writeJoinToken writes the token until a put has succeeded, and again while members reject it.
func (m *Machine) writeJoinToken() {
	if (m.hasJoinToken && m.rejectionCount == 0) || m.tickCount < m.nextTokenTick {
		return
	}
	m.nextTokenTick = m.tickCount + tokenRetryTicks
	m.host.PutJoinToken(getEndpoint(&m.config.Self), func(err error) {
		if m.phase != PhaseJoining || m.hasJoinToken {
			return
		}
		if m.hasJoinToken = err == nil; m.hasJoinToken {
			m.advanceJoin()
		} else {
			m.writeError, m.writeErrorAt = err, m.host.Now()
		}
	})
}

func (m *Machine) recordTokenVerdict(reply *Message) {
	if !reply.IsTokenMissing {
		m.rejectionCount, m.otherStoreError = 0, nil
		m.acceptBranch()
	} else if m.rejectionCount++; m.rejectionCount >= rejectionLimit {
		m.otherStoreError = fmt.Errorf("the ring's worker at %s uses another store, and one is a copy of the other: correct --store-endpoint, "+
			"or delete the objects under --control in the copy and restart this worker to start a separate cluster", reply.From.Address)
	}
}

// acceptBranch is for a member, and for a joiner whose token a member has read (S12). Replication can have carried that token
// to another store, so the settings must be equal too.
func (m *Machine) acceptBranch() {
	if m.config.OnBranch != nil && m.checkSettings() == nil {
		m.config.OnBranch(&m.current.Document)
	}
}

// verifyJoiner reports whether this worker has read the token of the sender. Otherwise it reads it, and then handles the
// sender's latest request again, or rejects it.
func (m *Machine) verifyJoiner(request *Message) bool {
	joiner := request.From
	read := m.tokenReads[joiner.Incarnation]
	if read == nil {
		read = new(tokenRead)
		m.tokenReads[joiner.Incarnation] = read
	}
	read.request, read.requestTick = request, m.tickCount
	if read.isVerified || m.tickCount < read.nextReadTick {
		return read.isVerified
	}
	read.nextReadTick = m.tickCount + tokenRetryTicks
	m.host.GetJoinToken(joiner.Address, func(stored ring.Incarnation, err error) {
		switch {
		case m.phase != PhaseMember || read.isVerified || err != nil:
		case stored == joiner.Incarnation:
			read.isVerified = true
			m.handleJoin(read.request)
		default:
			read.nextReadTick = m.tickCount + 1
			m.send(joiner, nil, Message{Kind: KindJoinReply, IsTokenMissing: true})
		}
	})
	return false
}

func (m *Machine) forgetTokenReads() {
	maps.DeleteFunc(m.tokenReads, func(_ ring.Incarnation, read *tokenRead) bool {
		return m.tickCount > read.requestTick+tokenRetentionTicks
	})
}

package membership

import (
	"maps"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A worker reads a new epoch from the store, because the arbitration lease then covers the change of witnesses. It asks
// a peer if the store is slow, and for the epochs that it has missed: skipping one drops all its metadata (S6).

type adoptionState struct {
	// documents has the latest epochs, also those that are not adopted yet.
	documents map[uint64]ring.Document
	// adoptedAt is when the current epoch was adopted.
	adoptedAt clock.Time
	// reportedEpoch is the latest epoch that a peer has reported, and documentSource the last peer that was ahead, or nil.
	reportedEpoch  uint64
	documentSource *Endpoint
}

// HandlePeerEpoch reports that a peer is at epoch. If that is later than this worker's, the document is polled at once.
func (m *Machine) HandlePeerEpoch(epoch uint64) {
	if m.phase >= PhaseDeparted || m.current == nil || epoch <= max(m.current.Epoch, m.reportedEpoch) {
		return
	}
	m.reportedEpoch = epoch
	m.poll()
	var queryPeers func()
	queryPeers = func() {
		if m.phase < PhaseDeparted && m.current.Epoch < epoch {
			m.requestDocuments(m.current.Epoch + 1)
			if epoch == m.reportedEpoch {
				m.host.AfterFunc(catchUpRetryInterval, queryPeers)
			}
		}
	}
	m.host.AfterFunc(catchUpTimeout, queryPeers)
}

func (m *Machine) requestDocuments(firstEpoch uint64) {
	request := Message{Kind: KindDocumentRequest, SubjectEpoch: firstEpoch}
	var asked ring.Incarnation
	if m.documentSource != nil {
		asked = m.documentSource.Incarnation
		m.send(*m.documentSource, nil, request)
	}
	if witness := m.selectRelay(asked); witness != nil {
		m.send(*witness, nil, request)
	}
}

func (m *Machine) handleDocumentRequest(request *Message) {
	reply := Message{Kind: KindDocuments}
	for epoch := request.SubjectEpoch; m.hasDocument(epoch); epoch++ {
		reply.Documents = append(reply.Documents, m.documents[epoch])
	}
	if len(reply.Documents) > 0 {
		m.send(request.From, nil, reply)
	}
}

// handleDocuments renews no lease (S2).
func (m *Machine) handleDocuments(message *Message) {
	for _, document := range message.Documents {
		if !m.contradictsHistory(document) { // S9
			m.documents[document.Epoch] = document
		}
	}
	m.adoptConsecutiveEpochs()
	m.checkRounds()
}

func (m *Machine) hasDocument(epoch uint64) bool { return m.documents[epoch].Epoch != 0 }

func (m *Machine) adoptConsecutiveEpochs() {
	for m.phase < PhaseDeparted && m.hasDocument(m.current.Epoch+1) {
		m.adoptEpoch(ring.New(m.documents[m.current.Epoch+1]))
	}
}

// adoptStoredDocument adopts the epoch that the store has returned, now or after a peer has had time to fill a gap.
func (m *Machine) adoptStoredDocument() {
	m.documents[m.stored.Epoch] = m.stored
	if m.current == nil {
		m.adoptEpoch(ring.New(m.stored))
	}
	m.adoptConsecutiveEpochs()
	if m.phase >= PhaseDeparted || m.current.Epoch >= m.stored.Epoch {
		return
	}
	next := ring.New(m.stored)
	skip := func() {
		if m.phase < PhaseDeparted && m.current.Epoch < next.Epoch {
			m.adoptEpoch(next)
			m.adoptConsecutiveEpochs()
		}
	}
	isMember := next.FindMember(m.config.Self.Incarnation) != nil
	mayHaveBeenMember := m.phase == PhaseJoining && m.hasOffered && !isMember
	if (m.phase == PhaseMember && isMember) || mayHaveBeenMember {
		m.requestDocuments(m.current.Epoch + 1)
		m.host.AfterFunc(catchUpTimeout, skip)
	} else {
		skip()
	}
}

func (m *Machine) adoptEpoch(next *ring.Ring) {
	if m.detectLapse(); m.isForkPossible(next) { // S13
		m.end("the ring has changed during a lapse of the lease, possibly after a restore")
		return
	}
	previous := m.current
	isConsecutive := previous != nil && next.Epoch == previous.Epoch+1
	m.current, m.adoptedAt, m.nextWriteAt = next, m.host.Now(), 0
	maps.DeleteFunc(m.documents, func(epoch uint64, _ ring.Document) bool { return epoch+documentHistoryLength <= next.Epoch })
	m.countStoredRead()
	m.startSettlementTimeout()
	m.updateBackoffLevel(m.adoptedAt)
	switch {
	case next.FindMember(m.config.Self.Incarnation) != nil:
		m.adoptAsMember(previous, isConsecutive)
	case m.phase == PhaseMember:
		m.handleRemoval(next.Epoch)
	case m.hasOffered && !isConsecutive: // S1
		m.end("a skipped epoch may have had this worker as a member")
	default:
		m.restartJoin()
	}
	m.acknowledgeAnnouncements()
	m.concludeProposal()
}

func (m *Machine) adoptAsMember(previous *ring.Ring, isConsecutive bool) {
	// The store can have applied a put of this worker late, on a document that was restored during the lapse (S13).
	isLatePutPossible := m.isUnproven() && m.proposal != nil
	current, hasSkipped := m.current, isLatePutPossible || m.phase == PhaseJoining || !isConsecutive // S6
	if m.phase == PhaseJoining {
		m.phase, m.joinedAt, m.contacts, m.witnesses = PhaseMember, m.adoptedAt, nil, nil
		m.joinedEpoch = current.Epoch
		m.startProof()
	}
	m.acceptBranch()
	m.recordSlowDepartures(previous)
	for _, witness := range m.rebuildContacts() {
		m.sendHeartbeat(witness, nil, true)
	}
	m.pruneJoiners(previous, isConsecutive)
	if hasSkipped {
		m.unsettledRings = nil
	}
	m.unsettledRings = append(m.unsettledRings, current)
	m.acceptQuorumProof()
	m.leaseExpiry = m.computeLeaseExpiry() // S2: with the new witnesses
	m.listener.HandleEpoch(current, hasSkipped)
	m.listener.HandleLeaseRenewed()
	m.markSettled(m.settledEpoch)
	m.restartDetection()
}

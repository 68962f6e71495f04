package membership

import "github.com/loxbridge/ringcache/internal/ring"

// The conditional put gives one store one sequence of epochs. A copy of the store, or a restore, starts a second sequence
// with the same cluster ID and the same numbers. These checks keep a worker within one of them (S9).

// contradictsHistory reports whether document cannot be in one sequence with the known epochs.
func (m *Machine) contradictsHistory(document ring.Document) bool {
	epoch := document.Epoch
	return (m.hasDocument(epoch) && m.documents[epoch].EpochID != document.EpochID) ||
		(m.hasDocument(epoch-1) && m.documents[epoch-1].EpochID != document.PreviousEpochID) ||
		(m.hasDocument(epoch+1) && m.documents[epoch+1].PreviousEpochID != document.EpochID)
}

// isRestored reports whether an earlier incarnation has found the cluster of document restored.
func (m *Machine) isRestored(document ring.Document) bool {
	return m.restoredClusterID != "" && document.ClusterID == m.restoredClusterID
}

// isFromOwnHistory reports whether the sender's epoch is a known one or, failing that, the sender is a member.
func (m *Machine) isFromOwnHistory(message *Message) bool {
	switch {
	case message.IsTokenMissing:
		return false
	case m.hasDocument(message.Epoch):
		return m.documents[message.Epoch].EpochID == message.EpochID
	}
	return m.current.FindMember(message.From.Incarnation) != nil
}

// pollForUnknownEpoch asks only the store about the epoch of a sender that is not trusted, which has usually just joined.
func (m *Machine) pollForUnknownEpoch(message *Message) {
	isAhead := message.Epoch > max(m.current.Epoch, m.reportedEpoch) && !message.IsTokenMissing
	if isAhead && m.phase < PhaseDeparted && m.host.Now().Sub(m.polledAt) >= urgentPollInterval {
		m.poll()
	}
}

// acceptSettlement counts a settlement only up to the sender's epoch, and only if that is known. An unknown epoch can be of a
// sequence that a restore has undone, and its number can be used again. A departed worker needs only to know when to end.
func (m *Machine) acceptSettlement(message *Message) {
	if m.hasDocument(message.Epoch) {
		m.markSettled(min(message.SettledEpoch, message.Epoch))
	}
	m.endIfRemovalIsSettled(message.SettledEpoch)
}

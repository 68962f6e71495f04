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

// getTrustedSettlement limits a sender that is no member to its own epoch, since later ones can be of another sequence.
func (m *Machine) getTrustedSettlement(message *Message) uint64 {
	if m.current.FindMember(message.From.Incarnation) == nil {
		return min(message.SettledEpoch, message.Epoch)
	}
	return message.SettledEpoch
}

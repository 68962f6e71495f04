package membership

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/ring"
)

// The witness order is divided into groups of candidates. A worker reports the witnesses that fail it, and its own wish
// to leave, to the first group, or to another one if that does not answer.

type reportState struct {
	reportedSuspects []Suspect
	nextReportTick   int
	// reportDeadlineTick is when an unanswered report goes to the next group, or 0. reportAttempt counts those groups.
	reportDeadlineTick, reportAttempt int
}

func (c *contact) isSuspect() bool { return c.silentTicks >= suspicionTicks || c.isRefusing }

// ReportRefused reports that a peer refused a connection.
func (m *Machine) ReportRefused(incarnation ring.Incarnation) {
	peer := m.contacts[incarnation]
	if m.phase != PhaseMember || peer == nil || peer.isRefusing || (!peer.isWitness && peer.probeCount == 0) {
		return
	}
	peer.isRefusing = true
	m.reportIfDue()
	m.investigate()
}

func (m *Machine) collectSuspects() (suspects []Suspect) {
	for _, witness := range m.witnesses {
		switch {
		case witness.isRefusing:
			suspects = append(suspects, Suspect{Incarnation: witness.Incarnation, Evidence: EvidenceRefused})
		case witness.silentTicks >= m.getSilenceTicks():
			suspects = append(suspects, Suspect{Incarnation: witness.Incarnation, Evidence: EvidenceSilent})
		case witness.isSuspect():
			suspects = append(suspects, Suspect{Incarnation: witness.Incarnation, Evidence: EvidenceMissed})
		}
	}
	return suspects
}

// reportIfDue reports new evidence at once.
func (m *Machine) reportIfDue() {
	if m.reportDeadlineTick != 0 && m.tickCount >= m.reportDeadlineTick {
		m.reportAttempt, m.reportDeadlineTick, m.nextReportTick = m.reportAttempt+1, 0, 0
	}
	isNew := func(suspect Suspect) bool { return !slices.Contains(m.reportedSuspects, suspect) }
	if m.tickCount >= m.nextReportTick || slices.ContainsFunc(m.collectSuspects(), isNew) {
		m.sendReport()
	}
}

func (m *Machine) sendReport() {
	report := Message{Kind: KindReport, Suspects: m.collectSuspects(), IsDraining: m.isDraining, IsSlow: m.measure.IsSlow()}
	if len(report.Suspects) == 0 && !report.IsDraining && !report.IsSlow {
		m.reportState = reportState{}
		return
	}
	m.reportedSuspects, m.nextReportTick = report.Suspects, m.tickCount+reportIntervalTicks
	if m.reportDeadlineTick == 0 {
		m.reportDeadlineTick = m.tickCount + reportTimeoutTicks
	}
	index := m.reportAttempt * candidateCount % len(m.order)
	if m.reportAttempt%ownGroupPeriod == ownGroupPeriod-1 {
		index = m.orderIndex
	}
	for _, candidate := range m.order.getGroup(index) {
		if peer := m.contacts[candidate.Incarnation]; m.reportAttempt > 0 || (peer != nil && peer.isSuspect()) {
			m.sendTwice(getEndpoint(candidate), report)
		} else {
			m.send(getEndpoint(candidate), nil, report)
		}
	}
}

// getGroup returns the candidates among which is the member at index.
func (o witnessOrder) getGroup(index int) []*ring.Member {
	start := index - index%candidateCount
	return o[start:min(start+candidateCount, len(o))]
}

// restartDetection follows a new epoch, which can have other candidates.
func (m *Machine) restartDetection() {
	m.reportState, m.minorityTicks, m.batchEndsAt = reportState{}, 0, 0
	m.sendReport()
}

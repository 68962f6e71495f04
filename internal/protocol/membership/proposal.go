package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// proposal is an epoch that this worker has tried to write.
type proposal struct {
	document ring.Document
	// failed are the members that it removes against their will.
	failed  []*ring.Member
	changes []Change
}

type proposalState struct {
	// proposal is kept until its epoch is adopted, since the outcome of a put can be unknown.
	proposal *proposal
	// nextWriteAt delays a put while another is in flight or has just failed.
	nextWriteAt  clock.Time
	writeError   error
	writeErrorAt clock.Time
	// joiners have not been members of any epoch up to the current one since they asked.
	joiners []ring.Member
	// proposedPolicy is the latest argument of ProposePolicy.
	proposedPolicy *freshness.Policy
}

// canWrite reports whether a put may start, and this worker has the ETag of the current epoch.
func (m *Machine) canWrite(now clock.Time) bool {
	m.detectLapse()
	return !m.isUnproven() && now >= m.nextWriteAt && m.stored.Epoch == m.current.Epoch
}

// propose writes one epoch with all the pending joins, removals and rules, if it is time for one.
func (m *Machine) propose() {
	isProbeOpen := m.stored.LivenessProbe%2 == 1 && !m.isUnreachable
	if m.phase != PhaseMember {
		return
	}
	needsEpoch := m.hasProposedPolicy() || m.hasUnfinishedProposal()
	if len(m.joiners) == 0 && !m.isInvestigating() && !isProbeOpen && !needsEpoch {
		return
	}
	now := m.host.Now()
	if !m.canWrite(now) || m.wouldEndOutageLease(now) {
		return
	}
	var failed, leaving []ring.Incarnation
	if m.isInvestigating() {
		failed, leaving = m.findFailedMembers(now), m.findLeavingMembers(now)
	}
	hasChange := len(failed)+len(leaving) > 0 || needsEpoch || (len(m.joiners) > 0 && now >= m.getJoinTime())
	if hasChange && now.Sub(m.adoptedAt) >= time.Duration(len(m.order))*spacingPerMember {
		m.writeEpoch(m.joiners, failed, leaving)
	} else if isProbeOpen {
		m.advanceLivenessProbe()
	}
}

// getJoinTime returns the earliest time for an epoch that only adds members.
func (m *Machine) getJoinTime() clock.Time {
	switch {
	case m.settledEpoch < m.current.Epoch || m.backoffLevel > 0:
		return m.adoptedAt.Add(joinSpacing << m.backoffLevel)
	case m.settledAt.Sub(m.adoptedAt) > arbitrationLease/2: // a member had to be fenced
		return m.settledAt.Add(joinSpacing)
	}
	return 0
}

// writeEpoch appends joiners to the members that have neither failed nor are leaving. A joiner replaces the member with
// its ID.
func (m *Machine) writeEpoch(joiners []ring.Member, failed, leaving []ring.Incarnation) {
	m.proposal = &proposal{}
	m.updateLease() // S15
	isOmitted := map[string]bool{}
	for _, joiner := range joiners {
		isOmitted[joiner.ID] = true
	}
	for _, incarnation := range slices.Concat(failed, leaving) {
		isOmitted[m.current.FindMember(incarnation).ID] = true
	}
	for _, incarnation := range failed {
		m.proposal.failed = append(m.proposal.failed, m.current.FindMember(incarnation))
	}
	members := slices.DeleteFunc(slices.Clone(m.current.Members), func(member ring.Member) bool { return isOmitted[member.ID] })
	m.proposal.changes = m.listChanges(members, joiners, failed, leaving)
	m.proposal.document = ring.Document{
		FormatVersion: ring.FormatVersion, ClusterID: m.current.ClusterID, Epoch: m.current.Epoch + 1,
		EpochID: m.random.Uint64(), PreviousEpochID: m.current.EpochID, Settings: m.config.Settings,
		Members: append(members, joiners...), BackoffSeconds: m.getNextBackoffSeconds(), BranchID: m.current.BranchID,
		Policy: m.current.Policy.SelectNewer(m.proposedPolicy), // S14

		EarlierOutageLease: m.getEarlierOutageLease(), // S15
	}
	if m.phase == PhaseJoining { // S12
		m.proposal.document.BranchID = m.proposal.document.EpochID
	}
	m.write(m.proposal.document, m.storedETag)
}

func (m *Machine) advanceLivenessProbe() {
	document := m.stored
	document.LivenessProbe++
	m.write(document, m.storedETag)
}

// startNewCluster replaces a missing or restored document.
func (m *Machine) startNewCluster(restored ring.Document, expectedETag object.ETag) {
	clusterID := fmt.Sprintf("%016x%016x", m.random.Uint64(), m.random.Uint64())
	m.writeFirstEpoch(ring.Document{ClusterID: clusterID, EarlierOutageLease: m.getFirstOutageLease(restored)}, expectedETag)
}

// writeFirstEpoch starts a ring of this worker alone, in place of a document that it must not adopt (S7, S9).
// The epoch names previous as its predecessor, or a late read of that would look like a restore.
func (m *Machine) writeFirstEpoch(previous ring.Document, expectedETag object.ETag) {
	if m.host.Now() >= m.nextWriteAt && m.settingsRefusal == nil { // S10
		readForFirstEpoch(m, m.config.ReadOutageLease, func(recordedLease time.Duration) { // S15
			readForFirstEpoch(m, m.config.ReadPolicy, func(policy *freshness.Policy) { // S14
				epochID := m.random.Uint64()
				m.write(ring.Document{
					FormatVersion: ring.FormatVersion, ClusterID: previous.ClusterID, Epoch: previous.Epoch + 1,
					EpochID: epochID, PreviousEpochID: previous.EpochID, BranchID: epochID,
					Members: []ring.Member{m.config.Self}, Settings: m.config.Settings, Policy: previous.Policy.SelectNewer(policy),
					EarlierOutageLease: max(m.getFirstOutageLease(previous), recordedLease),
				}, expectedETag)
			})
		})
	}
}

// readForFirstEpoch calls done with a value that the store has held since the call, or at once with the zero value if read is
// nil. It does not call done after an error.
func readForFirstEpoch[T any](m *Machine, read func(func(T, error)), done func(T)) {
	if read == nil {
		done(*new(T))
		return
	}
	m.nextWriteAt = m.host.Now().Add(m.getStoreTimeout())
	read(func(value T, err error) {
		switch {
		case err != nil:
			m.writeError, m.writeErrorAt, m.nextWriteAt = err, m.host.Now(), m.host.Now().Add(m.addJitter(tickInterval))
		case m.current == nil && m.phase < PhaseMember:
			done(value)
		}
	})
}

// write is the conditional put of S1.
func (m *Machine) write(document ring.Document, expectedETag object.ETag) {
	startedAt := m.host.Now()
	m.nextWriteAt = startedAt.Add(m.getStoreTimeout())
	m.host.PutDocument(document, expectedETag, func(etag object.ETag, err error) {
		if m.phase >= PhaseDeparted {
			return
		}
		if err == nil {
			m.nextWriteAt, m.writeError = 0, nil
			m.applyRead(document, etag, expectedETag, startedAt)
			return
		}
		if !errors.Is(err, object.ErrPreconditionFailed) && !errors.Is(err, object.ErrConflict) {
			m.writeError, m.writeErrorAt = err, m.host.Now()
		}
		m.nextWriteAt = m.host.Now().Add(m.addJitter(tickInterval))
		m.poll()
	})
}

// concludeProposal collects the acknowledgments of the current epoch if this worker proposed it.
func (m *Machine) concludeProposal() {
	p := m.proposal
	if p == nil || m.current.Epoch < p.document.Epoch {
		return
	}
	m.proposal = nil
	if m.current.Epoch == p.document.Epoch && slices.Equal(m.current.Members, p.document.Members) {
		m.pendingBackoff = 0
		m.recordEvictions(p.failed)
		if m.config.OnChanges != nil {
			m.config.OnChanges(p.changes)
		}
		m.startRound()
	}
}

package membership

import (
	"math"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

const (
	// DefaultStoreLease is the default of Config.StoreLease.
	DefaultStoreLease = timeouts.StoreLease
	// arbitrationLease is how long a read of the document stands in for the witnesses. It is part of the document's format.
	arbitrationLease = 600 * time.Millisecond

	never clock.Time = math.MaxInt64
)

// grant is this worker's promise, as a witness, to report a lease until it has expired.
type grant struct {
	holder ring.Incarnation
	// expiry is on this worker's clock, and holderExpiry on the holder's.
	expiry, holderExpiry clock.Time
}

type leaseState struct {
	leaseExpiry clock.Time
	// readAt is the latest start of a store request that returned the current epoch or an earlier one.
	readAt clock.Time
	// arbitrationStartsAt is the earliest readAt whose arbitration lease lets this worker serve (S13).
	arbitrationStartsAt clock.Time
	grants              []grant
	// stepCount is the result of Config.GetStepCount at the start of the incarnation.
	stepCount uint64
}

// LeaseExpiry returns the time until which this worker holds its lease under its current epoch, or 0.
func (m *Machine) LeaseExpiry() clock.Time {
	if m.hasClockStepped() { // S11
		return 0
	}
	return m.leaseExpiry
}

func (m *Machine) hasClockStepped() bool {
	return m.config.GetStepCount != nil && m.config.GetStepCount() != m.stepCount
}

// CheckClock ends the incarnation if its clock may have stood still (S11). Moving the clock forward instead would be
// unsafe if it has not: this worker's grants would end before their holders' leases.
func (m *Machine) CheckClock() {
	switch {
	case !m.hasClockStepped():
	case m.polledAt == 0: // It has no timestamp yet.
		m.stepCount = m.config.GetStepCount()
	default:
		m.end("the wall clock stepped forward, so the machine may have been paused")
	}
}

// updateLease recomputes LeaseExpiry and tells the listener of a change.
func (m *Machine) updateLease() {
	if expiry := m.computeLeaseExpiry(); expiry != m.leaseExpiry {
		m.leaseExpiry = expiry
		m.listener.HandleLeaseRenewed()
	}
}

// computeLeaseExpiry is S2.
func (m *Machine) computeLeaseExpiry() clock.Time {
	if m.phase != PhaseMember || m.isUnproven() { // S13
		return 0
	}
	confirmationExpiry := m.getConfirmationExpiry()
	if m.readAt < m.arbitrationStartsAt { // S13
		confirmationExpiry = m.getWitnessExpiry()
	}
	return min(m.getStoreLeaseExpiry(), confirmationExpiry)
}

// getConfirmationExpiry returns the time until which the witnesses or the arbitration lease confirm the current epoch.
func (m *Machine) getConfirmationExpiry() clock.Time {
	return max(m.readAt.Add(arbitrationLease), m.getWitnessExpiry())
}

// getWitnessExpiry returns the time until which the grants of all but the spare witnesses last.
func (m *Machine) getWitnessExpiry() clock.Time {
	if len(m.witnesses) == 0 {
		return never
	}
	expiries := make([]clock.Time, 0, 2*witnessRadius)
	for _, witness := range m.witnesses {
		expiries = append(expiries, witness.grantExpiry)
	}
	slices.Sort(expiries)
	return expiries[getSpareWitnessCount(len(expiries))]
}

// grantLease is S3.
func (m *Machine) grantLease(heartbeat *Message) {
	if heartbeat.RequestedGrant == 0 || heartbeat.Epoch < m.current.Epoch {
		return
	}
	record := m.findGrant(heartbeat.From.Incarnation)
	if record == nil {
		m.grants = append(m.grants, grant{holder: heartbeat.From.Incarnation})
		record = &m.grants[len(m.grants)-1]
	}
	record.expiry = max(record.expiry, m.host.Now().Add(clock.AddDrift(heartbeat.RequestedGrant)))
	record.holderExpiry = max(record.holderExpiry, heartbeat.SentAt.Add(heartbeat.RequestedGrant))
}

// acceptGrant counts a grant from the time at which this worker asked for it (S2).
func (m *Machine) acceptGrant(grantor *contact, heartbeat *Message) {
	if heartbeat.GrantedUntil > grantor.grantExpiry {
		m.detectLapse()
		grantor.grantExpiry = heartbeat.GrantedUntil
		m.updateLease()
	}
}

func (m *Machine) findGrant(holder ring.Incarnation) *grant {
	if index := slices.IndexFunc(m.grants, func(g grant) bool { return g.holder == holder }); index >= 0 {
		return &m.grants[index]
	}
	return nil
}

// forgetExpiredGrants is the only way in which a grant is dropped (S3).
func (m *Machine) forgetExpiredGrants(now clock.Time) {
	m.grants = slices.DeleteFunc(m.grants, func(g grant) bool { return g.expiry <= now })
}

// getRemainingGrants returns the grants that an acknowledgment reports (S4).
func (m *Machine) getRemainingGrants() []RemainingGrant {
	now, remaining := m.host.Now(), make([]RemainingGrant, len(m.grants))
	for index, g := range m.grants {
		remaining[index] = RemainingGrant{Holder: g.holder, Duration: max(g.expiry.Sub(now), 0)}
	}
	return remaining
}

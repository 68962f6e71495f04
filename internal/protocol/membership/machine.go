package membership

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Config configures a Machine.
type Config struct {
	Self ring.Member
	// Settings must equal those of the ring for this worker to join it.
	Settings ring.Settings
	// Seed must differ between incarnations: it yields the cluster id of a new document.
	Seed uint64
	// StoreLease defaults to DefaultStoreLease. Only simulations set it: it must be equal on every worker that has ever
	// used the control prefix.
	StoreLease time.Duration
	// IsStoreNew, if it is not nil, reports whether it is certain that no ring document has been deleted from the store
	// or restored to it, and that no other store has had its address and key (S5).
	IsStoreNew func() bool
	// ReadPolicy, if it is not nil, reads the freshness rules from the store's policy object for a first epoch (S14). done runs
	// as a later event.
	ReadPolicy func(done func(*freshness.Policy, error))
	// ReadOutageLease, if it is not nil, reads the longest outage lease that a worker has recorded in the store, for a first
	// epoch (S15). The caller of New has recorded that of Settings. done runs as a later event.
	ReadOutageLease func(done func(time.Duration, error))
	// Previous is the final Status of the previous incarnation in this process, if any. A worker that keeps getting
	// removed waits longer and longer before it joins again.
	Previous Status
	// OnJoinError, if it is not nil, receives Status.JoinError every 10 s while there is one.
	OnJoinError func(error)
	// OnBranch, if it is not nil, receives each epoch for whose BranchID this worker may accept connections (S12). For a
	// joiner that a member adds, the call precedes that put.
	OnBranch func(*ring.Document)
	// OnStoreUnreachable, if it is not nil, is called when the worker drains because it alone cannot reach the store.
	OnStoreUnreachable func()
	// MeasureLoadDelay, if it is not nil, returns the typical duration of disk reads since its last call.
	MeasureLoadDelay func() time.Duration
	// MeasureLoad, if it is not nil, returns the Load since its last call.
	MeasureLoad func() Load
	// OnSlowness, if it is not nil, is called when the Measure of a member changes.
	OnSlowness func(Slowness)
	// OnChanges, if it is not nil, receives the changes of each epoch that this worker has written, except a first one.
	OnChanges func([]Change)
	// Connectivity can be nil.
	Connectivity Connectivity
	// GetStepCount, if it is not nil, counts the signs that the clock may have stood still. Hits call it concurrently.
	GetStepCount func() uint64
}

// Phase is the stage of an incarnation's lifetime.
type Phase uint8

// The phases, in order. PhaseDeparted has no leases and still acknowledges epochs.
const (
	PhaseJoining Phase = iota
	PhaseMember
	PhaseDeparted
	PhaseEnded
)

func (p Phase) String() string { return [...]string{"joining", "member", "departed", "ended"}[p] }

// Status describes a Machine to operators.
type Status struct {
	Phase               Phase
	IsDraining          bool
	Epoch, SettledEpoch uint64
	MemberCount         int
	// The remaining durations are 0 for a lapsed lease. The peer lease comes from the witnesses or from arbitration.
	StoreLeaseRemaining, PeerLeaseRemaining time.Duration
	// Suspects are the addresses of the witnesses that do not answer this worker.
	Suspects []string
	// BackoffLevel is the number of times that the silence timeout is doubled.
	BackoffLevel int
	// StoreError is the error of the last poll, and WriteError that of the last put that lost no race.
	StoreError, WriteError error
	// JoinError says what keeps this worker out of the ring: another running worker has its ID, the members have
	// another store or other settings or cannot reach it, or it was slow or without connections.
	JoinError error
	// EndReason says why the incarnation has left the ring.
	EndReason string
	// Slowness is that of the latest offer to leave, or the last one of an incarnation that has ended without being slow.
	Slowness Slowness
	// RestoredClusterID is that of the document which later incarnations must replace (S9), or empty.
	RestoredClusterID string
	// SettingsRefusal, if it is not nil, keeps later incarnations from starting a ring (S10).
	SettingsRefusal error
	// AwaitsConnection keeps the next incarnation out until it has opened a connection to the store.
	AwaitsConnection bool
	// IsStallSuspected makes the next incarnation sample its timers before it joins, and wait for the end of a stall.
	IsStallSuspected bool
	// IsUnreachable makes the next incarnation leave liveness probes open. It is false once this one has been a member, or
	// two unreachable workers would replace each other without end.
	IsUnreachable bool
	// FlapCount counts the consecutive incarnations, up to this one, that were removed soon after they joined: 1 for
	// each that had paused, and 2 for each other. SlowCount counts those that left because they were slow.
	FlapCount, SlowCount int
}

// Machine is the membership state of one incarnation.
type Machine struct {
	config   Config
	host     Host
	listener Listener
	random   *rand.Rand

	phase Phase
	// tickCount starts at 1, so that 0 is no tick.
	tickCount int
	onTick    func()
	// current is the latest adopted epoch. While joining, it does not have this incarnation as a member.
	current    *ring.Ring
	isDraining bool
	// endTick is the tick at which a draining or departed incarnation ends, or 0.
	endTick                      int
	endReason, restoredClusterID string
	// joinedAt is when the incarnation became a member. stalledAt is the end of its latest pause.
	joinedAt, lastTickAt, stalledAt clock.Time
	flapCount, slowCount            int
	// settingsRefusal is not nil from the reply of a member with other settings until a document has those of this worker.
	settingsRefusal error

	leaseState
	proofState
	pollState
	adoptionState
	settlementState

	heartbeatState
	reportState
	coordinatorState
	backoffState
	storeFailureState
	connectivityState
	slownessState
	proposalState
	joinState
	predecessorState
	joinTokenState
	reachabilityState
}

// New returns a Machine that does nothing until Start.
func New(config Config, host Host, listener Listener) *Machine {
	config.StoreLease = cmp.Or(config.StoreLease, DefaultStoreLease)
	m := &Machine{config: config, host: host, listener: listener, tickCount: 1, restoredClusterID: config.Previous.RestoredClusterID}
	m.random = rand.New(rand.NewPCG(config.Seed, uint64(config.Self.Incarnation)))
	m.onTick, m.documents = m.runTick, map[uint64]ring.Document{}
	m.tokenReads, m.awaitsConnection = map[ring.Incarnation]*tokenRead{}, config.Previous.AwaitsConnection
	m.settingsRefusal = config.Previous.SettingsRefusal
	m.measure, m.delayMeasure = MeasureNone, MeasureNone
	m.isUnreachable = config.Previous.IsUnreachable
	if config.GetStepCount != nil {
		m.stepCount = config.GetStepCount()
	}
	return m
}

// Start joins the ring, and creates the ring document if there is none.
func (m *Machine) Start() {
	var delay time.Duration
	if previous := m.config.Previous; previous.SlowCount > 1 {
		delay = slowRejoinDelay << min(previous.SlowCount-2, maxSlowDoublings)
	} else if previous.FlapCount > 1 {
		delay = m.getStoreTimeout() << min(previous.FlapCount/2-1, maxFlapDoublings)
	}
	m.host.AfterFunc(delay, func() {
		if m.phase == PhaseJoining {
			m.poll()
			m.writeJoinToken()
			m.host.AfterFunc(time.Duration(m.random.Int64N(int64(tickInterval))), m.onTick)
		}
	})
}

// EndReasonDrainTimeout is the Status.EndReason of a worker that has ended before it saw an epoch without it.
const EndReasonDrainTimeout = "the drain timed out"

// Drain leaves the ring so that the next epoch settles early. The listener's HandleRemoved reports the end, within
// about 5 s even if the store is unreachable.
func (m *Machine) Drain() {
	if m.isDraining || m.phase >= PhaseDeparted {
		return
	}
	m.isDraining = true
	if m.phase == PhaseJoining {
		m.end("drained before joining")
		return
	}
	m.endTick = m.tickCount + drainTimeoutTicks
	m.sendReport()
}

// GetStatus returns the current state.
func (m *Machine) GetStatus() Status {
	now := m.host.Now()
	status := Status{
		Phase: m.phase, IsDraining: m.isDraining, SettledEpoch: m.settledEpoch, EndReason: m.endReason,
		StoreError: m.pollError, FlapCount: m.flapCount, SlowCount: m.slowCount, RestoredClusterID: m.restoredClusterID,
		AwaitsConnection: m.awaitsConnection, SettingsRefusal: m.settingsRefusal, IsUnreachable: m.isUnreachable && m.joinedAt == 0,
		IsStallSuspected: m.isStallSuspected,
	}
	if now.Sub(m.writeErrorAt) < m.config.StoreLease { // a put that is still needed is repeated sooner
		status.WriteError = m.writeError
	}
	if status.Slowness = m.offeredSlowness; m.phase == PhaseEnded && m.slowCount == 0 {
		status.Slowness = m.getSlowness()
	}
	if m.phase == PhaseJoining {
		status.JoinError = cmp.Or(m.getRefusal(), m.checkRecovery())
	}
	if m.current != nil {
		status.Epoch, status.MemberCount, status.BackoffLevel = m.current.Epoch, len(m.current.Members), m.backoffLevel
		status.StoreLeaseRemaining = max(m.getStoreLeaseExpiry().Sub(now), 0)
	}
	if m.phase == PhaseMember && len(m.witnesses) > 0 {
		status.PeerLeaseRemaining = max(m.getConfirmationExpiry().Sub(now), 0)
	}
	for _, witness := range m.witnesses {
		if witness.isSuspect() {
			status.Suspects = append(status.Suspects, witness.Address)
		}
	}
	return status
}

// addJitter returns a random duration from three quarters of duration to duration.
func (m *Machine) addJitter(duration time.Duration) time.Duration {
	return duration - time.Duration(m.random.Int64N(int64(duration/4)+1))
}

func (m *Machine) runTick() {
	m.CheckClock()
	if m.phase == PhaseEnded {
		return
	}
	m.tickCount++
	now, lateness := m.recordStall()
	if m.endTick != 0 && m.tickCount >= m.endTick {
		m.end(EndReasonDrainTimeout)
		return
	}
	m.host.AfterFunc(tickInterval, m.onTick)
	m.forgetExpiredGrants(now)
	if m.phase < PhaseDeparted {
		m.schedulePolls(now)
		m.checkConnectivity()
		m.sendHeartbeats()
		m.assessDelay(now, lateness)
	}
	switch m.phase {
	case PhaseJoining:
		m.writeJoinToken()
		m.advanceJoin()
		m.reportRefusal()
	case PhaseMember:
		m.forgetTokenReads()
		m.updateBackoffLevel(now)
		m.drainIfStoreIsUnreachable(now)
		m.reportIfDue()
		m.investigate()
		m.collectIfOverdue(now)
		m.requestOutageGrants(now)
		m.awaitProof(now)
	case PhaseDeparted, PhaseEnded:
	}
	m.repeatAnnouncements()
}

// handleRemoval gives up the leases for good, because removalEpoch does not have this incarnation as a member.
// A worker that asked to leave stays until that epoch is settled, since its acknowledgment can be lost.
func (m *Machine) handleRemoval(removalEpoch uint64) {
	if m.phase >= PhaseDeparted {
		return
	}
	m.phase, m.removalEpoch, m.endTick = PhaseDeparted, removalEpoch, m.tickCount+departureTicks
	m.updateLease()
	m.acknowledgeAnnouncements()
	switch {
	case m.isDraining:
		m.endReason = cmp.Or(m.endReason, "drained")
	case m.tickCount <= m.slowEndTick:
		m.endReason = "this worker is slower than its witnesses"
		m.countSlowDrain()
	default:
		// A stall can silence a worker before its timers have shown all of it.
		m.isStallSuspected = m.hasLateTimers(stallEndPercent)
		m.countFlap()
		m.end("removed from the ring by another worker")
		return
	}
	m.markSettled(m.settledEpoch)
}

// recordStall returns the time, and by how much the next tick is overdue.
func (m *Machine) recordStall() (now clock.Time, lateness time.Duration) {
	now = m.host.Now()
	elapsed := now.Sub(cmp.Or(m.lastTickAt, now))
	if elapsed > shortGrant {
		m.stalledAt, m.shortGrantTick = now, m.tickCount+longGrantTicks
	}
	m.lastTickAt = now
	return now, elapsed - tickInterval
}

// countFlap counts a removal soon after the join. One that a pause explains counts half, and a single one delays no join,
// because a pause is over once the worker runs. A machine that keeps stalling still backs off.
func (m *Machine) countFlap() {
	now, _ := m.recordStall()
	if m.joinedAt == 0 || now.Sub(m.joinedAt) < 2*m.config.StoreLease {
		m.flapCount = m.config.Previous.FlapCount + 1
		if m.stalledAt <= m.joinedAt {
			m.flapCount++
		}
	}
}

func (m *Machine) end(reason string) {
	if m.phase == PhaseEnded {
		return
	}
	m.phase, m.leaseExpiry, m.endReason = PhaseEnded, 0, cmp.Or(m.endReason, reason)
	m.listener.HandleRemoved()
}

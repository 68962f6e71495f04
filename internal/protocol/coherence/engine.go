package coherence

import (
	"cmp"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/recovery"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// Host makes the store requests and runs the long computations of an Engine.
type Host interface {
	scheduler.Store
	// Compute runs work, which touches no shared state, without blocking other events, and then done as an event.
	Compute(work, done func())
	// GetIdleCPUShare returns the part, from 0 to 1, of the processors that this worker may use which has recently been idle.
	GetIdleCPUShare() float64
}

// MissKind is the kind of request that has missed.
type MissKind uint8

const (
	// LookupMiss is a stat or a read.
	LookupMiss MissKind = iota
	// LatencyBoundMiss is a lookup whose caller would send more requests if a view answered them.
	LatencyBoundMiss
	// ListingMiss is the listing of a small directory.
	ListingMiss
)

// Planner receives the demand for ranges that may be worth a view.
type Planner interface {
	// RecordMiss receives a path that took a store request outside every view.
	RecordMiss(path object.Path, kind MissKind)
	// PrepareListing receives a directory whose listing is about to ask the store. It may have a view of it opened before
	// it calls done. isWalk means that the listing is not to be recorded as a miss.
	PrepareListing(directory object.Path, done func(isWalk bool))
	// RecordProgress receives the start of a section that a listing's client has reached, and whether it waits there.
	RecordProgress(query object.Query, start string, isStalled bool)
	// ReportView receives a range-sync view that is in demand. It may pass a decision to apply, in a later event.
	ReportView(report *ViewReport, apply func(*ViewDecision))
}

// Config is the configuration of an Engine.
type Config struct {
	// StalenessBound is the longest real time for which a direct write stays invisible.
	StalenessBound time.Duration
	// PageSize is the number of entries in a full store page.
	PageSize int
	// MemoryLimit bounds the entries, replicas and views together, in bytes.
	MemoryLimit int64
	Markers     *object.Markers
	// MarkerRetention is how long a home keeps the confirmation of an unused marker. 0 selects policy.MarkerRetention.
	MarkerRetention time.Duration
	// ListingsOmitKeys means that the store's listings can lack existing keys, so a view never tells a client that a path is absent.
	ListingsOmitKeys bool
}

// Engine is one incarnation's state in all its roles. It has none of its own: it connects the roles, and passes each
// request, message and ring change to the role that handles it.
type Engine struct {
	*environment
	owner      owner
	sharer     sharer
	viewServer viewServer
	relay      renewalRelay
	home       home
	pages      pageReader
	rounds     roundRunner
	memory     memoryManager
	recovery   recoveryDriver
}

// Methods lists this package's calls, for decoding.
var Methods = []peer.Descriptor{
	registerMethod, publishMethod, reportMethod, revokeMethod, recallMethod, fetchMethod, pollMethod, OpenMethod,
	sliceMethod, statMethod, announceSyncMethod, watermarkMethod, confirmMethod, standbyMethod, revokeBatchMethod, relayMethod,
	reopenMethod,
}

// New returns an Engine without state, and registers its calls on network.
func New(config Config, network *peer.Network, host Host, planner Planner) *Engine {
	config.MarkerRetention = cmp.Or(config.MarkerRetention, policy.MarkerRetention)
	e := &Engine{environment: &environment{
		config: config, timing: policy.NewTiming(clock.SubtractDrift(config.StalenessBound)),
		network: network, host: host, planner: planner,
	}}
	e.owner.initialize(e)
	e.sharer.initialize(e)
	e.viewServer.initialize(e)
	e.relay.initialize(e)
	e.home.initialize(e)
	e.pages.initialize(e)
	e.rounds.initialize(e)
	e.memory.initialize(e)
	e.recovery.initialize(e)
	return e
}

// AdoptEpoch gives up the paths that current places elsewhere, or all paths if an epoch was skipped (R1).
func (e *Engine) AdoptEpoch(current *ring.Ring, hasSkipped bool) {
	previous := e.ownership.adoptEpoch(current, e.network.Self.Incarnation, hasSkipped)
	e.owner.adoptEpoch(previous, current, hasSkipped)
	if previous != nil && !previous.retainsAll() {
		e.home.forgetLostMarkers(previous)
		e.recovery.handleTransition(recovery.Join)
	}
	if previous != nil && e.ownership.lastGain == current.Epoch {
		e.recovery.handleTransition(recovery.Removal)
	}
}

// SettleEpoch takes over the paths and directories of a settled epoch, and the views of the servers that it lacks.
func (e *Engine) SettleEpoch(settled *ring.Ring) {
	e.owner.settleEpoch(settled)
	e.ownership.settleEpoch(settled)
	e.home.acquireDirectories()
	e.sharer.endDepartedWatches()
	e.recovery.extendOutdatedReplicas()
}

// HandOverViews precedes a drain. It calls done, which can be at once, when other workers answer the listings of this one's views.
func (e *Engine) HandOverViews(done func()) { e.viewServer.handOverViews(done) }

// Stop fails the waiting requests. The network is already stopped.
func (e *Engine) Stop() {
	e.owner.abortLostFlights()
	e.viewServer.closeAllViews(object.ErrNotOwner)
}

// GetTiming returns the durations that follow from the staleness bound.
func (e *Engine) GetTiming() policy.Timing { return e.timing }

// GetPageSize returns the number of entries in a full store page.
func (e *Engine) GetPageSize() int { return e.config.PageSize }

// GetRecoveryStatus returns what remains to be done after the ring changes so far.
func (e *Engine) GetRecoveryStatus(now clock.Time) recovery.Status { return e.recovery.getStatus(now) }

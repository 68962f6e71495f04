package coherence

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// Host makes the store requests and runs the long computations of an Engine.
type Host interface {
	scheduler.Store
	// Compute runs work, which touches no shared state, without blocking other events, and then done as an event.
	Compute(work, done func())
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
	// ListingsOmitKeys means that the store's listings can lack existing keys, so a view never tells a client that a path is absent.
	ListingsOmitKeys bool
}

// Engine is the state of one incarnation as an owner, a sharer, a holder and a home.
type Engine struct {
	config  Config
	timing  policy.Timing
	network *peer.Network
	host    Host
	planner Planner

	ownership ownership
	// removedAt is when an epoch last removed a member, or 0.
	removedAt clock.Time
	tenure    tenure
	floors    floorLog
	syncLog   syncLog
	// directoryBytes is the memory of the registrations, and of the home's records until they leave its queue.
	directoryBytes int64

	// As an owner.
	entries       entryTable
	replicas      replicaTable
	flights       btree.Map[object.Path, *flight]
	syncedMarkers expiringMap[object.Path, syncedMarker]
	prefixSyncs   map[object.Path]*prefixSync // has the next round while one runs

	// As a sharer.
	registrations     btree.Map[object.Path, *registration]
	idleRegistrations expiryQueue[*registration]
	watches           map[viewID]*watch
	watchTree         span.Tree[*watch]
	// openWatchTree lacks the closed watches. Repeated syncs leave many of those on each path, which would slow every miss.
	openWatchTree span.Tree[*watch]
	endedWatches  expiryQueue[*watch]
	holders       btree.Map[ring.Incarnation, *watchedHolder]
	listedPages   expiringMap[pageKey, struct{}]
	forwardCounts expiringMap[object.Query, *int]
	// pageReads has the clients' page requests in progress.
	pageReads      btree.Map[uint64, *pageRead]
	lastPageNumber uint64
	shares         shareQueue
	// missShareSize is the expected number of entries in the shares that misses are fetching.
	missShareSize int
	splitKeyBytes int
	// extentBytes is the memory that common prefixes add to the watches of other workers' views.
	extentBytes int64

	// As a holder.
	views         btree.Map[uint64, *view]
	viewTree      span.Tree[*view]
	viewsByStart  map[viewStart]*view
	idleViews     expiryQueue[*view]
	lastSequence  uint64
	evictionStart uint64
	viewBytes     int64
	// slowRoundCount is the first rounds of views that have run for long, which shows that a worker is overloaded.
	slowRoundCount  int
	homes           homeIndex
	nextReopenAt    clock.Time
	batchedRounds   []func()
	heldPageCount   int
	refreshSchedule policy.RefreshSchedule
	nextMoveAt      clock.Time
	recalls         []*recall
	unsentRecalls   map[ring.Incarnation]*recall

	home home
}

// Methods lists this package's calls, for decoding.
var Methods = []peer.Descriptor{
	registerMethod, publishMethod, reportMethod, revokeMethod, recallMethod, fetchMethod, pollMethod, OpenMethod,
	sliceMethod, statMethod, announceSyncMethod, floorMethod,
}

// New returns an Engine without state, and registers its calls on network.
func New(config Config, network *peer.Network, host Host, planner Planner) *Engine {
	e := &Engine{
		config: config, timing: policy.NewTiming(clock.SubtractDrift(config.StalenessBound)),
		network: network, host: host, planner: planner,
		prefixSyncs: map[object.Path]*prefixSync{}, watches: map[viewID]*watch{}, viewsByStart: map[viewStart]*view{},
		unsentRecalls: map[ring.Incarnation]*recall{},
	}
	retention := e.getRetention()
	e.refreshSchedule = policy.NewRefreshSchedule(e.timing)
	e.entries = entryTable{byPath: map[object.Path]*entry{}, expiry: newExpiryQueue(network, retention, e.expireEntry)}
	e.home = home{directories: map[object.Path][]*memberRecord{}, unchecked: newExpiryQueue(network, retention, e.checkRecord)}
	e.idleRegistrations = newExpiryQueue(network, retention/2, e.expireRegistration)
	e.endedWatches = newExpiryQueue(network, retention, func(w *watch) bool { e.removeWatch(w); return true })
	e.idleViews = newExpiryQueue(network, retention/2, e.expireView)
	e.syncedMarkers.initialize(network, e.getTombstoneLifetime())
	e.listedPages.initialize(network, e.getTombstoneLifetime())
	e.forwardCounts.initialize(network, time.Second)
	registerMethod.Handle(network, e.handleRegister)
	publishMethod.Handle(network, e.handlePublish)
	reportMethod.Handle(network, e.handleReport)
	revokeMethod.Handle(network, e.handleRevoke)
	recallMethod.Handle(network, e.handleRecall)
	fetchMethod.Handle(network, e.handleFetch)
	pollMethod.Handle(network, e.handleFetch)
	OpenMethod.Handle(network, e.handleOpen)
	sliceMethod.Handle(network, e.handleSlice)
	statMethod.Handle(network, e.handleStat)
	floorMethod.Handle(network, e.handleFloor)
	announceSyncMethod.Handle(network, e.handleAnnounceSync)
	return e
}

// getRetention returns the longest that a staleness on any worker's clock lasts on this one.
func (e *Engine) getRetention() time.Duration { return clock.AddDrift(e.timing.Staleness) }

// getTombstoneLifetime returns how long a lookup or a listing counts as a repetition of an earlier one (R13).
func (e *Engine) getTombstoneLifetime() time.Duration { return 2 * e.timing.Staleness }

// GetTiming returns the durations that follow from the staleness bound.
func (e *Engine) GetTiming() policy.Timing { return e.timing }

// AdoptEpoch gives up the paths that current places elsewhere, or all paths if an epoch was skipped (R1).
func (e *Engine) AdoptEpoch(current *ring.Ring, hasSkipped bool) {
	previous := e.ownership.adoptEpoch(current, e.network.Self.Incarnation, hasSkipped)
	e.tenure.adoptEpoch(previous, current, hasSkipped)
	if previous != nil && !previous.retainsAll() {
		// A joiner fetches its shares before it gets views, which would double its messages.
		e.nextMoveAt = e.network.Now().Add(e.timing.Staleness)
		e.entries.removeLost(previous)
		e.abortLostFlights()
	}
	if e.ownership.lastGain == current.Epoch && previous != nil {
		e.scheduleHedges()
		e.removedAt = e.network.Now()
	}
}

// SettleEpoch takes over the paths and directories of a settled epoch, and the views of the holders that it lacks.
func (e *Engine) SettleEpoch(settled *ring.Ring) {
	e.tenure.settleEpoch(settled.Epoch, e.network.Now())
	e.ownership.settleEpoch(settled)
	e.acquireDirectories()
	e.endDepartedWatches()
	e.extendOutdatedReplicas()
}

// Stop fails the waiting requests. The network is already stopped.
func (e *Engine) Stop() {
	e.abortLostFlights()
	for _, v := range e.views.Values() {
		e.closeView(v, object.ErrNotOwner)
	}
}

// waitForLeases calls done once this worker holds its leases, which can be at once, with the time at which it did.
func (e *Engine) waitForLeases(deadline clock.Time, done func(now clock.Time, err error)) {
	switch now := e.network.Now(); {
	case e.network.IsStopped():
		done(now, object.ErrNotOwner)
	case now >= deadline:
		done(now, peer.ErrTimeout)
	case e.network.HoldsLeases(now):
		done(now, nil)
	default:
		e.network.WaitForChange(func() { e.waitForLeases(deadline, done) })
	}
}

// waitForOwnership is waitForLeases, and also waits until isOwned reports that hash has been taken over.
func (e *Engine) waitForOwnership(hash uint64, isOwned func(uint64) bool, deadline clock.Time, done func(clock.Time, error)) {
	switch now := e.network.Now(); {
	case e.network.IsOwnedElsewhere(hash):
		done(now, object.ErrNotOwner)
	case now >= deadline:
		done(now, peer.ErrTimeout)
	case e.network.HoldsLeases(now) && isOwned(hash):
		done(now, nil)
	default:
		e.network.WaitForChange(func() { e.waitForOwnership(hash, isOwned, deadline, done) })
	}
}

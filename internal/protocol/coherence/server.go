package coherence

import (
	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/recovery"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// viewServer lists ranges, and serves the resulting views to the owners as partitions and to the page readers as slices.
type viewServer struct {
	*environment
	sharer   *sharer
	rounds   *roundRunner
	memory   *memoryManager
	recovery *recoveryDriver

	// views has each view by its sequence, from before its publication until its replicas are recalled (R3, R11).
	views        btree.Map[uint64, *view]
	lastSequence uint64
	// viewTree has exactly the views that are not closed, and viewsByStart the latest of those at each start.
	viewTree     span.Tree[*view]
	viewsByStart map[viewStart]*view
	idleViews    expiryQueue[*view]

	// recalls has every recall until its target acknowledges it or departs (R8, R9). unsentRecalls has those that the
	// current event can still extend.
	recalls       []*recall
	unsentRecalls map[ring.Incarnation]*recall

	// viewBytes and heldPageCount are sums over viewTree.
	viewBytes     int64
	heldPageCount int
	// evictionStart is the sequence at which the next eviction starts.
	evictionStart   uint64
	refreshSchedule policy.RefreshSchedule
	leveling        refreshLeveling
	refreshLog      refreshLog
	backlog         recovery.ListingBacklog
	// slowRoundCount is the first rounds of views that have run for long, which shows that a worker is overloaded.
	slowRoundCount int
	// standbyStates has one for each range-sync view that is not closed.
	standbyStates expiryQueue[*standbyState]
}

func (vs *viewServer) initialize(e *Engine) {
	*vs = viewServer{
		environment: e.environment, sharer: &e.sharer, rounds: &e.rounds, memory: &e.memory, recovery: &e.recovery,
		viewsByStart: map[viewStart]*view{}, unsentRecalls: map[ring.Incarnation]*recall{},
		refreshSchedule: policy.NewRefreshSchedule(e.timing),
	}
	vs.idleViews = newExpiryQueue(vs.network, vs.getRetention()/2, vs.expireView)
	vs.standbyStates = newExpiryQueue(vs.network, vs.timing.Lead, vs.updateSuccessors)
	fetchMethod.Handle(vs.network, vs.handleFetch)
	pollMethod.Handle(vs.network, vs.handleFetch)
	OpenMethod.Handle(vs.network, vs.handleOpen)
	sliceMethod.Handle(vs.network, vs.handleSlice)
}

// findView returns the view with sequence unless it is withdrawn, or nil.
func (vs *viewServer) findView(sequence uint64) *view {
	v, _ := vs.views.Get(sequence)
	return v
}

// findViewAt returns the latest view at start unless it is closed, or nil.
func (vs *viewServer) findViewAt(start viewStart) *view { return vs.viewsByStart[start] }

func (vs *viewServer) closeAllViews(err error) {
	for _, v := range vs.views.Values() {
		vs.closeView(v, err)
	}
}

func (vs *viewServer) addStats(stats *Stats) {
	stats.ViewCount += vs.views.Len()
	stats.ViewBytes += vs.viewBytes
}

package coherence

import (
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// OpenRequest asks for a view for which no client waits.
type OpenRequest struct {
	Plan
	// Kind, IsInternal and IsPrefetched are as in ViewInfo.
	Kind                     policy.ViewKind
	IsInternal, IsPrefetched bool
	// IsReplacement means that the view takes over from existing ones. Otherwise an existing view at Start is used.
	IsReplacement bool
	// IsLikelySparse means that the view is a probe whose predecessors were not worth their LISTs.
	IsLikelySparse bool
	// IsListedNext means that listings are about to reach the view, and so to ask for its commit markers.
	IsListedNext bool
	// PredictedMisses is the misses that the view is expected to save in a period. ListCost is the cost of a LIST, or 0.
	PredictedMisses, ListCost float64
	// ReadAheadPages is how far ahead of readers in key order the view is opened: negative for descending order, and 0
	// if it is not.
	ReadAheadPages int
	// Sequence, if it is not 0, names the target's view that covers Start.
	Sequence uint64
	// OwnerBacklog, if it is not 0, means that the owner of the section's hash offers the view, which would take that long there.
	OwnerBacklog time.Duration `cbor:",omitempty"`
}

// isBulk reports whether the view is one of the many that range sync opens at once for a dense range.
func (r *OpenRequest) isBulk() bool {
	return r.Kind.GetPolicy().IsSpeculative && !r.IsReplacement && r.ReadAheadPages == 0
}

// OpenReply describes a view that is open.
type OpenReply struct {
	End string
	// RequestCount is the number of LISTs that were sent for it, including those whose pages were dropped.
	EntryCount, RequestCount int
	// SampleKeys are evenly spaced, from the view's first key to its last.
	SampleKeys []string
	// Age is the time since the view's LISTs started.
	Age time.Duration
}

// OpenMethod goes to the owner of a section's hash.
var OpenMethod = peer.Method[OpenRequest, OpenReply]{Name: "open", IsBackground: true}

func (vs *viewServer) requestView(request *OpenRequest, done func(*OpenReply, error)) {
	OpenMethod.CallOwner(vs.network, request.HashSection(request.Start), request, vs.network.NewDeadline(), done)
}

func (vs *viewServer) getReadAheadLifetime() time.Duration {
	return vs.timing.Staleness - vs.timing.Lead*3/2
}

func (vs *viewServer) serveOpen(from peer.Worker, request *OpenRequest, reply func(*OpenReply, error)) {
	bounds := span.OfSection(request.Section)
	if vs.network.Ring == nil {
		reply(nil, object.ErrNotOwner)
		return
	}
	if bounds.IsEmpty() {
		reply(&OpenReply{End: request.End}, nil)
		return
	}
	v, viewPolicy := vs.findView(request.Sequence), request.Kind.GetPolicy()
	if v == nil && !request.IsReplacement {
		v = vs.viewsByStart[viewStart{request.Query, request.Start, request.Kind}]
	}
	if v == nil && !request.IsReplacement && viewPolicy.BelongsToListing && request.Sequence == 0 {
		for w := range vs.sharer.findWatchesAt(bounds.Start) {
			if w.belongsTo(request.Query) && w.HasExtent && vs.isLive(w) {
				forwarded := *request
				forwarded.Sequence = w.Sequence
				OpenMethod.Call(vs.network, w.Server, &forwarded, vs.network.NewDeadline(), reply)
				return
			}
		}
	}
	now := vs.network.Now()
	priority := scheduler.Priority{Class: scheduler.ClassSpeculative, Weight: policy.ListCost}
	// A range that has no view yet is less urgent than any refresh.
	if missesPerPage := request.PredictedMisses / float64(vs.CountPages(request.ExpectedCount)); request.IsReplacement {
		priority = newRefreshPriority(missesPerPage, now.Add(vs.timing.Lead))
	} else if request.IsLikelySparse {
		priority.Weight = 1 / policy.ListCost
	} else if viewPolicy.IsSpeculative {
		priority = newRefreshPriority(missesPerPage, now.Add(vs.timing.Staleness))
	}
	switch {
	case v == nil && viewPolicy.IsSpeculative && !request.IsReplacement && vs.slowRoundCount > 0:
		vs.network.CountEvent("view_postponed")
		reply(nil, object.ErrThrottled.Withf("the rounds of %d new views are waiting for other workers", vs.slowRoundCount))
		return
	case v == nil || v.node == nil || v.isRetired:
		if !vs.evictForView(estimateViewBytes(&request.Plan), false) {
			vs.network.CountEvent("view_refused")
			reply(nil, object.ErrThrottled.Withf("the worker has no memory for a view of %d entries", request.ExpectedCount))
			return
		}
		limited := *request
		if !request.IsReplacement {
			limited.End = vs.findSectionEnd(request.Section, request.Kind)
		}
		finishOpening := func() {}
		if request.isBulk() {
			limited.Plan, finishOpening = vs.recovery.startOpening(limited.Plan)
		}
		v = vs.openView(&limited, priority)
		if request.OwnerBacklog != 0 {
			v.offeredBy = from.Incarnation
		}
		v.update.waiters = append(v.update.waiters, func(error) { finishOpening() })
		if viewPolicy.IsAwaitedByListings {
			vs.standbyStates.push(&standbyState{view: v})
		}
	case v.update != nil:
	case vs.timing.Staleness-v.expiresAt.Sub(now) >= vs.getReadAheadLifetime(), v.dirty.Covers(v.extent...):
		vs.refreshView(v, priority)
	default:
		reply(vs.describeView(v, 0), nil)
		return
	}
	u := v.update
	u.waiters = append(u.waiters, func(err error) {
		switch {
		case errors.Is(err, errViewReplaced) || (err == nil && v.node == nil):
			vs.serveOpen(from, request, reply)
		case err != nil:
			reply(nil, err)
		case request.IsReplacement && !v.isRefreshed && v.dirty.Covers(v.extent...):
			// A sharer has departed since the LISTs started (R9). The replaced views are revoked, so nothing else has the names.
			repeated := *request
			repeated.Sequence = v.Sequence
			vs.handleOpen(from, &repeated, reply)
		default:
			reply(vs.describeView(v, u.requestCount), nil)
		}
	})
}

func (vs *viewServer) describeView(v *view, requestCount int) *OpenReply {
	return &OpenReply{
		End: v.End, EntryCount: v.snapshot.countEntries(), RequestCount: requestCount, SampleKeys: v.snapshot.getSampleKeys(),
		Age: vs.timing.Staleness - v.expiresAt.Sub(vs.network.Now()),
	}
}

// findSectionEnd ends a new section where the next watched view of its kind starts, so that the two do not overlap.
func (vs *viewServer) findSectionEnd(section object.Section, kind policy.ViewKind) string {
	bounds := span.OfSection(section)
	for w := range vs.sharer.findWatchesIn(bounds) {
		if w.Query == section.Query && w.Kind == kind && w.bounds.Start > bounds.Start && vs.isLive(w) {
			return w.Start
		}
	}
	return section.End
}

// timeRound counts a round as slow from a short time on, until stop. Each new view costs every sharer a revocation and
// a partition, so range sync advances at the pace of the slowest, and leaves it time for its clients.
func (vs *viewServer) timeRound() (stop func()) {
	isStopped, count := false, 0
	vs.network.AfterFunc(max(vs.timing.Margin, vs.sharer.getPollInterval())/2, func() {
		if !isStopped {
			count = 1
			vs.slowRoundCount++
		}
	})
	return func() { isStopped, vs.slowRoundCount = true, vs.slowRoundCount-count }
}

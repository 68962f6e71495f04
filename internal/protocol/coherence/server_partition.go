package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// This file is the view server's side of R7 and R8.

type fetchRequest struct {
	_ struct{} `cbor:",toarray"`
	// Epoch is the sender's settled epoch, which decides its partition.
	Epoch uint64
	Views []viewRequest
	Uses  []viewUse
	Miss  *viewMiss
	// Rivals has, for each epoch of the sender's replicas, the former members whose paths those lack.
	Rivals [][]position
}

type viewRequest struct {
	_                       struct{} `cbor:",toarray"`
	Sequence                uint64
	NeedsExtent, HasReplica bool
	Names                   span.Set
	// RivalsNumber, if it is not 0, counts from 1 in Rivals. The sender has its partition except for the paths of those.
	RivalsNumber int
	// Offer, if it is not nil, means that it has them only in a retired replica (R24).
	Offer *replicaOffer
}

// viewUse reports hits in a replica, of which MissCount would have been misses without it.
type viewUse struct {
	_         struct{} `cbor:",toarray"`
	Sequence  uint64
	MissCount int
	// ExtendedCount is the same for the paths under long rules, which MissCount omits.
	ExtendedCount int
}

// viewMiss is a path for which a lookup waits.
type viewMiss struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Path     object.Path
	// IsLatencyBound is true for a LatencyBoundMiss.
	IsLatencyBound bool
	// NeedsFreshView means that no long rule extends the view for it (R19).
	NeedsFreshView bool
}

type fetchReply struct {
	_       struct{} `cbor:",toarray"`
	Recalls span.Set
	Views   []viewStatus
	// Version is that of the request's Miss, if it is clean and present.
	Version *version
}

type viewStatus struct {
	_           struct{} `cbor:",toarray"`
	IsWithdrawn bool
	Info        *ViewInfo
	// Life is the time for which the view can still be served.
	Life time.Duration
	// Extension is nil unless a long rule extends the view.
	Extension *lifeExtension
	// Entries has the sender's present paths in Granted.
	Granted    span.Set
	Entries    object.Entries
	EntryCount int
	// IsOfferAccepted means that the view has exactly the offered entries, which Entries then omits (R24).
	IsOfferAccepted bool
	// IsProven is false while read-ahead waits for reports of demand. IsPrefetched means that so many owners use the view
	// that the others should fetch their partitions before a miss does.
	IsProven, IsPrefetched bool
}

var (
	fetchMethod = peer.Method[fetchRequest, fetchReply]{Name: "fetch", IsPaced: true}
	pollMethod  = peer.Method[fetchRequest, fetchReply]{
		Name: "poll", IsBulk: true, IsBackground: true, GetHandlerDelay: func(*fetchReply) time.Duration { return 0 },
	}
)

// prefetchRecipientDivisor gives the fraction of the ring that must have replicas of a prefetched view.
const prefetchRecipientDivisor = 4

// isPrefetched reports whether the owners should fetch their partitions of v before a miss does.
func (vs *viewServer) isPrefetched(v *view) bool {
	count := 0
	for _, group := range v.recipients {
		count += group.count
	}
	return v.IsPrefetched || (v.isRefreshed && count > 1 && count*prefetchRecipientDivisor > len(vs.network.Ring.Members))
}

func (vs *viewServer) handleFetch(from peer.Worker, request *fetchRequest, reply func(*fetchReply, error)) {
	for _, use := range request.Uses {
		if v, ok := vs.views.Get(use.Sequence); ok {
			vs.recordReplicaUse(v, use)
		}
	}
	sendReply := func() {
		built, grants := vs.buildFetchReply(from.Incarnation, request)
		vs.fillGrants(grants, func() { reply(built, nil) })
	}
	var v *view
	if request.Miss != nil {
		v, _ = vs.views.Get(request.Miss.Sequence)
	}
	if v == nil || !v.HasExtent || vs.recordMissByRule(v, request.Miss.Path) {
		sendReply()
		return
	}
	// A closed loop that resumes misses too rarely to justify its expired views. It does not wait for this one, so that it
	// reaches the others sooner.
	now := vs.network.Now()
	isIdle := v.snapshot != nil && v.update == nil && !v.isRetired && now >= max(v.expiresAt, v.retryAt)
	if isIdle && v.getPolicy().ExpectsLookups && request.Miss.IsLatencyBound {
		vs.refreshView(v, newRefreshPriority(0, now.Add(vs.timing.Staleness)))
		vs.recordUse(v, 1)
		sendReply()
		return
	}
	vs.recordUse(v, 1)
	vs.recordMarkerRequest(v, span.OfPath(request.Miss.Path), now)
	// A single dirty path is cheaper to read at its owner.
	dirty := v.dirty.GetOverlapping(span.OfPath(request.Miss.Path))
	isOnlyPathDirty, isServable := len(dirty) > 0 && dirty[0].IsPath(), len(dirty) == 0 && vs.network.Now() < v.expiresAt
	if isOnlyPathDirty || isServable {
		sendReply()
		return
	}
	vs.refreshIfJustified(v)
	vs.waitForViewUpdate(v, v.getPolicy().GetMissTimeout(&vs.timing), scheduler.Priority{}, sendReply)
}

// canServe reports whether the clean names of v, which can be nil, may be served or replicated (R1).
func (vs *viewServer) canServe(v *view, now clock.Time) bool {
	return v != nil && now < v.expiresAt && vs.network.HoldsLeases(now)
}

// buildFetchReply decides everything in a reply but its entries, which fillGrants adds.
func (vs *viewServer) buildFetchReply(owner ring.Incarnation, request *fetchRequest) (*fetchReply, *grantSet) {
	now, placement := vs.network.Now(), vs.ownership.findEpoch(request.Epoch)
	reply := &fetchReply{Views: make([]viewStatus, len(request.Views))}
	var renewed span.Set
	budget, grants := maxPartBytes, &grantSet{rivals: request.Rivals}
	for index, requested := range request.Views {
		status := &reply.Views[index]
		v, ok := vs.views.Get(requested.Sequence)
		status.IsWithdrawn, status.IsProven = !ok, ok && v.isProven
		if ok && requested.NeedsExtent && v.HasExtent {
			if budget <= 0 {
				continue // as if the view had no extent yet
			}
			status.Info, budget = new(v.ViewInfo), budget-v.extent.CountBytes()
		}
		if !vs.canReplicate(v, now) {
			continue
		}
		renewed.Add(v.bounds)
		status.Life = max(v.expiresAt.Sub(now), 0)
		status.IsPrefetched = vs.isPrefetched(v)
		vs.grantExtension(v, status, now)
		if placement != nil && (requested.HasReplica || len(requested.Names) > 0) {
			v.recordRecipient(owner, placement.Ring) // R7
			grants.add(v, &request.Views[index], status, owner, placement.Ring)
		}
	}
	reply.Recalls = vs.getUnacknowledgedRecalls(owner, renewed) // R8
	if miss := request.Miss; miss != nil {
		v, _ := vs.views.Get(miss.Sequence)
		if vs.canServePath(v, miss.Path, now) && (!miss.NeedsFreshView || now < v.expiresAt) && !v.dirty.Contains(miss.Path) {
			if found := v.snapshot.findVersion(miss.Path); found.Exists() {
				reply.Version = &found
			}
		}
	}
	grants.budget = budget
	return reply, grants
}

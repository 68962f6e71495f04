package coherence

import (
	"slices"
	"time"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// This file is the view server's side of R7 and R8.

type fetchRequest struct {
	_ struct{} `cbor:",toarray"`
	// Epoch is the sender's settled epoch, which decides its partition.
	Epoch uint64
	Views []viewRequest
	Uses  []viewUse
	Miss  *viewMiss
}

type viewRequest struct {
	_                                       struct{} `cbor:",toarray"`
	Sequence                                uint64
	NeedsExtent, NeedsSplitKeys, HasReplica bool
	Names                                   span.Set
	// HeldEpoch, if it is not 0, is an epoch whose partition the sender has already.
	HeldEpoch uint64
}

// viewUse reports hits in a replica, of which MissCount would have been misses without it.
type viewUse struct {
	_         struct{} `cbor:",toarray"`
	Sequence  uint64
	MissCount int
}

// viewMiss is a path for which a lookup waits.
type viewMiss struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Path     object.Path
	// IsLatencyBound is true for a LatencyBoundMiss.
	IsLatencyBound bool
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
	// SplitKeys divide the view for the worker that may have to open it again.
	SplitKeys []string
	// Life is the time for which the view can still be served.
	Life time.Duration
	// Entries has the sender's present paths in Granted.
	Granted    span.Set
	Entries    object.Entries
	EntryCount int
	// IsProven is false while read-ahead waits for reports of demand. IsPrefetched means that so many owners use the view
	// that the others should fetch their partitions before a miss does.
	IsProven, IsPrefetched bool
}

var (
	fetchMethod = peer.Method[fetchRequest, fetchReply]{Name: "fetch"}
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
			vs.recordUse(v, float64(use.MissCount))
		}
	}
	sendReply := func() { reply(vs.buildFetchReply(from.Incarnation, request), nil) }
	var v *view
	if request.Miss != nil {
		v, _ = vs.views.Get(request.Miss.Sequence)
	}
	if v == nil || !v.HasExtent {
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

func (vs *viewServer) buildFetchReply(owner ring.Incarnation, request *fetchRequest) *fetchReply {
	now, placement := vs.network.Now(), vs.ownership.findEpoch(request.Epoch)
	reply := &fetchReply{Views: make([]viewStatus, len(request.Views))}
	var renewed span.Set
	budget := maxPartBytes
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
		if !vs.canServe(v, now) {
			continue
		}
		if requested.NeedsSplitKeys && budget > 0 {
			count := v.snapshot.countEntries()
			status.SplitKeys = selectKeys(count, vs.countReopeningParts(count), v.snapshot.getKey)
			budget -= countKeyBytes(status.SplitKeys)
		}
		renewed.Add(v.bounds)
		status.Life = v.expiresAt.Sub(now)
		status.IsPrefetched = vs.isPrefetched(v)
		if placement != nil && (requested.HasReplica || len(requested.Names) > 0) {
			v.recordRecipient(owner, placement.Ring) // R7
			indexedCount := len(v.owners.hashes)
			budget -= v.grantPartition(status, requested.Names, owner, placement.Ring, vs.ownership.findEpoch(requested.HeldEpoch), budget)
			addedBytes := ownerIndexEntryBytes * int64(len(v.owners.hashes)-indexedCount)
			v.bytes, vs.viewBytes = v.bytes+addedBytes, vs.viewBytes+addedBytes
		}
	}
	reply.Recalls = vs.getUnacknowledgedRecalls(owner, renewed) // R8
	if miss := request.Miss; miss != nil {
		v, _ := vs.views.Get(miss.Sequence)
		if vs.canServe(v, now) && !v.dirty.Contains(miss.Path) {
			if found := v.snapshot.findVersion(miss.Path); found.Exists() {
				reply.Version = &found
			}
		}
	}
	return reply
}

// grantPartition adds to status the clean paths in names that placement gives to owner, until they take budget bytes. It
// returns their size. The owner asks for the rest in its next fetch. Its paths in held, which can be nil, are omitted.
func (v *view) grantPartition(status *viewStatus, names span.Set, owner ring.Incarnation, placement *ring.Ring, held *epoch, budget int) (size int) {
	ownerIndex := placement.FindMemberIndex(owner)
	// Other owners' dirty paths would only lengthen the reply.
	dirty := slices.DeleteFunc(v.dirty.Intersect(names...), func(part span.Span) bool {
		return part.IsPath() && placement.GetOwnerIndex(part.Start.Hash()) != ownerIndex
	})
	for _, part := range names.Intersect(v.extent...).Subtract(dirty) {
		if size+len(status.Entries) >= budget {
			break
		}
		v.owners = v.owners.moveTo(placement, v.snapshot)
		first, end := v.snapshot.findEntries(part)
		indexes := v.findGrantedEntries(ownerIndex, first, end, held)
		status.Entries = slices.Grow(status.Entries, len(v.snapshot.getEntries(first, end))/max(end-first, 1)*len(indexes)*9/8)
		for _, index := range indexes {
			status.Entries = append(status.Entries, v.snapshot.getEntries(index, index+1)...)
			status.EntryCount++
			if size+len(status.Entries) >= budget {
				part.End = span.OfPath(v.GetPath(v.snapshot.getKey(index))).End
				break
			}
		}
		status.Granted, size = append(status.Granted, part), size+span.Set{part}.CountBytes()
	}
	return size + len(status.Entries)
}

// findGrantedEntries returns the indexes from first to end that v.owners gives to one member, and held, which can be nil,
// does not. In a large ring each entry is a CPU cache miss, so it starts loading them together.
func (v *view) findGrantedEntries(ownerIndex, first, end int, held *epoch) []int {
	indexes := v.owners.findEntries(ownerIndex, first, end)
	if held != nil {
		transition := held.getTransitionFrom(v.owners.ring)
		heldIndex := held.FindMemberIndex(v.owners.ring.Members[ownerIndex].Incarnation)
		indexes = slices.DeleteFunc(indexes, func(index int) bool {
			return transition.GetOwnerIndex(ownerIndex, v.owners.hashes[index]) == heldIndex
		})
	}
	for _, index := range indexes {
		listed := v.snapshot.getEntries(index, index+1)
		cpucache.Prefetch(unsafe.Pointer(&listed[0]), len(listed))
	}
	return indexes
}

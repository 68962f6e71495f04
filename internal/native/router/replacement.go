package router

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A router never follows another cluster: a ring must have the origin of the known one. Even then, one that does not succeed
// it can come from a worker that lags, or from a copy of the store. But all workers can also have restarted, or the ring
// document have been deleted or restored. Only then is the known ring gone from every member.

const (
	// replacementInterval is the shortest time between two attempts to replace the ring.
	replacementInterval = time.Second
	// Members are asked up to maxPollDelay apart, since the first answer usually ends the poll, and all within pollDuration.
	maxPollDelay, pollDuration = 20 * time.Millisecond, 500 * time.Millisecond
)

var errObjection = errors.New("a worker's answer rules out the replacement")

// findOriginDifference returns what shows that candidate is of another cluster than known, or "" if nothing does.
func findOriginDifference(known *table, candidate *native.RingUpdate) string {
	// An idle router can have missed several changes. The origin does not show the store, since a backup has it too.
	hasEqualOrigin := known.OriginID != 0 && candidate.OriginID == known.OriginID
	switch {
	case known.cluster.HasOtherLocation(candidate.Cluster):
		return "another --control"
	case candidate.Cluster != known.cluster && candidate.ClusterID != known.ClusterID && !hasEqualOrigin:
		if candidate.Cluster.IsZero() {
			return "another ring document and an earlier release"
		}
		return "another ring document and peer secret"
	case hasOtherStore(&known.Document, candidate):
		return "another --store-endpoint"
	}
	return ""
}

// replaceRing adopts candidate in place of known, unless a member gives a reason to keep known.
func (r *Router) replaceRing(known *table, candidate *native.RingUpdate) {
	if r.table.Load() != known || !r.replacementMutex.TryLock() {
		return
	}
	defer r.replacementMutex.Unlock()
	if !r.isRingInUse(known, candidate) && !r.isMember() {
		r.mutex.Lock()
		if r.table.Load() == known {
			r.setRingLocked(ring.New(candidate.Document), candidate.Cluster)
		}
		r.mutex.Unlock()
	}
	_ = clock.Sleep(r.ctx, replacementInterval)
}

// isRingInUse reports whether a member has known or a later epoch, or is too busy to say. Against another branch or identity,
// an earlier epoch counts too.
func (r *Router) isRingInUse(known *table, candidate *native.RingUpdate) bool {
	isForeign := candidate.Cluster != known.cluster || candidate.BranchID != known.BranchID
	group, ctx := errgroup.WithContext(r.ctx)
	for _, index := range rand.Perm(len(known.targets)) {
		if known.targets[index].remote == nil {
			continue
		}
		group.Go(func() error {
			update, err := askMember(ctx, known.targets[index], known)
			// Every worker accepts a ring without a branch, so those of candidate answer too.
			isOfCandidate := known.BranchID == 0 && update.BranchID != 0 && update.BranchID == candidate.BranchID
			if errors.Is(err, rpc.ErrOverloaded) || err == nil && update.ClusterID == known.ClusterID &&
				(isForeign && !isOfCandidate || len(update.Members) == 0 || update.Epoch > known.Epoch) {
				return errObjection
			}
			return nil
		})
		if clock.Sleep(ctx, min(maxPollDelay, pollDuration/time.Duration(len(known.targets)))) != nil {
			break
		}
	}
	return group.Wait() != nil || r.ctx.Err() != nil
}

// hasOtherStore reports whether no member of update has the store endpoint of a member of known. It is false if either has
// no hashes, or if the members were omitted. The members of one branch share a store, whatever their endpoints.
func hasOtherStore(known *ring.Document, update *native.RingUpdate) bool {
	if known.BranchID != 0 && known.BranchID == update.BranchID {
		return false
	}
	isKnown := map[uint64]bool{}
	for _, member := range known.Members {
		isKnown[member.StoreHash] = true
	}
	return len(update.Members) > 0 && !isKnown[0] && !slices.ContainsFunc(update.Members, func(member ring.Member) bool {
		return member.StoreHash == 0 || isKnown[member.StoreHash]
	})
}

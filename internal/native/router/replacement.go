package router

import (
	"context"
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

// A ring that does not succeed the known one usually comes from a worker that lags, or from another cluster at the address
// of a seed. But the ring document can also have been restored, or the peer secret replaced. Only then is the known ring
// gone from every worker.

const (
	// replacementInterval is the shortest time between two attempts to replace the ring.
	replacementInterval = time.Second
	// Workers are asked pollDelay apart, since the first answer usually ends the poll.
	pollDelay = 20 * time.Millisecond
)

var errObjection = errors.New("a worker's answer rules out the replacement")

// replaceRing adopts candidate in place of known, unless a member or a seed gives a reason to keep known.
func (r *Router) replaceRing(known *table, candidate *native.RingUpdate) {
	if known.cluster.HasOtherLocation(candidate.Cluster) || r.table.Load() != known || !r.replacementMutex.TryLock() {
		return
	}
	defer r.replacementMutex.Unlock()
	if !r.isRingInUse(known, candidate) && r.isSameCluster(known, candidate) && !r.isMember() {
		r.mutex.Lock()
		if r.table.Load() == known {
			r.setRingLocked(ring.New(candidate.Document), candidate.Cluster)
		}
		r.mutex.Unlock()
	}
	_ = clock.Sleep(r.ctx, replacementInterval)
}

// isRingInUse reports whether a member has known or a later epoch. Against another identity or store, any ring counts.
// A member without a ring can be joining or drained, so it counts only if candidate may be another cluster's.
func (r *Router) isRingInUse(known *table, candidate *native.RingUpdate) bool {
	isForeign := candidate.Cluster != known.cluster || hasOtherStore(&known.Document, candidate)
	return r.findObjection(len(known.targets), func(ctx context.Context, index int) bool {
		if known.targets[index].remote == nil {
			return false
		}
		update, err := askMember(ctx, known.targets[index], known)
		if err == nil {
			return isForeign || len(update.Members) == 0 || update.Epoch > known.Epoch
		}
		return !isUnreachable(err) && (errors.Is(err, rpc.ErrOverloaded) || !hasSameOrigin(known, candidate))
	})
}

func isUnreachable(err error) bool {
	return errors.Is(err, rpc.ErrDisconnected) || errors.Is(err, context.DeadlineExceeded)
}

// hasSameOrigin reports whether candidate has kept the store of known, and its identity or cluster ID.
func hasSameOrigin(known *table, candidate *native.RingUpdate) bool {
	return (candidate.Cluster == known.cluster || candidate.ClusterID == known.ClusterID) && !hasOtherStore(&known.Document, candidate)
}

// isRollback reports whether every member of known has kept its ID and address, in a release that has no identity.
func isRollback(known *table, candidate *native.RingUpdate) bool {
	addressByID := map[string]string{}
	for _, member := range candidate.Members {
		addressByID[member.ID] = member.Address
	}
	return candidate.Cluster.IsZero() &&
		!slices.ContainsFunc(known.Members, func(member ring.Member) bool { return addressByID[member.ID] != member.Address })
}

// isSameCluster reports whether candidate has the origin of known. Otherwise the control prefix was emptied or is in another
// store, and every seed must lead to candidate's cluster. After a rollback, the seeds that are unreachable are exempt.
func (r *Router) isSameCluster(known *table, candidate *native.RingUpdate) bool {
	return hasSameOrigin(known, candidate) || !r.findObjection(len(r.seeds), func(ctx context.Context, index int) bool {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		update, err := r.askSeed(ctx, r.seeds[index], &candidate.Document)
		if err != nil {
			return !isUnreachable(err) || !isRollback(known, candidate)
		}
		return update.Cluster != candidate.Cluster || hasOtherStore(&candidate.Document, &update)
	})
}

// hasOtherStore reports whether no member of update has the store endpoint of a member of known. It is false if either has
// no hashes, or if the members were omitted.
func hasOtherStore(known *ring.Document, update *native.RingUpdate) bool {
	isKnown := map[uint64]bool{}
	for _, member := range known.Members {
		isKnown[member.StoreHash] = true
	}
	return len(update.Members) > 0 && !isKnown[0] && !slices.ContainsFunc(update.Members, func(member ring.Member) bool {
		return member.StoreHash == 0 || isKnown[member.StoreHash]
	})
}

// findObjection asks workerCount workers in random order, and reports whether hasObjection is true for any.
func (r *Router) findObjection(workerCount int, hasObjection func(ctx context.Context, index int) bool) bool {
	group, ctx := errgroup.WithContext(r.ctx)
	for _, index := range rand.Perm(workerCount) {
		group.Go(func() error {
			if hasObjection(ctx, index) {
				return errObjection
			}
			return nil
		})
		if clock.Sleep(ctx, pollDelay) != nil {
			break
		}
	}
	return group.Wait() != nil || r.ctx.Err() != nil
}

package router

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A router never follows another cluster. A copy of the store has the control prefix, the peer secret and the cluster ID of the
// original, and can have its URL, but its ring is another branch, on other data directories. So a ring of another branch must
// come from a member, or have a member whose data directory the router knows.
//
// Even then, a ring that does not succeed the known one can come from a worker that lags. But all workers can also have
// restarted, or the ring document have been deleted or restored. Only then is the known ring gone from every member.

const (
	// replacementInterval is the shortest time between two attempts to replace the ring.
	replacementInterval = time.Second
	// Members are asked up to maxPollDelay apart, since the first answer usually ends the poll, and all within pollDuration.
	maxPollDelay, pollDuration = 20 * time.Millisecond, 500 * time.Millisecond
)

var errObjection = errors.New("a worker's answer rules out the replacement")

// findClusterDifference returns what shows that candidate can be of another cluster than known, or "" if nothing does.
func findClusterDifference(known, candidate *native.RingUpdate) string {
	switch {
	case isSameBranch(known, candidate):
		return ""
	case candidate.Settings.Location.Control != known.Settings.Location.Control:
		return "another --control"
	case candidate.Settings.Location.Store != known.Settings.Location.Store:
		return "another --store-endpoint"
	case sharesDirectory(known.Members, candidate.Members):
		return ""
	case candidate.Cluster != known.Cluster && candidate.ClusterID != known.ClusterID:
		return "another ring document and peer secret"
	}
	return "other data directories"
}

func isSameBranch(first, second *native.RingUpdate) bool {
	return first.Cluster == second.Cluster && first.ClusterID == second.ClusterID && first.BranchID == second.BranchID
}

func sharesDirectory(known, others []ring.Member) bool {
	isKnown := make(map[uint64]bool, len(known))
	for _, member := range known {
		isKnown[member.DirectoryID] = true
	}
	return slices.ContainsFunc(others, func(member ring.Member) bool { return isKnown[member.DirectoryID] })
}

// describeKnownCluster returns known with the directories that have left recently as further members. When all workers drain,
// the last ring has only the last of them.
func (r *Router) describeKnownCluster(known *table) *native.RingUpdate {
	update := &native.RingUpdate{Document: known.Document, Cluster: known.cluster}
	update.Members = slices.Clone(update.Members)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for directoryID := range r.departures {
		update.Members = append(update.Members, ring.Member{DirectoryID: directoryID})
	}
	return update
}

// expireDepartures is called when a member answers, so a directory is forgotten only if the ring has outlasted its departure by
// RingPollInterval. One that left long ago can have joined a cluster on a copy of the store.
func (r *Router) expireDepartures() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.departures, func(_ uint64, departedAt time.Time) bool { return time.Since(departedAt) > r.config.RingPollInterval })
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
			update, err := queryMember(ctx, known.targets[index], known)
			hasKnownClusterID := err == nil && update.ClusterID == known.ClusterID
			isCurrent := len(update.Members) == 0 || update.Epoch > known.Epoch
			if errors.Is(err, rpc.ErrOverloaded) || (hasKnownClusterID && (isForeign || isCurrent)) {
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

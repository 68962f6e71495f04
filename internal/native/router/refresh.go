package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A client never polls. It asks for the ring only while one of its requests is failing or stalled, all requests share
// that question, and an unchanged ring is answered without its members.
const (
	refreshInterval = 100 * time.Millisecond
	refreshTimeout  = 2 * time.Second
	// Each request asks refreshSourceCount random members in turn, since a third of them can be silent or have an old ring.
	refreshSourceCount = 2
	// suspicionPeriod is how long a worker is not asked for the ring after a disconnect or a stalled call.
	suspicionPeriod = time.Second
)

func (r *Router) markSuspected(worker *target) {
	worker.suspectedAt.Store(time.Now().UnixNano())
	r.requestRefresh()
}

func (t *target) isSuspected() bool {
	return time.Since(time.Unix(0, t.suspectedAt.Load())).Abs() < suspicionPeriod
}

func (r *Router) requestRefresh() {
	select {
	case r.refreshRequests <- struct{}{}:
	default:
	}
}

// refreshOnRequest does not wait for an answer before it asks the next worker, so a silent one delays nothing.
func (r *Router) refreshOnRequest() {
	for {
		select {
		case <-r.refreshRequests:
		case <-r.ctx.Done():
			return
		}
		for range refreshSourceCount {
			if !r.isMember() {
				r.tasks.Go(r.refreshRing)
			}
			_ = clock.Sleep(r.ctx, refreshInterval)
		}
	}
}

// refreshRing asks a member, and a seed if that member is suspected or gives no ring. Seeds find a cluster whose addresses
// have all changed.
func (r *Router) refreshRing() {
	known, source := r.table.Load(), r.selectRingSource()
	if source == nil {
		return
	}
	isSuspected := source.isSuspected()
	if isSuspected {
		r.tasks.Go(func() { r.refreshFromSeed(known) })
	}
	update, err := askMember(r.ctx, source, known)
	if errors.Is(err, rpc.ErrDisconnected) {
		source.suspectedAt.Store(time.Now().UnixNano())
	}
	if err == nil {
		r.applyUpdate(known, &update)
	} else if !isSuspected && !errors.Is(err, rpc.ErrOverloaded) {
		r.refreshFromSeed(known)
	}
}

func (r *Router) refreshFromSeed(known *table) {
	if len(r.seeds) > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
		defer cancel()
		if update, err := r.askSeed(ctx, r.seeds[rand.N(len(r.seeds))], &known.Document); err == nil {
			r.applyUpdate(known, &update)
		}
	}
}

// applyUpdate processes the answer to a question about known.
func (r *Router) applyUpdate(known *table, update *native.RingUpdate) {
	if len(update.Members) > 0 && !r.adoptSuccessor(update) {
		r.replaceRing(known, update)
	}
}

func askMember(ctx context.Context, member *target, known *table) (native.RingUpdate, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return member.remote.GetRingUpdate(ctx, &known.Document)
}

// adoptSuccessor reports whether update is a later ring of the router's cluster, and if so adopts it.
func (r *Router) adoptSuccessor(update *native.RingUpdate) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.table.Load()
	isSameID := update.ClusterID == current.ClusterID
	isSuccessor := len(update.Members) > 0 && (!isSameID || update.Epoch > current.Epoch) &&
		(update.Cluster == current.cluster || isSameID && current.cluster.IsZero()) && !hasOtherStore(&current.Document, update)
	if isSuccessor {
		r.setRingLocked(ring.New(update.Document), update.Cluster)
	}
	return isSuccessor
}

// selectRingSource returns a random member that is not suspected, or else any member, or nil.
func (r *Router) selectRingSource() (source *target) {
	members := r.table.Load().targets
	for _, index := range rand.Perm(len(members)) {
		if members[index].remote != nil {
			if source = members[index]; !source.isSuspected() {
				break
			}
		}
	}
	return source
}

// isMember reports whether the router is that of a worker in the ring, whose epochs come from SetRing.
func (r *Router) isMember() bool {
	if r.local == nil {
		return false
	}
	_, err := r.local.Service.GetRing(r.ctx)
	return err == nil
}

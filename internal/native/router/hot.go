package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// hotPeriod is how long a hash stays hot. Requests then go to the owner again, which marks it anew if it still is.
	hotPeriod  = 5 * time.Second
	hotSetSize = 256
	// combineInterval is the shortest time between two requests to the owner for a path that has concurrent callers.
	// Without it, requests combine only at rates above one per round trip on each worker.
	combineInterval = time.Millisecond
)

// hotSet is a lossy set of hashes: a hash whose slot is taken is not added.
type hotSet [hotSetSize]atomic.Uint64

func (s *hotSet) contains(hash uint64) bool { return s[hash%hotSetSize].Load() == hash }

func (s *hotSet) add(hash uint64) {
	if slot := &s[hash%hotSetSize]; slot.Load() == 0 && slot.CompareAndSwap(0, hash) {
		time.AfterFunc(hotPeriod, func() { slot.Store(0) })
	}
}

// combiner holds, for each lookup that has a request in flight, the callers that arrived since it was sent.
// They share the next request, never the one in flight: its answer may predate a write acknowledged before they arrived.
type combiner struct {
	mutex   sync.Mutex
	waiting map[native.Lookup]*round // nil value: a request is in flight, and nobody waits
}

// round is one request to the owner with the callers that share it.
type round struct {
	done   chan struct{}
	result native.LookupResult
	err    error
	// references counts the callers and the sender. The last to leave releases the data.
	references atomic.Int32
}

// Release implements the owner of the shared data.
func (s *round) Release() {
	if s.references.Add(-1) == 0 {
		s.result.Data.Release()
	}
}

func newRound() *round {
	next := &round{done: make(chan struct{})}
	next.references.Store(1)
	return next
}

// RelayLookup implements native.Relay. A shared request is one attempt: if it fails, each caller retries by itself.
func (r *Router) RelayLookup(ctx context.Context, lookup native.Lookup) (result native.LookupResult, err error) {
	hash := lookup.Path.Hash()
	var shared *round
	// A round has no Reader, and only for a hot path may the owner miss one.
	if (lookup.Reader.EndpointID == 0 || r.hotPaths.contains(hash)) && r.getRemoteOwner(hash) != nil {
		shared = r.joinRound(lookup)
		select {
		case <-shared.done:
		case <-ctx.Done():
			shared.Release()
			return result, ctx.Err()
		}
		if shared.err != nil {
			shared.Release()
			shared = nil
		}
	}
	if shared == nil {
		err = r.lookupAtOwner(ctx, hash, &lookup, nil, &result)
		return result, err
	}
	result = shared.result
	if len(result.Data.Bytes) > 0 {
		result.Data.Owner = shared
	} else {
		result.Data.Owner = nil
		shared.Release()
	}
	return result, nil
}

// getRemoteOwner returns nil unless the owner of hash is another, reachable worker.
func (r *Router) getRemoteOwner(hash uint64) *native.Remote {
	if owner := r.table.Load().getOwner(hash); owner != nil && r.isReachable(owner) {
		return owner.remote
	}
	return nil
}

func (r *Router) joinRound(lookup native.Lookup) *round {
	c := &r.combiner
	lookup.Reader, lookup.Caller.KeyID = native.Reader{}, "" // A round is for many clients.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared, isInFlight := c.waiting[lookup]
	if shared == nil {
		if c.waiting == nil {
			c.waiting = map[native.Lookup]*round{}
		}
		// Assigning to a map replaces its key, so the key is cloned each time.
		lookup.Path, shared = lookup.Path.Clone(), newRound()
		c.waiting[lookup] = shared
	}
	shared.references.Add(1)
	if !isInFlight {
		go r.sendRounds(lookup)
	}
	return shared
}

// sendRounds sends one request after another until nobody waits. A lone sequential caller is never delayed.
func (r *Router) sendRounds(lookup native.Lookup) {
	for shared := r.combiner.takeRound(lookup); shared != nil; shared = r.combiner.takeRound(lookup) {
		sentAt := time.Now()
		if owner := r.getRemoteOwner(lookup.Path.Hash()); owner == nil {
			shared.err = object.ErrNotOwner
		} else {
			shared.err = owner.Lookup(r.ctx, &lookup, nil, &shared.result)
		}
		isFinished := shared.references.Load() <= 2 && r.combiner.removeIfIdle(lookup)
		close(shared.done)
		shared.Release()
		if isFinished {
			return
		}
		time.Sleep(combineInterval - time.Since(sentAt))
	}
}

// takeRound closes the waiting round to further callers and returns it. If there is none, it removes lookup.
func (c *combiner) takeRound(lookup native.Lookup) *round {
	if c.removeIfIdle(lookup) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.waiting[lookup]
	c.waiting[lookup] = nil
	return shared
}

func (c *combiner) removeIfIdle(lookup native.Lookup) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isIdle := c.waiting[lookup] == nil
	if isIdle {
		delete(c.waiting, lookup)
	}
	return isIdle
}

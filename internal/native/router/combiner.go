package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// combiner holds, for each key that has a request in flight, the callers that arrived since it was sent.
// They share the next request, never the one in flight: its answer may predate a write acknowledged before they arrived.
// A key has the caller's strictness, so a strict caller shares only a strict request.
type combiner[Key combinedKey[Key, Result], Result any] struct {
	mutex   sync.Mutex
	waiting map[Key]*round[Result] // nil value: a request is in flight, and nobody waits
}

type combinedKey[Key, Result any] interface {
	comparable
	// clone returns a key that aliases no caller's buffer.
	clone() Key
	send(r *Router) (Result, error)
	release(result *Result)
}

// round is one request with the callers that share it.
type round[Result any] struct {
	done   chan struct{}
	result Result
	err    error
	// references counts the callers and the sender. The last to leave calls releaseResult.
	references    atomic.Int32
	releaseResult func(*Result)
}

// Release implements the owner of the shared data.
func (s *round[Result]) Release() {
	if s.references.Add(-1) == 0 {
		s.releaseResult(&s.result)
	}
}

// share waits for a request that starts after the call. It returns nil if that fails or ctx ends. The caller releases the round.
func (c *combiner[Key, Result]) share(ctx context.Context, r *Router, key Key) *round[Result] {
	shared := c.joinRound(r, key)
	select {
	case <-shared.done:
		if shared.err == nil {
			return shared
		}
	case <-ctx.Done():
	}
	shared.Release()
	return nil
}

func (c *combiner[Key, Result]) joinRound(r *Router, key Key) *round[Result] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared, isInFlight := c.waiting[key]
	if shared == nil {
		if c.waiting == nil {
			c.waiting = map[Key]*round[Result]{}
		}
		// Assigning to a map replaces its key, so the key is cloned each time.
		cloned := key.clone()
		shared = &round[Result]{done: make(chan struct{}), releaseResult: cloned.release}
		shared.references.Store(1)
		c.waiting[cloned] = shared
		if !isInFlight {
			go c.sendRounds(&Router{routing: r.routing}, cloned)
		}
	}
	shared.references.Add(1)
	return shared
}

// sendRounds sends one request after another until nobody waits. A lone sequential caller is never delayed.
func (c *combiner[Key, Result]) sendRounds(r *Router, key Key) {
	for shared := c.takeRound(key); shared != nil; shared = c.takeRound(key) {
		sentAt := time.Now()
		shared.result, shared.err = key.send(r)
		isFinished := shared.references.Load() <= 2 && c.removeIfIdle(key)
		close(shared.done)
		shared.Release()
		if isFinished {
			return
		}
		time.Sleep(r.table.Load().getCombineInterval() - time.Since(sentAt))
	}
}

// takeRound closes the waiting round to further callers and returns it. If there is none, it removes key.
func (c *combiner[Key, Result]) takeRound(key Key) *round[Result] {
	if c.removeIfIdle(key) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.waiting[key]
	c.waiting[key] = nil
	return shared
}

func (c *combiner[Key, Result]) removeIfIdle(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isIdle := c.waiting[key] == nil
	if isIdle {
		delete(c.waiting, key)
	}
	return isIdle
}

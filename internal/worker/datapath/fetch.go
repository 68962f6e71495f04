package datapath

import (
	"context"
	"sync"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// fetch is the store request that completes one or more flights. It keeps the scheduler informed of its waiters, and
// is dropped from the queue when the last one leaves, unless it began as a prefetch.
type fetch struct {
	handle *store.RequestHandle
	// initial is the priority without waiters.
	initial scheduler.Priority

	mutex       sync.Mutex
	waiterCount int
}

// newFetch returns a fetch on behalf of caller.
func newFetch(caller object.Caller, isPrefetch bool) *fetch {
	initial := scheduler.Priority{AccessKeyID: caller.KeyID}
	if isPrefetch {
		initial.Class = scheduler.ClassSpeculative
	}
	return &fetch{handle: store.NewRequestHandle(initial), initial: initial}
}

// waitUntilDone counts as a waiter until done is closed or ctx ends.
func (f *fetch) waitUntilDone(ctx context.Context, done <-chan struct{}) {
	f.addWaiters(1)
	select {
	case <-done: // The request has been sent, and the rest of its body is needed too.
	case <-ctx.Done():
		f.addWaiters(-1)
	}
}

func (f *fetch) addWaiters(count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiterCount += count
	switch {
	case f.waiterCount > 0:
		f.handle.SetPriority(scheduler.Priority{Weight: float64(f.waiterCount), AccessKeyID: f.initial.AccessKeyID})
	case f.initial.Class == scheduler.ClassSpeculative:
		f.handle.SetPriority(f.initial)
	default:
		f.handle.Cancel()
	}
}

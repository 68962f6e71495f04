package writethrough

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// refusalPeriod covers the mutations that clients send until they learn that the worker has left the ring.
const refusalPeriod = 2 * time.Second

// outageSignal ends the contexts of mutations once this worker is known to have lost the store.
type outageSignal struct {
	mutex sync.Mutex
	// reachable ends at an outage, and is replaced from refusedUntil on.
	reachable    context.Context
	cancel       context.CancelFunc
	refusedUntil clock.Time
}

func (s *outageSignal) renewLocked() {
	if s.reachable == nil || (s.reachable.Err() != nil && clock.Now() >= s.refusedUntil) {
		s.reachable, s.cancel = context.WithCancel(context.Background())
	}
}

// deriveContext returns a child of ctx that ends at an outage.
func (s *outageSignal) deriveContext(ctx context.Context) (context.Context, context.CancelFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.renewLocked()
	ctx, cancel := context.WithCancel(ctx)
	if s.reachable.Err() != nil {
		cancel()
	}
	stop := context.AfterFunc(s.reachable, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// HandleStoreUnreachable fails the mutations in flight, and those of the next refusalPeriod. They would otherwise wait
// for their timeouts, and a mount's kernel locks a directory for as long as a rename or unlink in it waits.
func (w *Writer) HandleStoreUnreachable() {
	w.outage.mutex.Lock()
	defer w.outage.mutex.Unlock()
	w.outage.renewLocked()
	w.outage.cancel()
	w.outage.refusedUntil = clock.Now().Add(refusalPeriod)
}

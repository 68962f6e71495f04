package http1

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

const (
	drainPollInterval = 10 * time.Millisecond
	// maxAcceptPause is how long Drain leaves new connections in the listener's backlog while it waits for the open ones.
	maxAcceptPause = 2 * time.Second
)

// Drain is Shutdown for a server whose clients have no other. It keeps accepting until no connection is open, so that the port is
// closed only just before it returns. From its call of onStart on, the caller may close a listener.
func (s *Server) Drain(ctx context.Context, onStart func()) error {
	s.isDraining.Store(true)
	onStart()
	for {
		s.waitForOpenConnections(ctx)
		// Under a steady load, some connection is open at any time unless accepting pauses.
		s.acceptMutex.Lock()
		pauseContext, cancel := context.WithTimeout(ctx, maxAcceptPause)
		s.waitForOpenConnections(pauseContext)
		cancel()
		if s.ConnectionCount() == 0 || ctx.Err() != nil {
			defer s.acceptMutex.Unlock()
			return s.Shutdown(ctx)
		}
		s.acceptMutex.Unlock()
	}
}

// waitForOpenConnections returns once the connections that are open now have closed, or when ctx ends.
func (s *Server) waitForOpenConnections(ctx context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range slices.Collect(maps.Keys(s.connections)) {
		for _, isOpen := s.connections[connection]; isOpen && ctx.Err() == nil; _, isOpen = s.connections[connection] {
			s.mutex.Unlock()
			_ = clock.Sleep(ctx, drainPollInterval)
			s.mutex.Lock()
		}
	}
}

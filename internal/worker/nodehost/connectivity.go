package nodehost

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

var _ membership.Connectivity = (*host)(nil)

// connectionProbeTimeout is shorter than the time for which membership counts a probe.
const connectionProbeTimeout = time.Second

// acceptFailureRetention outlasts the delay after which a server repeats a failed Accept.
const acceptFailureRetention = time.Second

// WatchListener returns listener, with each failed Accept reported to membership. A worker without free descriptors
// receives no request from a new client, so no connection to the store needs to fail.
func (r *Runtime) WatchListener(listener net.Listener) net.Listener {
	return watchedListener{listener, r}
}

type watchedListener struct {
	net.Listener
	runtime *Runtime
}

func (l watchedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		l.runtime.acceptFailureExpiry.Store(int64(clock.Now().Add(acceptFailureRetention)))
	}
	return connection, err
}

func (h *host) LacksConnections() bool {
	return h.config.Store.LacksConnections() || clock.Now() < clock.Time(h.acceptFailureExpiry.Load())
}

func (h *host) ProbeConnection(isForJoin bool, done func(isAnswered bool)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		if !isForJoin {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, connectionProbeTimeout)
			defer cancel()
		}
		err := h.config.Store.HeadOnNewConnection(ctx, h.config.Document.control+DocumentName)
		return func() { done(err == nil || errors.Is(err, object.ErrNotFound)) }
	})
}

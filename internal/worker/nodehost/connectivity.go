package nodehost

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

var _ membership.Connectivity = (*host)(nil)

// connectionProbeTimeout is shorter than the time for which membership counts a probe.
const connectionProbeTimeout = time.Second

func (h *host) LacksConnections() bool { return h.config.Store.LacksConnections() }

func (h *host) ProbeConnection(done func(isAnswered bool)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		ctx, cancel := context.WithTimeout(ctx, connectionProbeTimeout)
		defer cancel()
		err := h.config.Store.HeadOnNewConnection(ctx, h.config.Document.control+DocumentName)
		return func() { done(err == nil || errors.Is(err, object.ErrNotFound)) }
	})
}

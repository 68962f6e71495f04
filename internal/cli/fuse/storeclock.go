package fuse

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// clockProbeTimeout keeps the delay of a probe within maxClockSkew, together with the precision of the store's Date.
	clockProbeTimeout  = time.Second
	clockProbeInterval = time.Minute
)

// storeClock has the last measurement of the store's clock against this host's.
type storeClock struct {
	mu       sync.Mutex
	probedAt time.Time
	// lead is an upper bound.
	lead time.Duration
}

// measureExcessLead returns by how many seconds the store's clock may be further ahead than maxClockSkew. If the store
// does not answer the probe of prefix, the previous measurement stands.
func (f *fileSystem) measureExcessLead(prefix object.Path) int64 {
	c := &f.storeClock
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.Sub(c.probedAt) > clockProbeInterval {
		ctx, cancel := context.WithTimeout(context.Background(), min(f.Timeout, clockProbeTimeout))
		defer cancel()
		if result, err := f.ProbeStore(ctx, prefix); err == nil && result.Date != 0 {
			c.lead = time.Unix(result.Date+1, 0).Sub(now)
		}
		c.probedAt = now
	}
	return int64((max(c.lead-maxClockSkew, 0) + time.Second - 1) / time.Second)
}

package readguard

import (
	"context"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	clockProbeTimeout  = time.Second
	clockProbeInterval = time.Minute
	// clockProbeRetryInterval follows a failed probe.
	clockProbeRetryInterval = 5 * time.Second
)

// storeClock has the last measurement of the store's clock against this host's.
type storeClock struct {
	mutex     sync.Mutex
	expiresAt time.Time
	// lag is an upper bound.
	lag time.Duration
}

// measureExcessStoreLag returns how much further than maxClockLag the store's clock may be behind this host's. If the store
// does not answer the probe of prefix, it assumes a lag of retention, beyond which S3 rejects signatures.
func (g *Guard) measureExcessStoreLag(ctx context.Context, prefix object.Path) time.Duration {
	c := &g.storeClock
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().After(c.expiresAt) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), clockProbeTimeout) // Other requests use the result too.
		defer cancel()
		if date, err := g.cluster.ReadStoreClock(ctx, prefix); err == nil && date != 0 {
			c.lag, c.expiresAt = time.Since(time.Unix(date, 0)), time.Now().Add(clockProbeInterval)
		} else {
			c.lag, c.expiresAt = max(c.lag, retention), time.Now().Add(clockProbeRetryInterval)
		}
	}
	return max(c.lag-maxClockLag, 0)
}

package rpc

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// expiryCheckInterval is how often the server checks whether an expired connection has finished its calls.
const expiryCheckInterval = time.Second

// watchExpiry follows the key of an authenticated connection until stop is called.
func (c *serverConnection) watchExpiry() (stop func()) {
	key := c.request.Caller
	if !key.IsTemporary() {
		return func() {}
	}
	c.temporaryKey = key
	ctx, cancel := context.WithCancel(context.Background())
	c.server.tasks.Go(func() { c.closeAfterExpiry(ctx, key.ExpiresAt) })
	return cancel
}

// closeAfterExpiry closes the connection of a temporary key once that has expired and its accepted calls have ended. It returns
// earlier if ctx ends.
func (c *serverConnection) closeAfterExpiry(ctx context.Context, expiresAt time.Time) {
	for delay := time.Until(expiresAt); clock.Sleep(ctx, delay) == nil; delay = expiryCheckInterval {
		c.isExpired.Store(true)
		c.mutex.Lock()
		isIdle := len(c.cancels) == 0
		c.mutex.Unlock()
		if isIdle {
			c.close()
		}
	}
}

// closeIfKeyIsInvalid runs before each request. The client of an expired or revoked temporary key sends it again on a new
// connection, with a new key if it gets one.
func (c *serverConnection) closeIfKeyIsInvalid() (isClosed bool) {
	if c.temporaryKey == nil {
		return false
	}
	// With a snapshot, a revocation cannot deny a request that has passed this check, which its client would not repeat.
	if current := c.temporaryKey.GetCurrent(); current != c.checkedKey {
		c.checkedKey, c.request.Caller = current, current.TakeSnapshot()
	}
	if isClosed = c.isExpired.Load() || c.request.Caller.IsRevoked(); isClosed {
		c.close()
	}
	return isClosed
}

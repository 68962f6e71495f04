package transfer

import (
	"context"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// EstimateStoreTime returns the bounds, in Unix seconds, of what the store's clock showed at the past moment at. This
// host's wall clock can differ from it by any amount. The access key must be able to read path.
func EstimateStoreTime(ctx context.Context, c *client.Client, path object.Path, at clock.Time) (earliest, latest int64, err error) {
	minAge := clock.Now().Sub(at)
	now, err := c.ReadStoreClock(ctx, path)
	maxAge := clock.Now().Sub(at)
	return now.Unix() - int64(maxAge/time.Second) - 1, now.Unix() - int64(minAge/time.Second), err
}

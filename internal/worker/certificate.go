package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// WatchCertificate fails at expiry, unless that is zero, and returns nil when ctx ends. From then on nobody can connect to the
// server, but its health checks would pass, and the open connections of its peers would keep a worker in the ring.
func WatchCertificate(ctx context.Context, expiry time.Time) error {
	// One long timer would miss a step of the wall clock.
	for !expiry.IsZero() && clock.Sleep(ctx, min(time.Until(expiry), time.Second)) == nil {
		if !time.Now().Before(expiry) {
			return fmt.Errorf("the certificate of --tls-cert expired at %s, or one in its chain did: renew it and start the process again", expiry.Format(time.RFC3339))
		}
	}
	return nil
}

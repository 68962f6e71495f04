package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// watchCertificate fails when the certificate or its chain expires, and returns nil when ctx ends. From then on nobody can connect to
// the worker, but the open connections of its peers would keep it in the ring.
func (w *worker) watchCertificate(ctx context.Context) error {
	expiry := w.config.CertificateExpiry
	// One long timer would miss a step of the wall clock.
	for !expiry.IsZero() && clock.Sleep(ctx, min(time.Until(expiry), time.Second)) == nil {
		if !time.Now().Before(expiry) {
			return fmt.Errorf("the certificate of --tls-cert expired at %s, or one in its chain did: renew it and start the worker again", expiry.Format(time.RFC3339))
		}
	}
	return nil
}

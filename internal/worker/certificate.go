package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// getCertificateExpiry returns the zero time without TLS.
func (w *worker) getCertificateExpiry() time.Time {
	if w.config.ServerTLS == nil {
		return time.Time{}
	}
	return w.config.ServerTLS.Certificates[0].Leaf.NotAfter
}

// watchCertificate fails when the certificate expires, and returns nil when ctx ends. From then on nobody can connect to
// the worker, but the open connections of its peers would keep it in the ring.
func (w *worker) watchCertificate(ctx context.Context) error {
	expiry := w.getCertificateExpiry()
	// One long timer would miss a step of the wall clock.
	for !expiry.IsZero() && clock.Sleep(ctx, min(time.Until(expiry), time.Second)) == nil {
		if !time.Now().Before(expiry) {
			return fmt.Errorf("the certificate of --tls-cert expired at %s: renew it and start the worker again", expiry.Format(time.RFC3339))
		}
	}
	return nil
}

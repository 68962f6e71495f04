package nodehost

import (
	"context"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// ErrSecretChanged means that workers that start now cannot reach this one.
var ErrSecretChanged = errors.New("peer-secret under the control prefix was replaced, so the worker starts again with the new one")

// checkSecretIfDue requests a check after the two signs of a worker with another secret: a new ring, and a liveness probe,
// which a joiner opens when no member answers it.
func (d *DocumentStore) checkSecretIfDue(document *ring.Document) {
	type state struct {
		clusterID     string
		livenessProbe uint64
	}
	if current := (state{document.ClusterID, document.LivenessProbe}); d.checkedState.Swap(current) != current {
		d.requestSecretCheck()
	}
}

func (d *DocumentStore) requestSecretCheck() {
	select {
	case d.secretChecks <- struct{}{}:
	default:
	}
}

// WatchSecret returns ErrSecretChanged once the store has another peer secret, or nil when ctx ends.
func (d *DocumentStore) WatchSecret(ctx context.Context) error {
	for {
		select {
		case <-d.secretChecks:
		case <-ctx.Done():
			return nil
		}
		stored, _, err := d.ReadObject(ctx, PeerSecretName, object.ETag{})
		if err == nil && len(stored) > 0 && string(stored) != d.peerSecret {
			return ErrSecretChanged
		}
		if err != nil && !errors.Is(err, object.ErrNotFound) && clock.Sleep(ctx, time.Second) == nil {
			d.requestSecretCheck()
		}
	}
}

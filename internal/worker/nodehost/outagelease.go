package nodehost

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// OutageLeaseName is the object under the control prefix that has the longest --outage-lease with which a worker has started,
// as in "15m0s". It outlasts the loss of the ring document (S15).
const OutageLeaseName = "outage-lease"

// RecordOutageLease precedes the worker's start. It sends no request for a lease of 0.
func (d *DocumentStore) RecordOutageLease(ctx context.Context, lease time.Duration) error {
	for lease > 0 {
		recorded, etag, err := d.readOutageLease(ctx)
		if err != nil || recorded >= lease {
			return err
		}
		_, err = d.WriteObject(ctx, OutageLeaseName, []byte(lease.String()), etag)
		if !errors.Is(err, object.ErrPreconditionFailed) && !errors.Is(err, object.ErrConflict) {
			return err
		}
	}
	return nil
}

// readOutageLease returns 0 if the object is absent.
func (d *DocumentStore) readOutageLease(ctx context.Context) (time.Duration, object.ETag, error) {
	data, etag, err := d.ReadObject(ctx, OutageLeaseName, object.ETag{})
	if errors.Is(err, object.ErrNotFound) {
		return 0, object.ETag{}, nil
	} else if err != nil {
		return 0, etag, fmt.Errorf("read s3://%s%s: %w", d.control, OutageLeaseName, err)
	}
	lease, err := time.ParseDuration(strings.TrimSpace(string(data)))
	if err != nil {
		err = object.ErrInvalidArgument.Withf("s3://%s%s has no duration: %v; delete it once all workers have stopped", d.control, OutageLeaseName, err)
	}
	return lease, etag, err
}

func (h *host) readOutageLease(done func(time.Duration, error)) {
	h.startTask(heartbeat, func(ctx context.Context) func() {
		lease, _, err := h.config.Document.readOutageLease(ctx)
		h.config.Document.logFailure("cannot start a ring without the outage lease of earlier ones", err)
		return func() { done(lease, err) }
	})
}

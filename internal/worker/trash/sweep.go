package trash

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// A sweep lists its shards whole, so it runs only sweepsPerRetention times in a short retention, and otherwise hourly.
	sweepsPerRetention, minSweepInterval, maxSweepInterval = 8, time.Second, time.Hour
	// maxFirstSweepDelay lets a worker that is restarted often still sweep.
	maxFirstSweepDelay = 5 * time.Minute
	// maxUploadAge is when a multipart copy counts as left by a crashed worker.
	maxUploadAge = 24 * time.Hour
	// deleteConcurrency is also the most requests that a sweep or a purge puts ahead of a copy at the rate limit.
	deleteConcurrency = 16
)

func (t *Trash) sweepPeriodically(ctx context.Context) {
	interval := min(max(t.config.Retention/sweepsPerRetention, minSweepInterval), maxSweepInterval)
	for delay := min(interval, maxFirstSweepDelay); clock.Sleep(ctx, delay) == nil; delay = interval {
		t.sweepOwnedShards(ctx)
	}
}

// sweepOwnedShards needs no exclusion: two workers that sweep one shard delete the same objects.
func (t *Trash) sweepOwnedShards(ctx context.Context) {
	listLocations := sync.OnceValue(func() []object.Path {
		locations, err := t.listLocations(ctx, "")
		if err != nil && ctx.Err() == nil {
			t.config.Logger.Warn("cannot read the recorded locations of the trash", "error", err)
		}
		return locations
	})
	for shardIndex := range native.TrashShardCount {
		if !t.config.IsOwner(native.GetTrashShardKey(shardIndex)) {
			continue
		}
		for _, location := range listLocations() {
			s := getShard(location, shardIndex)
			if err := t.sweepShard(ctx, s); err != nil && ctx.Err() == nil {
				t.metrics.failedSweeps.Inc()
				t.config.Logger.Warn("cannot expire the copies in the trash", "shard", "s3://"+string(s), "error", err)
			}
		}
	}
}

// sweepShard continues after a copy that cannot be deleted, and returns the first error.
func (t *Trash) sweepShard(ctx context.Context, s shard) error {
	var deletes errgroup.Group
	deletes.SetLimit(deleteConcurrency)
	lister := t.newLister()
	var previous storedObject
	for stored, err := range lister.listObjects(ctx, s, object.Path(s), "") {
		now := getStoreTime(lister.date)
		switch {
		case err != nil:
			return errors.Join(err, deletes.Wait())
		case stored.isRecord && stored.name == previous.name+recordSuffix: // It is deleted with its copy.
		case stored.expiry < now.Unix():
			deletes.Go(func() error { return t.removeCopy(ctx, stored, causeExpired) })
		}
		previous = stored
	}
	oldest := getStoreTime(lister.date).Add(-maxUploadAge)
	return errors.Join(deletes.Wait(), t.abortUploads(ctx, object.Path(s), object.LocalCaller, func(upload object.PendingUpload) bool {
		return upload.InitiatedAt.Before(oldest)
	}))
}

// getStoreTime falls back on the worker's clock for a store that sends no Date.
func getStoreTime(date int64) time.Time { return time.Unix(cmp.Or(date, time.Now().Unix()), 0) }

// removeCopy also takes a record that has no copy.
func (t *Trash) removeCopy(ctx context.Context, stored storedObject, cause string) error {
	err := t.deleteCopy(ctx, stored.name, stored.isHashed && !stored.isRecord)
	if err == nil && !stored.isRecord {
		t.metrics.removals.WithLabelValues(cause).Inc()
	}
	return err
}

// abortUploads deletes the parts of the selected multipart copies under prefix.
func (t *Trash) abortUploads(ctx context.Context, prefix object.Path, confirmer object.Confirmer, isSelected func(object.PendingUpload) bool) error {
	if err := t.waitForRateLimit(ctx, prefix); err != nil {
		return err
	}
	uploads, err := t.config.Store.ListUploads(ctx, prefix)
	if errors.Is(err, object.ErrAccessDenied) || errors.Is(err, object.ErrNotImplemented) {
		return nil // The permission is optional: parts cannot be read, and a lifecycle rule deletes them too.
	}
	for _, upload := range uploads {
		if isSelected(upload) {
			if err := object.ConfirmClient(ctx, confirmer); err != nil {
				return err
			}
			abortErr := t.sendLimited(ctx, prefix, func() error { return t.config.Store.AbortUpload(ctx, upload.Upload) })
			if !errors.Is(abortErr, object.ErrNoSuchUpload) {
				err = cmp.Or(err, abortErr)
			}
		}
	}
	return err
}

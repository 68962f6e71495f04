package trash

import (
	"context"
	"errors"
	"fmt"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// checkLocation only logs its findings: a location that does not work fails the mutations that need it, and no read.
func (t *Trash) checkLocation(ctx context.Context, location object.Path) {
	if err := t.probeLocation(ctx, location); err != nil && ctx.Err() == nil {
		t.config.Logger.Warn("the trash's location is not usable as expected", "location", "s3://"+string(location), "error", err)
	}
}

// probeLocation writes and deletes an object. Its name is that of a record that has expired, so a sweep deletes a leftover.
func (t *Trash) probeLocation(ctx context.Context, location object.Path) error {
	name := getShard(location, 0).getHashedPrefix("_probe") + object.Path(copyID{reason: "probe", nonce: newNonce()}.String()+recordSuffix)
	if err := t.putText(ctx, name, ""); err != nil {
		return fmt.Errorf("a PUT failed, so deletes and overwrites that need a copy will fail: %w", err)
	}
	t.reachedBuckets.Store(location.Bucket(), true)
	details, headErr := t.inspectObject(ctx, name)
	if err := t.deleteObject(ctx, name); err != nil {
		return fmt.Errorf("a DELETE failed, as under Object Lock, so copies will not expire: %w", err)
	}
	if headErr == nil && details.IsVersioned() {
		return errors.New("its bucket has versioning or Object Lock, so expiry and purge erase nothing " +
			"until a lifecycle rule deletes the noncurrent versions")
	}
	if _, err := t.inspectObject(ctx, name); !errors.Is(err, object.ErrNotFound) {
		return errors.Join(errors.New("a HEAD did not report a deleted object as absent"), err)
	}
	return nil
}

// checkRegion refuses a copy between regions, which moves data across a border, and fails through a VPC endpoint.
// The store client has learned the region of bucket from the HEAD of the version.
func (t *Trash) checkRegion(ctx context.Context, bucket string, location object.Path) error {
	if _, ok := t.reachedBuckets.Load(location.Bucket()); !ok && bucket != location.Bucket() {
		_, err := t.inspectObject(ctx, location+native.GetTrashShardKey(0))
		if isTransient(err) {
			return err
		}
		t.reachedBuckets.Store(location.Bucket(), true)
	}
	if source, destination := t.config.Store.GetBucketRegion(bucket), t.config.Store.GetBucketRegion(location.Bucket()); source != destination {
		return object.ErrInvalidArgument.Withf("bucket %s is in region %s, and the trash in %s: start the workers with --trash %s=LOCATION",
			bucket, source, destination, bucket)
	}
	return nil
}

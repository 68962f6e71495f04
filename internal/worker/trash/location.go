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
	switch err := t.probeLocation(ctx, location); {
	case err == nil || ctx.Err() != nil:
	case isTransient(err):
		t.config.Logger.Warn("the trash's location could not be checked", "location", "s3://"+string(location), "error", err)
	default:
		t.config.Logger.Warn("the trash's location is not usable as expected", "location", "s3://"+string(location), "error", err)
	}
}

// addDiagnosis returns a transient err unchanged, because it says nothing about the location. err may be nil.
func addDiagnosis(diagnosis string, err error) error {
	switch {
	case err == nil:
		return errors.New(diagnosis)
	case isTransient(err):
		return err
	}
	return fmt.Errorf("%s: %w", diagnosis, err)
}

// probeLocation writes and deletes an object. Its name is that of a record that has expired, so a sweep deletes a leftover.
func (t *Trash) probeLocation(ctx context.Context, location object.Path) error {
	name := getShard(location, 0).getHashedPrefix("_probe") + object.Path(copyID{reason: "probe", nonce: newNonce()}.String()+recordSuffix)
	if err := t.putText(ctx, name, ""); err != nil {
		return addDiagnosis("a PUT failed, so deletes and overwrites that need a copy will fail", err)
	}
	t.reachedBuckets.Store(location.Bucket(), true)
	t.writableLocations.Store(location, true)
	details, headErr := t.inspectObject(ctx, name)
	if headErr == nil {
		t.kmsBuckets.Store(location.Bucket(), details.Attributes.GetProperties().Encryption.UsesKMS())
	}
	if err := t.deleteObject(ctx, name); err != nil {
		return addDiagnosis("a DELETE failed, as under Object Lock, so copies will not expire", err)
	}
	if headErr == nil && details.IsVersioned() {
		t.versionedBuckets.Store(location.Bucket(), true)
		return errors.New("its bucket has versioning or Object Lock, so expiry and purge erase nothing " +
			"until a lifecycle rule deletes the noncurrent versions")
	}
	if _, err := t.inspectObject(ctx, name); !errors.Is(err, object.ErrNotFound) {
		return addDiagnosis("a HEAD did not report a deleted object as absent", err)
	}
	return nil
}

// hasDefaultKMSKey reports whether location had one at its probe. Amazon S3 reports SSE-S3 for every object that has nothing
// stronger, and a copy that named it would override that key.
func (t *Trash) hasDefaultKMSKey(ctx context.Context, location object.Path) (bool, error) {
	if _, isKnown := t.kmsBuckets.Load(location.Bucket()); !isKnown {
		err := t.probeLocation(ctx, location)
		if _, isKnown = t.kmsBuckets.Load(location.Bucket()); !isKnown && isTransient(err) {
			return false, err
		}
	}
	hasKey, _ := t.kmsBuckets.Load(location.Bucket())
	return hasKey == true, nil
}

// checkWritable probes location until it has accepted a PUT.
func (t *Trash) checkWritable(ctx context.Context, location object.Path) error {
	if _, isWritable := t.writableLocations.Load(location); isWritable {
		return nil
	}
	err := t.probeLocation(ctx, location)
	if _, isWritable := t.writableLocations.Load(location); isWritable {
		return nil
	}
	return err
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

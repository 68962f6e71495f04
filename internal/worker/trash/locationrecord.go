package trash

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

// Workers differ in Policy.Locations while it changes. So a worker records a location under the control prefix before it copies
// to it, and every search covers the recorded locations. A search fails at one that denies it, so a location is recorded only once
// it has accepted a request:
//
//	CONTROL/.ringcache-trash/locations/BUCKET/HASH.path  holds a location of the copies of BUCKET

// locationRecordInterval is the age at which a copy renews the record, which a lifecycle rule would otherwise delete before it.
const locationRecordInterval = time.Hour

func hashLocation(location object.Path) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(location)))
}

// getLocationRecordPrefix returns the prefix of the records of bucket, or of all if that is empty.
func (t *Trash) getLocationRecordPrefix(bucket string) object.Path {
	prefix := t.config.Control + object.TrashDirectory + "/locations/"
	if bucket == "" {
		return prefix
	}
	return prefix + object.Path(bucket) + "/"
}

func (t *Trash) getLocationRecordName(bucket string, location object.Path) object.Path {
	return t.getLocationRecordPrefix(bucket) + object.Path(hashLocation(location)) + recordSuffix
}

// recordLocation returns nil once all workers can find this worker's copies of bucket.
// It first calls check, whose error prevents the record.
func (t *Trash) recordLocation(ctx context.Context, bucket string, check func(context.Context, object.Path) error) error {
	location, now := t.getLocation(bucket), clock.Now()
	if location == t.config.Control {
		return nil
	}
	if recordedAt, ok := t.locationRecordTimes.Load(bucket); ok && now.Sub(recordedAt.(clock.Time)) < locationRecordInterval {
		return nil
	}
	_, err, _ := t.locationRecordWrites.Do(bucket, func() (any, error) {
		if err := check(ctx, location); err != nil {
			return nil, err
		}
		err := t.putTextNow(ctx, t.getLocationRecordName(bucket, location), string(location))
		if err == nil {
			t.locationRecordTimes.Store(bucket, now)
		}
		return nil, err
	})
	return err
}

// recordReadableLocation covers the copies of a release that has recorded no location. After a failure, the first copy records it.
func (t *Trash) recordReadableLocation(ctx context.Context, bucket string) {
	_ = t.recordLocation(ctx, bucket, func(ctx context.Context, location object.Path) error {
		if _, err := t.newLister().List(ctx, object.ListRequest{Prefix: object.Path(getShard(location, 0)), MaxKeys: 1}); !isTransient(err) {
			return err
		}
		return nil
	})
}

// explainDenial adds location and its record to an err of a search that is object.ErrAccessDenied.
func (t *Trash) explainDenial(bucket string, location object.Path, err error) error {
	if !errors.Is(err, object.ErrAccessDenied) || location == t.config.Control {
		return err
	}
	return object.ErrAccessDenied.Withf("the store denies access to the trash in s3://%s (%v): grant it to the workers, or abandon its "+
		"copies by removing it from --trash and deleting s3://%s", location, err, t.getLocationRecordName(bucket, location))
}

// listLocations returns every location that can hold copies of bucket, or of any bucket if that is empty, in the order of
// hashLocation. After an error, it returns those that it knows.
func (t *Trash) listLocations(ctx context.Context, bucket string) ([]object.Path, error) {
	locations := []object.Path{t.getLocation(bucket), t.config.Control}
	if bucket == "" {
		locations = t.listConfiguredLocations()
	}
	recorded, err := t.readLocationRecords(ctx, bucket)
	locations = append(locations, recorded...)
	slices.SortFunc(locations, func(a, b object.Path) int { return strings.Compare(hashLocation(a), hashLocation(b)) })
	return slices.Compact(locations), err
}

func (t *Trash) readLocationRecords(ctx context.Context, bucket string) (locations []object.Path, _ error) {
	prefix := t.getLocationRecordPrefix(bucket)
	for entry, err := range store.ListAll(ctx, t.newLister(), object.ListRequest{Prefix: prefix, MaxKeys: object.StorePageSize}) {
		if err != nil {
			return locations, err
		}
		name, isRecord := strings.CutSuffix(entry.Key, recordSuffix)
		if !isRecord || strings.HasSuffix(name, hashLocation(t.getLocation(bucket))) {
			continue
		}
		location, err := t.readRecord(ctx, object.NewPath(prefix.Bucket(), name))
		if err == nil {
			err = t.config.Store.HeadBucket(ctx, location.Bucket())
		}
		switch {
		case errors.Is(err, object.ErrNotFound), errors.Is(err, object.ErrNoSuchBucket): // The record or its location has been deleted.
		case err == nil, location != "" && errors.Is(err, object.ErrAccessDenied): // A permission on the prefix is enough.
			locations = append(locations, location)
		default:
			return locations, err
		}
	}
	return locations, nil
}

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
// to it, and every search covers the recorded locations:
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

// recordLocation returns nil once all workers can find this worker's copies of bucket.
func (t *Trash) recordLocation(ctx context.Context, bucket string) error {
	location, now := t.getLocation(bucket), clock.Now()
	if location == t.config.Control {
		return nil
	}
	if recordedAt, ok := t.locationRecordTimes.Load(bucket); ok && now.Sub(recordedAt.(clock.Time)) < locationRecordInterval {
		return nil
	}
	_, err, _ := t.locationRecordWrites.Do(bucket, func() (any, error) {
		err := t.putTextNow(ctx, t.getLocationRecordPrefix(bucket)+object.Path(hashLocation(location))+recordSuffix, string(location))
		if err == nil {
			t.locationRecordTimes.Store(bucket, now)
		}
		return nil, err
	})
	return err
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

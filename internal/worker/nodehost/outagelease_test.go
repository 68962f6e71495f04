package nodehost

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

func TestRecordedOutageLeaseIsTheLongest(t *testing.T) {
	server := emulatortest.Start(t)
	documents := &DocumentStore{
		backend: storetest.Dial(t, server.Endpoint, emulatortest.AccessKeyID, emulatortest.SecretAccessKey), control: emulatortest.Bucket + "/",
	}
	var etag object.ETag
	for _, step := range []struct {
		leases   []time.Duration
		expected time.Duration
	}{{[]time.Duration{0}, 0}, {[]time.Duration{time.Minute, time.Hour, time.Second}, time.Hour}, {[]time.Duration{time.Minute}, time.Hour}} {
		var group errgroup.Group
		for _, lease := range step.leases {
			group.Go(func() error { return documents.RecordOutageLease(t.Context(), lease) })
		}
		recordErr := group.Wait()
		actual, storedETag, readErr := documents.readOutageLease(t.Context())
		if err := errors.Join(recordErr, readErr); err != nil || actual != step.expected {
			t.Fatalf("after starts with %v, the record is %v (%v), expected %v", step.leases, actual, err, step.expected)
		}
		etag = storedETag
	}
	must.Get(documents.WriteObject(t.Context(), OutageLeaseName, []byte("text"), etag))
	if _, _, err := documents.readOutageLease(t.Context()); !errors.Is(err, object.ErrInvalidArgument) {
		t.Errorf("the read of a damaged record returned %v, expected ErrInvalidArgument", err)
	}
}

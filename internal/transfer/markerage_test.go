package transfer_test

import (
	"context"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/transfer"
	"github.com/loxbridge/ringcache/internal/worker/storeprobe"
)

func TestMarkerAgeFollowsTheClockOfTheStore(t *testing.T) {
	const storeLag = 24 * time.Hour
	for name, test := range map[string]struct {
		markerAge, syncAge time.Duration
		probeErr           error
		expected           bool
	}{
		"new marker":    {expected: true},
		"old marker":    {markerAge: time.Hour},
		"slow listing":  {markerAge: time.Minute, syncAge: time.Minute, expected: true},
		"unknown clock": {markerAge: time.Hour, probeErr: object.ErrAccessDenied, expected: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := nativetest.Start(t, 1)
			prober := &storeprobe.Prober{ListStore: func(context.Context, object.ListRequest) (object.ListPage, error) {
				return object.ListPage{Date: time.Now().Add(-storeLag).Unix()}, test.probeErr
			}}
			prober.Register(cluster.Workers[0].Server)
			cache, err := client.Dial(t.Context(), client.Config{
				Endpoints: cluster.GetAddresses(), AccessKeyID: nativetest.Unrestricted.KeyID, SecretAccessKey: nativetest.Unrestricted.Secret,
			})
			nativetest.Check(t, err)
			defer cache.Close()
			syncedAt := clock.Now().Add(-test.syncAge)
			listed := map[object.Path]object.Fingerprint{
				"test/run/_SUCCESS":  {LastModified: time.Now().Add(-storeLag - test.markerAge).Unix()},
				"test/run/_metadata": {LastModified: 1},
			}
			if isRecent := transfer.MayKeepFingerprint(t.Context(), cache, listed, syncedAt); isRecent != test.expected {
				t.Errorf("MayKeepFingerprint returned %v, expected %v", isRecent, test.expected)
			}
		})
	}
}

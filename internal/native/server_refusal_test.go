package native_test

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/usage"
)

func TestRefusedMissFailsAlone(t *testing.T) {
	ctx, meter := t.Context(), usage.NewMeter(nil)
	cluster := nativetest.Start(t, 1, func(_ *nativetest.Worker, config *native.ServerConfig) {
		config.Usage = meter
		config.RefuseMiss = func(path object.Path, _ object.Caller, _ clock.Time) error {
			if path == "test/admitted" {
				return nil
			}
			return object.ErrThrottled
		}
	})
	remote := connect(t, cluster, nativetest.Unrestricted)
	for _, path := range []object.Path{"test/refused", "test/cached", "test/admitted"} {
		check(t, getError(cluster.Store.Put(ctx, path, newBody("data"), object.PutOptions{})))
		if path == "test/cached" {
			check(t, cluster.CachePath(ctx, path))
		}
		_, err := remote.Stat(ctx, native.StatRequest{Path: path})
		if path != "test/refused" {
			check(t, err)
		} else if !errors.Is(err, object.ErrThrottled) {
			t.Errorf("the stat of %s returned %v, expected ErrThrottled", path, err)
		}
	}
	if byKey, _ := meter.GetCounts(); byKey[nativetest.Unrestricted.KeyID][usage.Errors] != 1 {
		t.Errorf("the usage by key is %v, expected one error of %s", byKey, nativetest.Unrestricted.KeyID)
	}
}

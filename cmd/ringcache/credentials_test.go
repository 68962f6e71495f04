package main

import (
	"errors"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func TestRevokedStoreCredentialsAreNotTheClientsFault(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1, EmulatorArguments: fastStoreArguments})
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	cache := clustertest.Dial(t, cluster)
	for _, test := range []struct {
		fault    emulator.Fault
		expected error
	}{
		{emulator.Fault{Status: 403, Prefix: "sample/"}, object.ErrAccessDenied},
		{emulator.Fault{Status: 403}, object.ErrUnavailable},
		{emulator.Fault{Status: 400, Code: "ExpiredToken"}, object.ErrUnavailable},
	} {
		test.fault.Kind = emulator.FaultError
		injected := control.Inject(test.fault)
		_, statErr := cache.Stat(t.Context(), "sample/file")
		_, copyErr := cache.Copy(t.Context(), "sample/copy", "sample/file")
		if !errors.Is(statErr, test.expected) || !errors.Is(copyErr, test.expected) {
			t.Errorf("with %+v, Stat returned %v and Copy %v, expected %v", test.fault, statErr, copyErr, test.expected)
		}
		injected.Remove()
	}
}

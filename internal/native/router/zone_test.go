package router_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestBlockReadStaysInZoneWithoutItsZoneOwner(t *testing.T) {
	for name, impair := range map[string]func(*nativetest.Worker){
		"dead": func(worker *nativetest.Worker) { worker.Server.Close() },
		"slow": func(worker *nativetest.Worker) {
			worker.SetHook(func(context.Context, string, any) error { time.Sleep(100 * time.Millisecond); return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nativetest.Start(t, 6)
			editRing(cluster, func(document *ring.Document) {
				for index := range document.Members {
					document.Members[index].Zone = fmt.Sprint("zone-", index%3)
				}
			})
			storeObject(t, cluster, 1, native.BlockSize)
			info, err := cluster.Store.Head(t.Context(), testPath)
			check(t, err)
			zoneIndex := (cluster.Ring().GetOwnerIndex(testPath.Hash()) + 1) % 3
			zoneName := fmt.Sprint("zone-", zoneIndex)
			routes, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted, Zone: zoneName})
			check(t, err)
			t.Cleanup(routes.Close)
			var readCounts [6]atomic.Int32
			for index, worker := range cluster.Workers {
				worker.SetHook(func(context.Context, string, any) error { readCounts[index].Add(1); return nil })
			}
			holder := cluster.Ring().GetZoneOwnerIndex(zoneName, testPath.Hash())
			impair(cluster.Workers[holder])
			waitUntil(t, "the zone's other worker gets the read", func() bool {
				_, err := routes.ReadAt(t.Context(), testPath, info.Fingerprint, make([]byte, 1000), 0)
				check(t, err)
				return readCounts[(holder+3)%6].Load() > 0
			})
			for index := range readCounts {
				if count := readCounts[index].Load(); index%3 != zoneIndex && count > 0 {
					t.Errorf("worker %d, outside %s, got %d reads, expected none", index, zoneName, count)
				}
			}
		})
	}
}

// The race detector makes sync.Pool drop items.
//go:build !race

package router_test

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestLocalHitDoesNotAllocate(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	storeObject(t, cluster, 1, 4096)
	check(t, cluster.CachePath(t.Context(), testPath))
	routes := newLocalRouter(t, cluster.GetOwner(testPath.Hash()))
	routes.SetRing(cluster.Ring())
	ctx := t.Context()
	allocations := testing.AllocsPerRun(1000, func() {
		_, err := routes.Head(ctx, testPath)
		check(t, err)
		result, err := routes.Get(ctx, testPath, object.GetOptions{})
		check(t, err)
		result.Body.Close()
	})
	if allocations > 0 {
		t.Errorf("a local Head and Get allocate %v times, expected 0", allocations)
	}
}

// AllocsPerRun counts the whole process, so this covers the client, the transport and the server.
func TestRemoteHitDoesNotAllocate(t *testing.T) {
	cluster := nativetest.Start(t, 1)
	storeObject(t, cluster, 1, 4096)
	check(t, cluster.CachePath(t.Context(), testPath))
	routes, buffer, ctx := dialCluster(t, cluster, router.Config{}), make([]byte, native.BlockSize), t.Context()
	allocations := testing.AllocsPerRun(1000, func() {
		version, err := routes.Stat(ctx, testPath)
		check(t, err)
		_, _, err = routes.ReadInto(ctx, testPath, buffer, 0)
		check(t, err)
		_, err = routes.ReadAt(ctx, testPath, version, buffer[:100], 5)
		check(t, err)
		result, err := routes.Get(ctx, testPath, object.GetOptions{})
		check(t, err)
		result.Body.Close()
	})
	if allocations > 0 {
		t.Errorf("a remote Stat, ReadInto, ReadAt and Get allocate %v times, expected 0", allocations)
	}
}

// The read guard batches reads by the successor's pointer, so a new pointer costs a call for each read.
func TestSuccessorIsOnePointerForEveryCaller(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	routes := newLocalRouter(t, cluster.GetOwner(testPath.Hash()))
	routes.SetRing(cluster.Ring())
	expected := routes.GetSuccessor(testPath)
	if actual := routes.ForCaller(object.Caller{KeyID: "reader"}).GetSuccessor(testPath); actual == nil || actual != expected {
		t.Errorf("GetSuccessor returned %p for an access key, expected %p as without one, and not nil", actual, expected)
	}
}

//go:build fuse

package fuse_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The kernel locks a directory for as long as an unlink in it waits, here for the worker that has accepted the delete.
func TestKnownIssueLookupWaitsForUnlinkAtPausedWorker(t *testing.T) {
	t.Parallel()
	f := startCluster(t).startMount()
	routes, err := router.Dial(t.Context(), []string{f.cluster.Workers[0].NativeAddress},
		router.Config{Dial: rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret}})
	f.check(err)
	defer routes.Close()
	getOwnerID := func(key string) string { return routes.Ring().GetOwner(f.getObjectPath(key).Hash()).ID }
	const removedKey = "d/removed"
	otherKey := removedKey
	for index := 0; getOwnerID(otherKey) == getOwnerID(removedKey); index++ {
		otherKey = fmt.Sprint("d/", index)
	}
	f.put(removedKey, nil)
	f.put(otherKey, nil)
	id, err := f.control.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Delay: time.Second, Prefix: f.getObjectPath(removedKey), Operations: []string{"DeleteObject"},
	})
	f.check(err)
	removed := make(chan error)
	go func() { removed <- os.Remove(f.getPath(removedKey)) }()
	f.check(f.control.WaitForFault(t.Context(), id, 1))
	for _, worker := range f.cluster.Workers {
		if worker.Name == getOwnerID(removedKey) {
			worker.Pause()
			defer worker.Resume()
		}
	}
	startedAt := time.Now()
	_, err = os.Stat(f.getPath(otherKey))
	elapsed := time.Since(startedAt)
	t.Logf("the lookup returned %v after %v, and the unlink %v", err, elapsed, <-removed)
	knownissue.Check(t, err == nil && elapsed < 4*time.Second, "a paused worker delays a lookup on a mount by no more than its takeover")
}

func TestFirstLookupsBesidePausedWorker(t *testing.T) {
	t.Parallel()
	const directoryCount = 100
	f := startCluster(t).startMount()
	for index := range directoryCount {
		f.checkAbsent(fmt.Sprint(index))
		f.putDirectly(fmt.Sprint(index, "/part"), "x")
	}
	f.cluster.Workers[0].Pause()
	defer f.cluster.Workers[0].Resume()
	var group errgroup.Group
	for index := range directoryCount {
		group.Go(func() error {
			_, err := os.Stat(f.getPath(fmt.Sprint(index, "/part")))
			return err
		})
		time.Sleep(20 * time.Millisecond)
	}
	f.check(group.Wait())
}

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
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const lookupPromise = "a paused worker delays a lookup on a mount by no more than its takeover"

func TestLookupBesideUnlinkAtPausedWorker(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	if !isLookupServedInTime(t, "d/removed", "DeleteObject", os.Remove) {
		t.Error("this does not hold: " + lookupPromise)
	}
}

// The unlink succeeds once the file is absent, while the paused worker's DELETE is still at the store.
func TestRewriteSurvivesAnUnlinkAtPausedWorker(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	const key = "job/_SUCCESS"
	f := startCluster(t).startMount()
	routes, err := router.Dial(t.Context(), []string{f.cluster.Workers[0].NativeAddress},
		router.Config{Dial: rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret}})
	f.check(err)
	defer routes.Close()
	f.put("job/part-0", nil)
	f.put(key, nil)
	id, err := f.control.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Count: 1, Prefix: f.getObjectPath(key), Operations: []string{"DeleteObject"},
	})
	f.check(err)
	ownerID, removed := routes.Ring().GetOwner(f.getObjectPath(key).Hash()).ID, make(chan error)
	go func() { removed <- os.Remove(f.getPath(key)) }()
	f.check(f.control.WaitForFault(t.Context(), id, 1))
	for _, worker := range f.cluster.Workers {
		if worker.Name == ownerID {
			worker.Pause()
			defer worker.Resume()
		}
	}
	f.check(f.direct.Delete(t.Context(), f.getObjectPath(key), object.MutationOptions{}))
	f.check(<-removed)
	f.put(key, nil)
	f.check(f.control.RemoveFault(t.Context(), id))
	time.Sleep(500 * time.Millisecond) // The store applies the DELETE, whose response nobody reads.
	f.checkStored(key, "")
}

// The mount cannot tell the marker of its own mkdir from another's, so it must wait for the reply.
func TestKnownIssueLookupWaitsForMkdirAtPausedWorker(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	mkdir := func(path string) error { return os.Mkdir(path, 0o755) }
	knownissue.Check(t, isLookupServedInTime(t, "d/created/", "PutObject", mkdir), lookupPromise)
}

// isLookupServedInTime pauses the worker whose operation the store has applied for a change of changedKey. The kernel locks
// the directory for as long as that change waits.
func isLookupServedInTime(t *testing.T, changedKey, operation string, change func(path string) error) bool {
	f := startCluster(t).startMount()
	routes, err := router.Dial(t.Context(), []string{f.cluster.Workers[0].NativeAddress},
		router.Config{Dial: rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret}})
	f.check(err)
	defer routes.Close()
	getOwnerID := func(key string) string { return routes.Ring().GetOwner(f.getObjectPath(key).Hash()).ID }
	otherKey := changedKey
	for index := 0; getOwnerID(otherKey) == getOwnerID(changedKey); index++ {
		otherKey = fmt.Sprint("d/", index)
	}
	f.put("d/removed", nil)
	f.put(otherKey, nil)
	id, err := f.control.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Delay: time.Second, Prefix: f.getObjectPath(changedKey), Operations: []string{operation},
	})
	f.check(err)
	changed := make(chan error)
	go func() { changed <- change(f.getPath(changedKey)) }()
	f.check(f.control.WaitForFault(t.Context(), id, 1))
	for _, worker := range f.cluster.Workers {
		if worker.Name == getOwnerID(changedKey) {
			worker.Pause()
			defer worker.Resume()
		}
	}
	startedAt := time.Now()
	_, err = os.Stat(f.getPath(otherKey))
	elapsed := time.Since(startedAt)
	t.Logf("the lookup returned %v after %v, and the change %v", err, elapsed, <-changed)
	return err == nil && elapsed < 4*time.Second
}

func TestFirstLookupsBesidePausedWorker(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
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

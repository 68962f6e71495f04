package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The command waits for the ring's members, and a paused worker is soon not one of them.
func TestKnownIssueOverwriteOfAPausedWorkerFollowsARule(t *testing.T) {
	f := startPolicyFixture(t)
	c, control := clustertest.Dial(t, f.cluster), emulator.NewClient(f.cluster.StoreEndpoint, f.cluster.AccessKeyID, f.cluster.Secret)
	routes, err := router.Dial(t.Context(), []string{f.cluster.Workers[0].NativeAddress},
		router.Config{Dial: rpc.DialConfig{KeyID: f.cluster.AccessKeyID, Secret: f.cluster.Secret}})
	clustertest.RequireNoError(t, err)
	defer routes.Close()
	owner, key := f.cluster.Workers[2], "release/0"
	for index := 1; routes.Ring().GetOwner(f.direct.Path(key).Hash()).ID != owner.Name; index++ {
		key = fmt.Sprint("release/", index)
	}
	f.cached.Put(key, "old")
	id, err := control.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Operations: []string{"PutObject"}, Prefix: f.direct.Path(key), Count: 1,
	})
	clustertest.RequireNoError(t, err)
	go func() { _, _ = c.Put(t.Context(), f.direct.Path(key), []byte("newer"), client.PutOptions{}) }()
	clustertest.RequireNoError(t, control.WaitForFault(t.Context(), id, 1))
	owner.Pause()
	defer owner.Resume()
	f.run("policy", "set", f.formatURL("release/"), "--immutable")
	clustertest.RequireNoError(t, control.RemoveFault(t.Context(), id))
	isUnchanged := func() bool { return f.direct.Head(key).Size == int64(len("old")) }
	for deadline := time.Now().Add(5 * time.Second); isUnchanged() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	knownissue.CheckRace(t, isUnchanged(), "no file changes after policy set --immutable has returned")
}

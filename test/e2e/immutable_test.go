package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// The files have several owners, so the worker that sets the rule waits for its own requests and for its peers'.
func TestImmutableRuleWaitsForSentOverwrites(t *testing.T) {
	f := startPolicyFixture(t)
	const fileCount = 12
	c, control := clustertest.Dial(t, f.cluster), emulator.NewClient(f.cluster.StoreEndpoint, f.cluster.AccessKeyID, f.cluster.Secret)
	for index := range fileCount {
		f.cached.Put(fmt.Sprint("release/", index), "old")
	}
	id, err := control.AddFault(t.Context(), emulator.Fault{
		Kind: emulator.FaultHoldRequest, Operations: []string{"PutObject"}, Prefix: f.direct.Path("release/"), Delay: 4 * time.Second,
	})
	clustertest.RequireNoError(t, err)
	results := make(chan error, fileCount)
	for index := range fileCount {
		go func() {
			_, err := c.Put(t.Context(), f.direct.Path(fmt.Sprint("release/", index)), []byte("newer"), client.PutOptions{})
			results <- err
		}()
	}
	clustertest.RequireNoError(t, control.WaitForFault(t.Context(), id, fileCount))
	f.run("policy", "set", f.formatURL("release/"), "--immutable")
	for index := range fileCount {
		if size := f.direct.Head(fmt.Sprint("release/", index)).Size; size != int64(len("newer")) {
			t.Errorf("file %d has %d bytes after the rule, expected the overwrite that was sent before it", index, size)
		}
	}
	for range fileCount {
		clustertest.RequireNoError(t, <-results)
	}
}

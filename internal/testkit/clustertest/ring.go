package clustertest

import (
	"encoding/json"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// FreezeRing waits until every worker is a member, and fails all writes of the ring document until unfreeze is called.
// It is for steps whose result depends on the placement of keys, which the stall of a worker would otherwise change.
func FreezeRing(t testing.TB, cluster *localcluster.Cluster) (unfreeze func()) {
	t.Helper()
	control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
	store := storetest.Session{
		T: t, Backend: storetest.Dial(t, cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret), Bucket: localcluster.ControlBucket,
	}.WithContext(t.Context())
	hasEveryWorker := func() bool {
		var document ring.Document
		_, content, err := store.TryGet("ring.json", object.GetOptions{})
		if err == nil {
			err = json.Unmarshal([]byte(content), &document)
		}
		if err != nil {
			t.Fatal(err)
		}
		return len(document.Members) == len(cluster.Workers)
	}
	for {
		storetest.WaitUntil(t, "every worker is a member", hasEveryWorker)
		fault := control.Inject(emulator.Fault{Kind: emulator.FaultError, Operations: []string{"PutObject"}, Prefix: store.Path("ring.json")})
		if hasEveryWorker() {
			if err := cluster.WaitUntilReady(t.Context()); err != nil {
				t.Fatal(err)
			}
			return fault.Remove
		}
		fault.Remove() // A removal came first.
	}
}

package e2e

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// The source has the named version before the copy and after it, and another while the store reads it.
func TestCopyThatIgnoresItsSourceConditionHasTheStoredBytes(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, localcluster.Options{
		WorkerCount: 1, WorkerArguments: []string{"--allow-unconditional-writes"}, EmulatorArguments: emulator.Settings{}.Arguments(),
		ConfigureWorker: func(cluster *localcluster.Cluster, _ *localcluster.Worker) {
			control := storetest.Control{T: t, Client: emulator.NewClient(cluster.StoreEndpoint, cluster.AccessKeyID, cluster.Secret)}
			control.Inject(emulator.Fault{Kind: emulator.FaultIgnoreConditions, Operations: []string{"CopyObject"}})
		},
	}))
	named, copied := newRandomBytes(2*native.BlockSize), newRandomBytes(2*native.BlockSize)
	etag := f.native.Put("source", string(named))
	f.store.Put("source", string(copied))
	held := f.holdResponse("CopyObject")
	wait := storetest.Start(func() (object.Fingerprint, error) {
		source := object.CopySource{Path: f.store.Path("source"), Conditions: object.ReadConditions{IfMatch: etag.Quoted()}}
		return f.router.Copy(f.ctx, f.store.Path("copy"), source, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})
	})
	held.Wait(1)
	f.store.Put("source", string(named))
	held.Remove()
	_, err := wait()
	f.check(err)
	if actual, err := f.router.ReadAll(f.ctx, f.store.Path("copy")); err != nil || string(actual) != string(copied) {
		t.Errorf("the read of the copy returned error %v and the bytes of the named version: %t, expected the stored bytes", err, string(actual) == string(named))
	}
}

package faultsuite

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/netproxy"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
	"github.com/loxbridge/ringcache/internal/worker/prefixpolicy"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

// firstAttemptTimeout is how long a worker that has regained the store gets to continue a call that its client has given up.
const firstAttemptTimeout = 10 * time.Second

// repetitionFixture cuts a worker off during a call, which the client then repeats at another worker.
type repetitionFixture struct {
	*harness
	client *client.Client
	direct storetest.Session
}

func newRepetitionFixture(t *testing.T) *repetitionFixture {
	longtest.Require(t)
	t.Parallel()
	h := startHarness(t, harnessOptions{workerCount: 3, stalenessBound: 30 * time.Second})
	direct := storetest.Session{T: t, Backend: storetest.Dial(t, h.StoreEndpoint, h.AccessKeyID, h.Secret), Bucket: h.Bucket}
	return &repetitionFixture{h, clustertest.Dial(t, h.Cluster), direct.WithContext(t.Context())}
}

// findOwner returns the worker that owns path in the current ring document.
func (f *repetitionFixture) findOwner(path object.Path) *localcluster.Worker {
	document, err := f.readDocument()
	f.check(err)
	owner := ring.New(document).GetOwner(path.Hash())
	return f.Workers[slices.IndexFunc(f.Workers, func(worker *localcluster.Worker) bool { return worker.Name == owner.ID })]
}

// interruptCall isolates worker once requestCount store requests of call match fault, and returns the result of call.
// reconnectStore restores only the link to the store, as when the end of the client's connection is retransmitted later.
func (f *repetitionFixture) interruptCall(
	worker *localcluster.Worker, fault emulator.Fault, requestCount int64, call func() error,
) (reconnectStore func(), _ error) {
	fault.Kind = emulator.FaultHoldRequest
	hold := storetest.Control{T: f.t, Client: f.control}.Inject(fault)
	waitForCall := storetest.Start(func() (struct{}, error) { return struct{}{}, call() })
	hold.Wait(requestCount)
	var hasStore atomic.Bool
	f.t.Cleanup(f.network.Partition(func(from, to int) bool {
		isStoreLink := from == netproxy.StoreNode || to == netproxy.StoreNode
		return (from == worker.Index || to == worker.Index) && (!isStoreLink || !hasStore.Load())
	}))
	hold.Remove()
	_, err := waitForCall()
	return func() {
		// The responses in transit are lost, so the worker sends its requests again.
		hasStore.Store(true)
		f.check(f.storeProxies[worker.Index].Close())
		f.openStoreProxy(worker, f.StoreEndpoint)
	}, err
}

// deleteDirectWrite leaves a copy of key in the trash.
func (f *repetitionFixture) deleteDirectWrite(key string) {
	f.direct.Put(key, "content")
	f.check(f.client.Delete(f.t.Context(), f.direct.Path(key)))
}

// expectAfterReconnect fails unless condition is true throughout firstAttemptTimeout.
func (f *repetitionFixture) expectAfterReconnect(condition func() bool, promise string) {
	for deadline := time.Now().Add(firstAttemptTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if !condition() {
			f.t.Fatalf("expected that %s", promise)
		}
	}
}

const trashPrefix = localcluster.ControlBucket + "/" + object.TrashDirectory + "/"

func TestRepeatedPurgeSparesLaterCopies(t *testing.T) {
	f := newRepetitionFixture(t)
	directory, path := f.direct.Path("d/"), f.direct.Path("d/file")
	worker := f.findOwner(native.GetTrashShardKey(native.GetTrashShard(path)))
	fault := emulator.Fault{Operations: []string{"ListObjectsV2"}, Prefix: trashPrefix}
	reconnectStore, err := f.interruptCall(worker, fault, native.TrashShardCount, func() error {
		_, _, err := f.client.PurgeTrash(t.Context(), directory)
		return err
	})
	f.check(err)
	f.deleteDirectWrite(path.Key())
	reconnectStore()
	f.expectAfterReconnect(func() bool {
		entries, err := f.client.ListTrash(t.Context(), directory)
		f.check(err)
		return len(entries) == 1
	}, "a purge deletes no copy that is made after it has returned")
}

func TestRepeatedRestoreSparesLaterDelete(t *testing.T) {
	f := newRepetitionFixture(t)
	path := f.direct.Path("d/file")
	f.deleteDirectWrite(path.Key())
	fault := emulator.Fault{Operations: []string{"HeadObject"}, Prefix: trashPrefix}
	reconnectStore, err := f.interruptCall(f.findOwner(path), fault, 1, func() error {
		_, err := f.client.RestoreFromTrash(t.Context(), path, client.RestoreOptions{})
		return err
	})
	f.check(err)
	f.check(f.client.Delete(t.Context(), path))
	reconnectStore()
	f.expectAfterReconnect(func() bool {
		_, err := f.direct.Backend.Head(t.Context(), path)
		return err != nil
	}, "a file that is deleted after its restore has returned stays absent")
}

func TestRepeatedRuleChangeSparesLaterOne(t *testing.T) {
	f := newRepetitionFixture(t)
	rules := f.workload.Rules.(preload.RuleClient)
	// Each call goes to a random worker. The isolated one gets none of 40 in one run of ten million.
	setRules := func(staleness time.Duration) error {
		var calls errgroup.Group
		for index := range 40 {
			calls.Go(func() error {
				return rules.SetRule(t.Context(), f.direct.Path(fmt.Sprint("d", index, "/")), &freshness.Rule{Staleness: staleness})
			})
		}
		return calls.Wait()
	}
	fault := emulator.Fault{Operations: []string{"GetObject"}, Prefix: localcluster.ControlBucket + "/" + prefixpolicy.ObjectName}
	reconnectStore, err := f.interruptCall(f.Workers[0], fault, int64(len(f.Workers)), func() error { return setRules(time.Hour) })
	f.check(err)
	f.check(setRules(0))
	reconnectStore()
	f.expectAfterReconnect(func() bool {
		listed, err := rules.ListRules(t.Context())
		f.check(err)
		return !slices.ContainsFunc(listed, func(rule freshness.Rule) bool { return !rule.IsStrict() })
	}, "a rule stays in force until a later call changes it")
}

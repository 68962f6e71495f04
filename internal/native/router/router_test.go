package router_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

const testPath object.Path = "test/file"

var check, waitUntil = nativetest.Check, storetest.WaitUntil

func dialCluster(t *testing.T, cluster *nativetest.Cluster, config router.Config) *router.Router {
	config.Dial = nativetest.Unrestricted
	routes, err := router.Dial(t.Context(), cluster.GetAddresses(), config)
	check(t, err)
	t.Cleanup(routes.Close)
	return routes
}

func newLocalRouter(t *testing.T, worker *nativetest.Worker) *router.Router {
	routes := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: worker.Member.Address, Service: worker, Cached: worker})
	t.Cleanup(routes.Close)
	return routes
}

// storeObject writes straight to the store.
func storeObject(t *testing.T, cluster *nativetest.Cluster, seed uint64, size int64) object.ETag {
	etag, err := cluster.Store.Put(t.Context(), testPath, object.Body{Reader: dataset.NewReader(seed, size), Size: size}, object.PutOptions{})
	if err != nil {
		t.Error(err)
	}
	return etag
}

func getAll(ctx context.Context, routes *router.Router, options object.GetOptions) ([]byte, error) {
	result, err := routes.Get(ctx, testPath, options)
	if err != nil {
		return nil, err
	}
	defer result.Body.Close()
	return io.ReadAll(result.Body)
}

func runInBackground(task func() error) chan error {
	done := make(chan error, 1)
	go func() { done <- task() }()
	return done
}

// holdMethod makes calls of method wait, after they have taken effect, until release is closed.
func holdMethod(worker *nativetest.Worker, method string) (heldCount *atomic.Int32, release chan struct{}) {
	heldCount, release = new(atomic.Int32), make(chan struct{})
	worker.SetHook(func(ctx context.Context, called string, _ any) error {
		if called == method {
			heldCount.Add(1)
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	return heldCount, release
}

func waitForBuffers(t *testing.T, cluster *nativetest.Cluster) {
	for _, worker := range cluster.Workers {
		waitUntil(t, "every buffer is released once", func() bool { return worker.OpenBuffers.Load() == 0 })
	}
}

func TestReadIsHeldThroughTakeover(t *testing.T) {
	faults := map[string]func(*nativetest.Worker){
		"crash":        func(owner *nativetest.Worker) { owner.Server.Close() },
		"pause":        func(owner *nativetest.Worker) { owner.Proxy.SetSilent(true) },
		"lapsed lease": func(owner *nativetest.Worker) { holdMethod(owner, "Read") },
	}
	for name, inject := range faults {
		for _, isConnected := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/connected=", isConnected), func(t *testing.T) {
				t.Parallel()
				cluster := nativetest.Start(t, 3)
				storeObject(t, cluster, 1, 100)
				routes, owner := dialCluster(t, cluster, router.Config{}), cluster.GetOwner(testPath.Hash())
				if isConnected {
					_, err := routes.Stat(t.Context(), testPath)
					check(t, err)
				}
				inject(owner)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				time.AfterFunc(100*time.Millisecond, func() { cluster.SetMembership(owner, false) })
				data, err := getAll(ctx, routes, object.GetOptions{})
				if err != nil || !bytes.Equal(data, dataset.Generate(1, 100)) {
					t.Errorf("Get returned %d bytes and %v, expected the object", len(data), err)
				}
			})
		}
	}
}

func TestRouterFindsJoinedWorkerAndDoesNotPoll(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	storeObject(t, cluster, 1, 100)
	owner := cluster.GetOwner(testPath.Hash())
	cluster.SetMembership(owner, false)
	routes := dialCluster(t, cluster, router.Config{})
	var changeCount atomic.Int32
	routes.SetRingListener(func() { changeCount.Add(1) })
	cluster.SetMembership(owner, true)
	if epoch := routes.Ring().Epoch; epoch != 2 {
		t.Errorf("an idle router has epoch %d, expected 2", epoch)
	}
	_, err := routes.Stat(t.Context(), testPath)
	check(t, err)
	if routes.Ring().Epoch != 3 {
		t.Errorf("the router has epoch %d after a NotOwner, expected 3", routes.Ring().Epoch)
	}
	if changeCount.Load() != 1 {
		t.Errorf("the ring listener was called %d times, expected once", changeCount.Load())
	}
}

func TestRoutingErrorsDoNotLeak(t *testing.T) {
	cluster := nativetest.Start(t, 2)
	storeObject(t, cluster, 1, 2<<20)
	routes := dialCluster(t, cluster, router.Config{RetryTimeout: 50 * time.Millisecond})
	for _, injected := range []error{object.ErrNotOwner, object.ErrVersionChanged} {
		cluster.SetHook(func(context.Context, string, any) error { return injected })
		if _, err := getAll(t.Context(), routes, object.GetOptions{}); object.ToError(err).Code != object.ErrUnavailable.Code {
			t.Errorf("Get returned %v for a persistent %v, expected ErrUnavailable", err, injected)
		}
	}
}

func TestRefusalsFailOnlyARequestThatWaitedForNoTakeover(t *testing.T) {
	for firstErr, expected := range map[error]error{object.ErrNotOwner: nil, rpc.ErrOverloaded: object.ErrThrottled} {
		t.Run(firstErr.Error(), func(t *testing.T) {
			t.Parallel()
			cluster := nativetest.Start(t, 1)
			storeObject(t, cluster, 1, 100)
			routes := dialCluster(t, cluster, router.Config{})
			var callCount atomic.Int32
			cluster.SetHook(func(context.Context, string, any) error {
				switch count := callCount.Add(1); {
				case count == 1:
					return firstErr
				case count <= 9: // Their delays add up to more than 2 s, so a request that has only refusals makes fewer attempts.
					return rpc.ErrOverloaded
				}
				return nil
			})
			if _, err := bindS3Caller(routes).Head(t.Context(), testPath); !errors.Is(err, expected) {
				t.Errorf("Head returned %v, expected %v", err, expected)
			}
		})
	}
}

func putText(ctx context.Context, routes *router.Router, text string) error {
	// OneByteReader hides Seek, as a request body does.
	_, err := routes.Put(ctx, testPath, object.Body{Reader: iotest.OneByteReader(strings.NewReader(text)), Size: int64(len(text))}, object.PutOptions{Confirmer: object.LocalCaller})
	return err
}

func TestMutationWithUnknownOutcomeIsNotSentAgain(t *testing.T) {
	for _, method := range []string{"Put", "Delete"} {
		for _, fault := range []string{"crash", "cancel"} {
			cluster := nativetest.Start(t, 3)
			routes, owner := dialCluster(t, cluster, router.Config{}), cluster.GetOwner(testPath.Hash())
			heldCount, _ := holdMethod(owner, method)
			ctx, cancel := context.WithCancel(t.Context())
			done := runInBackground(func() error {
				if method == "Put" {
					return putText(ctx, routes, "")
				}
				return routes.Delete(ctx, testPath, object.MutationOptions{Confirmer: object.LocalCaller})
			})
			waitUntil(t, "the mutation is applied", func() bool { return heldCount.Load() == 1 })
			if fault == "crash" {
				owner.Server.Close()
			} else {
				cancel()
			}
			if err := <-done; !errors.Is(err, object.ErrInternal) {
				t.Errorf("%s returned %v after a %s, expected ErrInternal", method, err, fault)
			}
			waitUntil(t, "the worker's context is cancelled", func() bool { return owner.Server.GetStats().InFlight == 0 })
			cancel()
		}
	}
}

func TestUnappliedMutationGoesToAnotherWorker(t *testing.T) {
	for _, fault := range []string{"crash", "pause"} {
		cluster := nativetest.Start(t, 3)
		routes, owner := dialCluster(t, cluster, router.Config{}), cluster.GetOwner(testPath.Hash())
		check(t, putText(t.Context(), routes, "first"))
		if fault == "crash" {
			owner.Server.Close()
		} else {
			owner.Proxy.SetSilent(true)
		}
		cluster.SetMembership(owner, false)
		check(t, putText(t.Context(), routes, "second"))
		owner.Proxy.SetSilent(false)
		if data, err := getAll(t.Context(), routes, object.GetOptions{}); string(data) != "second" {
			t.Errorf("Get returned %q and %v after a %s, expected %q", data, err, fault, "second")
		}
	}
}

func TestDrainFailsNoMutation(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	routes, owner := dialCluster(t, cluster, router.Config{}), cluster.GetOwner(testPath.Hash())
	heldCount, release := holdMethod(owner, "Put")
	accepted := runInBackground(func() error { return putText(t.Context(), routes, "accepted") })
	waitUntil(t, "the first put is accepted", func() bool { return heldCount.Load() == 1 })

	expired, cancel := context.WithCancel(t.Context())
	cancel()
	if err := owner.Server.Drain(expired); err == nil {
		t.Fatal("Drain returned while a mutation was in flight")
	}
	check(t, putText(t.Context(), routes, "refused"))
	cluster.SetMembership(owner, false)
	routes.SetRing(cluster.Ring())
	close(release)
	check(t, owner.Server.Drain(t.Context()))
	owner.Server.Close()
	check(t, <-accepted)
	if heldCount.Load() != 1 {
		t.Errorf("the draining worker applied %d puts, expected 1", heldCount.Load())
	}
}

func TestBodyErrorAbortsPut(t *testing.T) {
	cluster := nativetest.Start(t, 1)
	routes := dialCluster(t, cluster, router.Config{})
	badDigest := &object.Error{Code: "BadDigest", Status: 400}
	for expected, body := range map[error]object.Body{
		badDigest:                 {Reader: io.MultiReader(strings.NewReader("data"), iotest.ErrReader(badDigest)), Size: 4},
		object.ErrInvalidArgument: {Reader: dataset.NewReader(1, 20<<20), Size: 4},
	} {
		if _, err := routes.Put(t.Context(), testPath, body, object.PutOptions{Confirmer: object.LocalCaller}); !errors.Is(err, expected) {
			t.Errorf("Put returned %v, expected %v", err, expected)
		}
		waitUntil(t, "the worker has finished", func() bool { return cluster.Workers[0].Server.GetStats().InFlight == 0 })
		if _, err := routes.Stat(t.Context(), testPath); !errors.Is(err, object.ErrNotFound) {
			t.Errorf("Stat returned %v after a failed Put, expected ErrNotFound", err)
		}
	}
}

func TestDialWaitsForBusySeed(t *testing.T) {
	t.Parallel()
	for name, makeSilent := range map[string]func(*nativetest.Worker, *native.ServerConfig){
		"before the handshake": func(seed *nativetest.Worker, _ *native.ServerConfig) { seed.Proxy.SetSilent(true) },
		"after the handshake": func(seed *nativetest.Worker, _ *native.ServerConfig) {
			seed.OnGetRing = sync.OnceFunc(func() { seed.Proxy.SetSilent(true) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nativetest.Start(t, 1, makeSilent)
			seed := cluster.Workers[0]
			done := runInBackground(func() error {
				routes, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
				if err == nil {
					routes.Close()
				}
				return err
			})
			waitUntil(t, "the client has connected again", func() bool { return seed.Server.GetStats().Connections >= 2 })
			seed.Proxy.SetSilent(false)
			check(t, <-done)
		})
	}
}

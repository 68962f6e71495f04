package native_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

type listFunc func(context.Context, object.ListRequest) (object.ListPage, error)

// listingService and listingRelay replace the List of what they embed.
type listingService struct {
	native.Service
	list listFunc
}

func (s listingService) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	return s.list(ctx, request)
}

type listingRelay struct {
	native.Relay
	list listFunc
}

func (r listingRelay) BindRelay(object.Caller) native.Relay { return r }

func (r listingRelay) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	return r.list(ctx, request)
}

func putLargePage(t *testing.T, cluster *nativetest.Cluster, pageSize int) {
	for index := range pageSize {
		check(t, getError(cluster.Store.Put(t.Context(), object.NewPath(nativetest.Bucket, fmt.Sprintf("%0100d", index)), newBody(""), object.PutOptions{})))
	}
}

// The listing becomes hot while its request waits at the worker, as it does when many clients wait for one page.
func TestWithheldPageIsReadAtARelayOrAgainAtItsOwner(t *testing.T) {
	const workerCount, pageSize = 10, 100
	for name, test := range map[string]struct {
		redirects bool
		relayErr  error
	}{
		"withheld by the owner":     {},
		"withheld by a view server": {redirects: true},
		"the relay fails":           {relayErr: object.ErrInternal},
	} {
		t.Run(name, func(t *testing.T) {
			var relayedCount atomic.Int64
			cluster := nativetest.Start(t, workerCount, func(worker *nativetest.Worker, config *native.ServerConfig) {
				config.Service = listingService{config.Service, func(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
					if test.redirects && request.Routing != object.ViaViewServer && request.Routing != object.ViaOwner {
						return object.ListPage{}, &object.Redirect{Server: uint64(worker.Member.Incarnation)%workerCount + 1}
					}
					worker.Server.MarkHot(&request)
					return worker.Storage.List(ctx, request)
				}}
				relay := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: worker.Member.Address, Service: worker, Cached: worker})
				t.Cleanup(relay.Close)
				config.Relay = listingRelay{relay, func(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
					if relayedCount.Add(1); test.relayErr != nil {
						return object.ListPage{}, test.relayErr
					}
					return worker.Storage.List(ctx, request)
				}}
			})
			putLargePage(t, cluster, pageSize)
			// A router draws its relay at random, and can find none. A new router does not know that the listing is hot.
			storetest.WaitUntil(t, "a router asks a relay for its first page", func() bool {
				routes, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
				check(t, err)
				defer routes.Close()
				page, err := routes.List(t.Context(), object.ListRequest{Prefix: nativetest.Bucket + "/", MaxKeys: pageSize})
				if err != nil || page.Count != pageSize {
					t.Fatalf("List returned %d entries and %v, expected %d", page.Count, err, pageSize)
				}
				return relayedCount.Load() > 0
			})
		})
	}
}

// The detector's rate depends on the machine. So this checks that it samples the waiting requests, and then sets its result.
func TestCallersThatWaitForOnePageAreSampledAndRelayed(t *testing.T) {
	// Under one window of requests, each sampled with a probability of at least a quarter.
	const workerCount, callerCount, pageSize = 10, 100, 100
	var arrivalCount, relayedCount atomic.Int64
	released := make(chan struct{})
	cluster := nativetest.Start(t, workerCount, func(worker *nativetest.Worker, config *native.ServerConfig) {
		config.Service = listingService{config.Service, func(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
			arrivalCount.Add(1)
			select {
			case <-released:
			case <-ctx.Done():
			}
			return worker.Storage.List(ctx, request)
		}}
		relay := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: worker.Member.Address, Service: worker, Cached: worker})
		t.Cleanup(relay.Close)
		config.Relay = listingRelay{relay, func(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
			relayedCount.Add(1)
			return worker.Storage.List(ctx, request)
		}}
	})
	putLargePage(t, cluster, pageSize)
	routes, err := router.Dial(t.Context(), cluster.GetAddresses(), router.Config{Dial: nativetest.Unrestricted})
	check(t, err)
	defer routes.Close()
	request := object.ListRequest{Prefix: nativetest.Bucket + "/", MaxKeys: pageSize}
	var callers errgroup.Group
	for range callerCount {
		callers.Go(func() error {
			page, err := routes.ForCaller(object.Caller{IsStrict: true}).List(t.Context(), request) // It has no hedges.
			if err == nil && page.Count != pageSize {
				err = fmt.Errorf("the page has %d entries, expected %d", page.Count, pageSize)
			}
			return err
		})
	}
	storetest.WaitUntil(t, "every request waits", func() bool { return arrivalCount.Load() >= callerCount })
	sampleCount := 0
	for _, worker := range cluster.Workers {
		sampleCount += worker.Server.CountHotSamples(&request)
		worker.Server.MarkHot(&request)
	}
	close(released)
	check(t, callers.Wait())
	// A router can fail to draw a relay.
	if sampleCount == 0 || relayedCount.Load() < callerCount/2 {
		t.Errorf("of %d waiting requests, %d were sampled and %d relayed, expected some and most", callerCount, sampleCount, relayedCount.Load())
	}
}

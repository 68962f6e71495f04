package router_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// cachedCallCounter counts the stats and listings that are not strict.
type cachedCallCounter struct {
	native.Service
	count *atomic.Int64
}

func (s cachedCallCounter) Stat(ctx context.Context, request native.StatRequest) (object.Info, error) {
	if !request.Caller.IsStrict {
		s.count.Add(1)
	}
	return s.Service.Stat(ctx, request)
}

func (s cachedCallCounter) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	if !request.Caller.IsStrict {
		s.count.Add(1)
	}
	return s.Service.List(ctx, request)
}

// A relay combines lookups, as it does those of a hot path.
func TestRelayedRequestsStayStrict(t *testing.T) {
	t.Parallel()
	var cachedCount atomic.Int64
	var relays []*router.Router
	cluster := nativetest.Start(t, 3, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relays = append(relays, newLocalRouter(t, worker))
		config.Service, config.Relay = cachedCallCounter{config.Service, &cachedCount}, relays[len(relays)-1]
	})
	for _, relay := range relays {
		relay.SetRing(cluster.Ring())
	}
	storeObject(t, cluster, 1, 100)
	routes, request := dialCluster(t, cluster, router.Config{}), object.ListRequest{Prefix: testPath, MaxKeys: 1}
	listHash, _ := request.Hash()
	// The strict calls come first, because the hedge of another call can arrive after that call has returned.
	for _, isStrict := range []bool{true, false} {
		request.Caller.IsStrict = isStrict
		getRelay := func(hash uint64) *native.Remote {
			return routes.GetRemote(cluster.Workers[cluster.Ring().RankMembers(hash)[1]].Member.Address).NewRelayed()
		}
		_, statErr := getRelay(testPath.Hash()).Stat(t.Context(), native.StatRequest{Path: testPath, Caller: request.Caller})
		_, listErr := getRelay(listHash).List(t.Context(), request)
		check(t, errors.Join(statErr, listErr))
		if count := cachedCount.Load(); (isStrict && count != 0) || (!isStrict && count < 2) {
			t.Errorf("after the calls with IsStrict %t, the owners have had %d that were not strict, expected none of the first 2 and both others", isStrict, count)
		}
	}
}

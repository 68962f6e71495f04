package router_test

import (
	"context"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

// strictOnlyService refuses the stats and listings that are not strict.
type strictOnlyService struct{ native.Service }

func (s strictOnlyService) Stat(ctx context.Context, request native.StatRequest) (object.Info, error) {
	if !request.Caller.IsStrict {
		return object.Info{}, object.ErrAccessDenied
	}
	return s.Service.Stat(ctx, request)
}

func (s strictOnlyService) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	if !request.Caller.IsStrict {
		return object.ListPage{}, object.ErrAccessDenied
	}
	return s.Service.List(ctx, request)
}

// A relay combines lookups, as it does those of a hot path.
func TestRelayedRequestsStayStrict(t *testing.T) {
	t.Parallel()
	var relays []*router.Router
	cluster := nativetest.Start(t, 3, func(worker *nativetest.Worker, config *native.ServerConfig) {
		relays = append(relays, newLocalRouter(t, worker))
		config.Service, config.Relay = strictOnlyService{config.Service}, relays[len(relays)-1]
	})
	for _, relay := range relays {
		relay.SetRing(cluster.Ring())
	}
	storeObject(t, cluster, 1, 100)
	routes, request := dialCluster(t, cluster, router.Config{}), object.ListRequest{Prefix: testPath, MaxKeys: 1}
	listHash, _ := request.Hash()
	for _, isStrict := range []bool{false, true} {
		request.Caller.IsStrict = isStrict
		getRelay := func(hash uint64) *native.Remote {
			return routes.GetRemote(cluster.Workers[cluster.Ring().RankMembers(hash)[1]].Member.Address).NewRelayed()
		}
		_, statErr := getRelay(testPath.Hash()).Stat(t.Context(), native.StatRequest{Path: testPath, Caller: request.Caller})
		_, listErr := getRelay(listHash).List(t.Context(), request)
		if (statErr == nil) != isStrict || (listErr == nil) != isStrict {
			t.Errorf("with IsStrict %t, the stat returned %v and the listing %v, expected success only if strict", isStrict, statErr, listErr)
		}
	}
}

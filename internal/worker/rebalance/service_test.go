package rebalance

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func startServices(t *testing.T, cluster *nativetest.Cluster) (services []*Service) {
	for _, worker := range cluster.Workers {
		cache, err := blockcache.Open(blockcache.Config{MemoryLimit: 32 << 20})
		nativetest.Check(t, err)
		workers := router.NewLocal(router.Config{Dial: nativetest.Peer}, router.Local{Address: worker.Member.Address, Service: worker, Cached: worker})
		workers.SetRing(cluster.Ring())
		service := Start(Config{Self: worker.Member, Cache: cache, Workers: workers, Logger: slog.New(slog.DiscardHandler)})
		service.Register(worker.Server)
		t.Cleanup(func() { service.Close(); workers.Close() })
		services = append(services, service)
	}
	return services
}

// A worker that has left the ring learns of no later join, and offers the joiner's blocks to the earlier members.
func TestBlocksOfADrainReachALaterJoiner(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	services := startServices(t, cluster)
	transferSource, member, joiner := services[0], services[1], services[2]
	transferSource.SetRing(newPlacement(excludeMembers(cluster.Ring().Members, joiner.Self.ID)))
	final := newPlacement(excludeMembers(cluster.Ring().Members, transferSource.Self.ID))
	member.SetRing(final)
	joiner.SetRing(final)
	var expected []blockcache.Key
	for number := range 100 {
		key := blockcache.Key{Path: object.Path(fmt.Sprint("test/", number))}
		hash := native.HashBlock(key.Path, 0)
		if transferSource.isBlockOwnerIn(newPlacement(transferSource.members), hash) && joiner.isBlockOwnerIn(final, hash) {
			version := object.Fingerprint{ETag: object.ParseETag("a"), Size: 1}
			transferSource.Cache.Put(&blockcache.Block{Key: key, Info: object.Info{Fingerprint: version}, Data: []byte("x")}, blockcache.AdmitAlways, nil)
			expected = append(expected, key)
		}
	}
	if len(expected) == 0 {
		t.Fatal("no block of the transfer source belongs to the joiner")
	}
	nativetest.Check(t, transferSource.Drain(t.Context(), func() error { return nil }))
	storetest.WaitUntil(t, "the joiner has its blocks", func() bool {
		return joiner.Cache.GetStats().Memory.BlockCount == int64(len(expected))
	})
}

func TestFailedJoinerLowersNoShareBeforeItsRemoval(t *testing.T) {
	cluster := nativetest.Start(t, 3)
	services := startServices(t, cluster)
	member, failed := services[0], services[2]
	var members []ring.Member
	for _, service := range services {
		members = append(members, service.Self)
		members[len(members)-1].Weight = 1
	}
	member.SetRing(newPlacement(members[:1]))
	for number := range 100 {
		block := blockcache.Block{Key: blockcache.Key{Path: object.Path(fmt.Sprint("test/", number))}, Data: []byte("x")}
		block.Info.Fingerprint = object.Fingerprint{ETag: object.ParseETag("a"), Size: 1}
		member.Cache.Put(&block, blockcache.AdmitAlways, nil)
	}
	services[1].SetRing(newPlacement(members))
	cluster.Workers[2].Server.Close()
	member.SetRing(newPlacement(members))
	storetest.WaitUntil(t, "the pass has ended", func() bool { share, _ := member.GetShare(); return share < 1 })
	if share, _ := member.GetShare(); share != 0.5 {
		t.Errorf("the share is %g, expected 0.5, without the joiner that has failed", share)
	}
	member.mutex.Lock()
	member.joinerFailedAt[failed.Self.ID] = time.Now().Add(-failedJoinerGracePeriod - time.Second)
	member.mutex.Unlock()
	if share, _ := member.GetShare(); share != 1.0/3 {
		t.Errorf("the share is %g, expected a third, with the joiner that has stayed in the ring", share)
	}
}

func TestZoneThatFillsFromTheStorePullsNoCopyFromAnotherZone(t *testing.T) {
	cluster := nativetest.Start(t, 2)
	joiner := startServices(t, cluster)[0]
	source := &excludeMembers(cluster.Ring().Members, joiner.Self.ID)[0]
	for _, test := range []struct {
		sourceZone                      string
		fillsZoneFromStore, pullsCopies bool
	}{{"other", false, true}, {joiner.Self.Zone, true, true}, {"other", true, false}} {
		source.Zone, joiner.FillsZoneFromStore = test.sourceZone, test.fillsZoneFromStore
		joiner.transferSources.Store(new(transferSourceSet))
		joiner.setTransferSourceLease(source, time.Hour)
		for number := range 100 {
			key := blockcache.Key{Path: object.Path(fmt.Sprint("test/", number))}
			isOwned := joiner.isBlockOwnerIn(cluster.Ring(), native.HashBlock(key.Path, 0))
			if actual := joiner.HasTransferSource(key); actual != (isOwned || test.pullsCopies) {
				t.Fatalf("%+v: HasTransferSource is %t for a block whose ownership is %t", test, actual, isOwned)
			}
		}
	}
}

package rebalance

import (
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestShareFallsOnlyAfterThePassForAJoiner(t *testing.T) {
	var members []ring.Member
	for index, zone := range []string{"a", "b", "a", "b"} {
		member := ring.Member{Zone: zone, Weight: 1}
		member.ID = fmt.Sprint("worker-", index)
		members = append(members, member)
	}
	// Nothing runs the passes of this service.
	s := &Service{
		Config:      Config{Self: members[0], Cache: must.Get(blockcache.Open(blockcache.Config{MemoryLimit: 32 << 20}))},
		restartPass: func() {}, shareChanged: make(chan struct{}, 1),
	}
	expectShare := func(description string, expected float64, zoneMembers ...ring.Member) {
		t.Helper()
		share, isOwned := s.GetShare()
		if share != expected {
			t.Fatalf("%s, the share is %g, expected %g", description, share, expected)
		}
		for number := 0; share > 0 && number < 100; number++ {
			key := blockcache.Key{Path: object.Path(fmt.Sprint("test/", number))}
			if isExpected := s.isBlockOwnerIn(newPlacement(zoneMembers), native.HashBlock(key.Path, 0)); isOwned(key) != isExpected {
				t.Fatalf("%s, isOwned(%q) is %t", description, key.Path, !isExpected)
			}
		}
	}
	s.SetRing(newPlacement(members[1:2]))
	expectShare("outside the ring", 0)
	s.SetRing(newPlacement(members[:2]))
	s.SetRing(newPlacement(members))
	expectShare("before the pass", 0.5, members[0])
	s.joinerIDs = nil
	expectShare("after the pass", 0.25, members[0], members[2])
	<-s.GetShareChanges()
	s.SetRing(newPlacement(members[:2]))
	if expectShare("after two drains", 0.5, members[0]); len(s.GetShareChanges()) == 0 {
		t.Error("the larger share was not announced")
	}
}

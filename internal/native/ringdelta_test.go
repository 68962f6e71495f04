package native_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func TestRingUpdateHasOnlyTheDifferenceFromAServedRing(t *testing.T) {
	const memberCount, maxDeltaSize, lagCount = 300, 2000, 40
	cluster, random := nativetest.Start(t, 1), rand.New(rand.NewPCG(1, 2))
	remote := native.NewRemote(cluster.Workers[0].Member.Address, nativetest.Unrestricted)
	defer remote.Close()
	newMember := func() ring.Member {
		id := fmt.Sprint("worker-", random.Uint32())
		return ring.Member{ID: id, Incarnation: ring.Incarnation(random.Uint64()), Address: id + ":7000", DirectoryID: random.Uint64()}
	}
	// fetchUpdate publishes the next epoch, and returns the size of its update from known.
	fetchUpdate := func(known *ring.Document, edit func([]ring.Member) []ring.Member) (ring.Document, int64) {
		next := cluster.Ring().Document
		next.Epoch, next.Members = next.Epoch+1, append(slices.Clone(next.Members[:1]), edit(slices.Clone(next.Members[1:]))...)
		cluster.SetRing(next)
		update, err := remote.GetRingUpdate(t.Context(), known)
		if err != nil || update.Epoch != next.Epoch || !slices.Equal(update.Members, next.Members) {
			t.Fatalf("the update has epoch %d, %d members and error %v, expected the %d of epoch %d", update.Epoch, len(update.Members), err, len(next.Members), next.Epoch)
		}
		size, err := remote.MeasureRingUpdate(t.Context(), known)
		nativetest.Check(t, err)
		return update.Document, size
	}
	first, fullSize := fetchUpdate(&ring.Document{}, func(members []ring.Member) []ring.Member {
		for range memberCount {
			members = append(members, newMember())
		}
		return members
	})
	known := first
	for range lagCount {
		var size int64
		known, size = fetchUpdate(&known, func(members []ring.Member) []ring.Member {
			members = slices.DeleteFunc(members, func(ring.Member) bool { return random.IntN(100) == 0 })
			for range random.IntN(4) {
				members = append(members, newMember())
			}
			return members
		})
		if size > maxDeltaSize {
			t.Fatalf("an update has %d bytes and the whole ring %d, expected at most %d", size, fullSize, maxDeltaSize)
		}
	}
	// These have no short form: a forgotten ring, other members under a served epoch, and another order.
	fetchUpdate(&first, slices.Clone)
	other := known
	other.Members = other.Members[1:]
	fetchUpdate(&other, slices.Clone)
	fetchUpdate(&known, func(members []ring.Member) []ring.Member { slices.Reverse(members); return members })
}

package ring

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestZoneOwnerIsFirstOfItsZoneInRank(t *testing.T) {
	document := makeRing(1, 2, 1, 1, 3, 1, 1, 1).Document
	for index := range document.Members {
		document.Members[index].Zone = fmt.Sprint("zone-", index%3)
	}
	r, random := New(document), rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		hash := random.Uint64()
		ranks := r.RankMembers(hash)
		for _, name := range r.ListZoneNames() {
			expected := ranks[slices.IndexFunc(ranks, func(index int) bool { return r.Members[index].Zone == name })]
			if actual, first := r.GetZoneOwnerIndex(name, hash), r.RankMembersFrom(name, hash)[0]; actual != expected || first != expected {
				t.Fatalf("hash %x has owner %d and first choice %d in %s, expected %d", hash, actual, first, name, expected)
			}
			if others := r.ListOtherZoneOwners(name, hash); len(others) != 2 || slices.Contains(others, expected) {
				t.Fatalf("hash %x has the owners %v outside %s, expected two other than %d", hash, others, name, expected)
			}
		}
		if actual := r.GetZoneOwnerIndex("unknown", hash); actual != ranks[0] {
			t.Fatalf("hash %x has owner %d in an unknown zone, expected %d", hash, actual, ranks[0])
		}
	}
}

func TestZoneWithFewMembersHasNoReaders(t *testing.T) {
	for largeCount, isExpected := range map[int]bool{0: false, 1: true, maxZoneRatio: true, maxZoneRatio + 1: false} {
		document := makeRing(slices.Repeat([]int{1}, 1+largeCount)...).Document
		document.Members[0].Zone = "small"
		if isFound := New(document).FindZone("small") != nil; isFound != isExpected {
			t.Errorf("a zone of 1 member beside %d others is used: %t, expected %t", largeCount, isFound, isExpected)
		}
	}
}

package ring

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func makeRing(weights ...int) *Ring {
	var document Document
	for i, weight := range weights {
		document.Members = append(document.Members, Member{ID: fmt.Sprint("worker-", i), Incarnation: Incarnation(i + 1), Weight: weight})
	}
	return New(document)
}

func TestBalanceAndMovement(t *testing.T) {
	const memberCount, hashCount = 300, 600_000
	weights, totalWeight := make([]int, memberCount), 0
	for i := range weights {
		weights[i] = 1 + i%10/9
		totalWeight += weights[i]
	}
	before, after := makeRing(weights...), makeRing(append(weights, 1)...)
	random, counts, movedCount := rand.New(rand.NewPCG(1, 2)), make([]int, memberCount), 0
	for range hashCount {
		hash := random.Uint64()
		owner := before.GetOwnerIndex(hash)
		counts[owner]++
		if next := after.GetOwnerIndex(hash); next == memberCount {
			movedCount++
		} else if next != owner {
			t.Fatalf("hash %x moved from member %d to member %d, expected only moves to the joining member", hash, owner, next)
		}
	}
	for i, count := range counts {
		if share := float64(count*totalWeight) / float64(hashCount*weights[i]); share > 1.15 {
			t.Errorf("member %d owns %.3f times its weighted share, expected at most 1.15", i, share)
		}
	}
	if share := float64(movedCount) / hashCount * memberCount; share > 1.2 {
		t.Errorf("one join moved %.2f/N of the hashes, expected at most 1.2/N", share)
	}
}

func TestSecondChoiceInherits(t *testing.T) {
	full, reduced := makeRing(1, 2, 1, 3), makeRing(1, 2, 1)
	random := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		hash := random.Uint64()
		ranks := full.RankMembers(hash)
		if ranks[0] != full.GetOwnerIndex(hash) || ranks[0] == 3 && ranks[1] != reduced.GetOwnerIndex(hash) {
			t.Fatalf("hash %x has ranks %v, expected owner %d and then successor %d", hash, ranks, full.GetOwnerIndex(hash), reduced.GetOwnerIndex(hash))
		}
	}
}

package ring

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
		if ranks[0] != full.GetOwnerIndex(hash) || (ranks[0] == 3 && ranks[1] != reduced.GetOwnerIndex(hash)) {
			t.Fatalf("hash %x has ranks %v, expected owner %d and then successor %d", hash, ranks, full.GetOwnerIndex(hash), reduced.GetOwnerIndex(hash))
		}
	}
}

func TestOwnerIsTheFirstRankAtEverySize(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for weights := []int{1, 1}; len(weights) < 40; weights = append(weights, max(1, random.IntN(8)-4)) {
		r := makeRing(weights...)
		for range 500 {
			hash := random.Uint64()
			if owner, expected := r.GetOwnerIndex(hash), r.RankMembers(hash)[0]; owner != expected {
				t.Fatalf("hash %x has owner %d with weights %v, expected %d", hash, owner, weights, expected)
			}
		}
	}
}

func BenchmarkPlacement(b *testing.B) {
	for _, memberCount := range []int{3, 8, 30, 100, 300, 1000} {
		r, hash := makeRing(slices.Repeat([]int{1}, memberCount)...), uint64(0)
		b.Run(fmt.Sprint("owner/", memberCount), func(b *testing.B) {
			for b.Loop() {
				hash += 0x9e3779b97f4a7c15
				r.GetOwnerIndex(hash)
			}
		})
	}
}

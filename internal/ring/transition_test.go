package ring

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestTransitionEqualsNewPlacement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawRing := func() *Ring {
		var document Document
		for _, id := range random.Perm(6)[:1+random.IntN(6)] {
			weight := []int{1, 1, 1, 1, 1, 1, 5, MaxWeight}[random.IntN(8)]
			document.Members = append(document.Members, Member{ID: strconv.Itoa(id), Weight: weight})
		}
		return New(document)
	}
	for range 2000 {
		from, to := drawRing(), drawRing()
		transition := NewTransition(from, to)
		hasRemoval := slices.ContainsFunc(from.Members, func(member Member) bool { return !slices.Contains(to.Members, member) })
		if transition.HasRemoval() != hasRemoval {
			t.Fatalf("from %v to %v, HasRemoval is %t", from.Members, to.Members, !hasRemoval)
		}
		for index, member := range to.Members {
			if slices.Contains(transition.Added, index) == slices.Contains(from.Members, member) {
				t.Fatalf("from %v to %v, Added is %v", from.Members, to.Members, transition.Added)
			}
		}
		for range 20 {
			hash := random.Uint64()
			owner := transition.GetOwnerIndex(from.GetOwnerIndex(hash), hash)
			if expected := to.GetOwnerIndex(hash); owner != expected {
				t.Fatalf("from %v to %v, hash %#x moves to %d, expected %d", from.Members, to.Members, hash, owner, expected)
			}
		}
	}
}

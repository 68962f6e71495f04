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
		hashes := make([]uint64, random.IntN(600))
		for index := range hashes {
			hashes[index] = random.Uint64()
		}
		owners := make([]uint32, len(hashes))
		from.FindOwnerIndexes(hashes, owners)
		for index, hash := range hashes {
			if expected := from.GetOwnerIndex(hash); int(owners[index]) != expected {
				t.Fatalf("in %v, a batch places hash %#x on %d, expected %d", from.Members, hash, owners[index], expected)
			}
		}
		transition.MoveOwnerIndexes(hashes, owners)
		for index, hash := range hashes {
			if owner, expected := int(owners[index]), to.GetOwnerIndex(hash); owner != expected {
				t.Fatalf("from %v to %v, hash %#x moves to %d, expected %d", from.Members, to.Members, hash, owner, expected)
			}
		}
	}
}

package ring

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

// Owners place single paths and view servers place batches, possibly on different processors. A path on which they
// disagreed would be absent from its owner's replica.
func TestBatchPlacementEqualsSinglePlacement(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var document Document
	for len(document.Members) < 330 {
		weight := []int{0, 1, 1, 1, 1, 1, 3, 1 + random.IntN(MaxWeight)}[random.IntN(8)]
		// Equal IDs have equal seeds, of which the first must win.
		document.Members = append(document.Members, Member{ID: strconv.Itoa(random.IntN(1000)), Weight: weight})
		r := New(document)
		hashes := make([]uint64, random.IntN(5*laneCount))
		for index := range hashes {
			// These factors give a score of 0, and carries between the halves of the product.
			factors := []uint64{0, 1, math.MaxUint32, math.MaxUint32 + 1, math.MaxUint64, random.Uint64(), random.Uint64()}
			hashes[index] = r.seeds[random.IntN(len(r.seeds))] ^ factors[random.IntN(len(factors))]
		}
		indexes := make([]uint32, len(hashes))
		r.FindOwnerIndexes(hashes, indexes)
		for position, hash := range hashes {
			if expected := r.GetOwnerIndex(hash); int(indexes[position]) != expected {
				t.Fatalf("with %d members, hash %#x is placed on %d, expected %d", len(r.Members), hash, indexes[position], expected)
			}
		}
	}
}

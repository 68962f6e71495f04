package transfer

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// OrderWrites returns the indexes of destinations in an order in which a caller can write them one at a time: commit
// markers last. If isListed, the markers of one directory and stage are sorted as versions, so that v2 precedes v10.
// Otherwise they keep the caller's order.
func (o MarkerOrder) OrderWrites(destinations []object.Path, isListed bool) []int {
	indexes := make([]int, len(destinations))
	for index := range indexes {
		indexes[index] = index
	}
	getPath := func(index int) object.Path { return destinations[index] }
	if isListed {
		return slices.Concat(groupForWriting(o, indexes, getPath)...)
	}
	return slices.Concat(groupByStage(o, indexes, getPath)...)
}

package hashtable

import (
	"math/rand/v2"
	"testing"
)

func hasValue(table *Table[int], hash uint64, expected int) bool {
	for value := range table.GetCandidates(hash) {
		if *value == expected {
			return true
		}
	}
	return false
}

func TestTableMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table[int]
	model := map[int]uint64{}
	for step := range 200_000 {
		// Few distinct hashes force equal tags, and the phases make the table grow and shrink.
		value, isGrowing := random.IntN(2000), step/20_000%2 == 0
		hash := uint64(value%700) * 0x9e3779b97f4a7c15
		_, isPresent := model[value]
		table.Prefetch(hash)
		if hasValue(&table, hash, value) != isPresent {
			t.Fatalf("step %d: value %d has presence %t, expected %t", step, value, !isPresent, isPresent)
		}
		if isPresent && (!isGrowing || random.IntN(4) == 0) {
			table.Remove(hash, value)
			delete(model, value)
		} else if !isPresent && isGrowing {
			table.Insert(hash, value)
			model[value] = hash
		}
		if len(table.slots) > len(model)*5/2+8 {
			t.Fatalf("step %d: %d slots hold %d values, expected a load of at least 40%%", step, len(table.slots), len(model))
		}
	}
}

func TestTableGrowsTowardTheExpectedCount(t *testing.T) {
	const count = 5000
	table, resizeCount := Table[int]{ExpectedCount: count}, 0
	for value := range count {
		size, hash := len(table.slots), uint64(value)*0x9e3779b97f4a7c15
		table.Insert(hash, value)
		table.Remove(hash, value)
		table.Insert(hash, value)
		if len(table.slots) != size {
			resizeCount++
		}
	}
	if resizeCount > 7 || len(table.slots) > count*7/4 {
		t.Errorf("%d values took %d resizes and %d slots, expected at most 7 and %d", count, resizeCount, len(table.slots), count*7/4)
	}
}

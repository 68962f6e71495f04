package verify

import (
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
)

func TestSmallKeysHaveZoneCopiesOnlyForAZone(t *testing.T) {
	for _, table := range []*contentTable{{}, {hasZoneCopies: true}, {hasZoneCopies: true, hasOpaqueETags: true}} {
		const count = 100
		copiedCount := 0
		for range count {
			if table.create(ClassHot).size > native.MaxUncopiedSize {
				copiedCount++
			}
		}
		if (copiedCount > 0) != table.hasZoneCopies || copiedCount == count {
			t.Errorf("%d of %d objects have zone copies with hasZoneCopies = %t", copiedCount, count, table.hasZoneCopies)
		}
	}
}

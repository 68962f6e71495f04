package transfer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestChecksCoverEveryMarker(t *testing.T) {
	for markerCount, checkCount := range map[int]int{32: 1, 60: 2, 100: 4} {
		t.Run(fmt.Sprint(markerCount), func(t *testing.T) {
			watch, markers := newMarkerWatch(nil, MarkerOrder{}, nil), make([]object.Path, markerCount)
			for index := range markers {
				markers[index] = object.Path(fmt.Sprintf("bucket/a/%d.done", index))
			}
			for range markerCount { // Each round starts at another position of the rotation.
				checked := map[object.Path]bool{}
				for range checkCount {
					selected := watch.selectMarkers("bucket/a/", markers)
					if !slices.Equal(selected[:4], markers[:4]) {
						t.Fatalf("a check has %v, expected the first 4 markers in each", selected)
					}
					for _, marker := range selected {
						checked[marker] = true
					}
				}
				if len(checked) != markerCount {
					t.Fatalf("%d checks cover %d markers, expected %d", checkCount, len(checked), markerCount)
				}
			}
			if markerCount == 100 {
				knownissue.Check(t, len(watch.selectMarkers("bucket/a/", markers)) == markerCount, "each check covers every marker")
			}
		})
	}
}

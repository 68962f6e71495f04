package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestHintCoversOnlyPrefixesWithinItsRange(t *testing.T) {
	var table hintTable
	table.add(&object.Redirect{Server: 9, Start: "b/t/3/", End: "b/t/4/"}, 0)
	table.add(&object.Redirect{Server: 1, Start: "b/t/", End: "b/t/5/k"}, 0)
	table.add(&object.Redirect{Server: 2, Start: "b/t/5/k", End: "b/t0"}, 0)
	table.add(&object.Redirect{Server: 3}, 0)
	for prefix, expected := range map[object.Path]uint64{"b/s/": 0, "b/t/": 0, "b/t/1/": 1, "b/t/3/": 1, "b/t/5/": 0, "b/t/6/": 2, "b/u/": 0} {
		if server := table.findServer(prefix, time.Second); server != expected {
			t.Errorf("the hint for %q is %d, expected %d", prefix, server, expected)
		}
	}
	if server := table.findServer("b/t/1/", hintLifetime); server != 0 {
		t.Errorf("an expired hint is %d, expected 0", server)
	}
	for index := range 2 * maxHintCount {
		start := object.Path(fmt.Sprintf("c/%05d/", index))
		table.add(&object.Redirect{Server: 4, Start: start, End: start + "z"}, 0)
	}
	if len(table.hints) != maxHintCount {
		t.Errorf("the table has %d hints, expected %d", len(table.hints), maxHintCount)
	}
}

package coherence

import (
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

func TestFloorsAreTrimmedInBatchesAndNeverLowered(t *testing.T) {
	const batchCount, remainder = 2, 10
	e, host := newIsolatedEngine()
	var added []*floor
	addFloor := func() {
		f := &floor{names: span.Set{span.OfPath(object.Path(fmt.Sprint("bucket/", len(added))))}, sender: 2}
		e.setFloor(f)
		added = append(added, f)
	}
	runTrim := func(expectedCount int, isImmediate bool) {
		t.Helper()
		if len(host.timers) != 1 {
			t.Fatalf("%d timers are set, expected 1", len(host.timers))
		}
		if delay := host.runNextTimer(); (delay == 0) != isImmediate {
			t.Fatalf("the trim ran after %v, expected isImmediate to be %v", delay, isImmediate)
		}
		if l := &e.floors; len(l.floors) != expectedCount || len(l.byKey) != expectedCount {
			t.Fatalf("the log has %d floors and %d keys, expected %d", len(l.floors), len(l.byKey), expectedCount)
		}
		for _, f := range added {
			if len(e.floors.findSince(f.time, f.names, f.names, 0)) == 0 {
				t.Fatalf("%v has no floor since its revocation at %v", f.names, f.time)
			}
		}
	}
	for range batchCount*policy.BatchSize + remainder {
		addFloor()
	}
	host.now = host.now.Add(e.timing.Staleness) // The timer is late, so every floor is due.
	runTrim(policy.BatchSize+remainder, true)
	addFloor() // between two batches
	runTrim(remainder+1, true)
	runTrim(1, true)
	if expected := added[len(added)-2].time; e.floors.mergedAt != expected {
		t.Errorf("mergedAt is %v, expected %v, the time of the last trimmed floor", e.floors.mergedAt, expected)
	}
	runTrim(0, false)
	if len(host.timers) > 0 {
		t.Fatalf("an empty log has %d timers, expected 0", len(host.timers))
	}
	addFloor()
	host.now = host.now.Add(e.timing.Staleness)
	runTrim(0, true)
}

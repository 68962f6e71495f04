package coherence

import (
	"fmt"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

func TestWatermarksAreTrimmedInBatchesAndNeverLowered(t *testing.T) {
	const batchCount, remainder = 2, 10
	e, host := newIsolatedEngine()
	var added []*revocationWatermark
	addWatermark := func() {
		f := &revocationWatermark{names: span.Set{span.OfPath(object.Path(fmt.Sprint("bucket/", len(added))))}, sender: 2}
		e.rounds.setWatermark(f)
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
		if l := &e.rounds.watermarks; len(l.watermarks) != expectedCount || len(l.byKey) != expectedCount {
			t.Fatalf("the log has %d watermarks and %d keys, expected %d", len(l.watermarks), len(l.byKey), expectedCount)
		}
		for _, f := range added {
			if len(e.rounds.watermarks.findSince(f.time, f.names, f.names, 0)) == 0 {
				t.Fatalf("%v has no watermark since its revocation at %v", f.names, f.time)
			}
		}
	}
	for range batchCount*policy.BatchSize + remainder {
		addWatermark()
	}
	host.now = host.now.Add(e.timing.Staleness) // The timer is late, so every watermark is due.
	runTrim(policy.BatchSize+remainder, true)
	addWatermark() // between two batches
	runTrim(remainder+1, true)
	runTrim(1, true)
	if expected := added[len(added)-2].time; e.rounds.watermarks.mergedAt != expected {
		t.Errorf("mergedAt is %v, expected %v, the time of the last trimmed watermark", e.rounds.watermarks.mergedAt, expected)
	}
	runTrim(0, false)
	if len(host.timers) > 0 {
		t.Fatalf("an empty log has %d timers, expected 0", len(host.timers))
	}
	addWatermark()
	host.now = host.now.Add(e.timing.Staleness)
	runTrim(0, true)
}

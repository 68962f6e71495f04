package coherence

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

func TestSyncLogIsExactUntilItIsFullAndThenAnUpperBound(t *testing.T) {
	random, log, syncTimes := rand.New(rand.NewPCG(1, 1)), syncLog(nil), map[object.Path]clock.Time{}
	pickPath := func() object.Path { return object.Path(fmt.Sprintf("b/%05d", random.IntN(100_000))) }
	for now := clock.Time(1); now < 3*maxSyncRangeCount; now++ {
		prefix := pickPath()[:5+random.IntN(3)]
		log.recordSync(span.OfPrefix(prefix), now)
		syncTimes[prefix] = now
		for range 20 {
			path, expected := pickPath(), clock.Time(0)
			for length := range len(path) + 1 {
				expected = max(expected, syncTimes[path[:length]])
			}
			if actual := log.getSyncTime(path); actual < expected || (actual > expected && now <= maxSyncRangeCount/2) {
				t.Fatalf("after %d syncs, %s was synced at %d, expected %d", now, path, actual, expected)
			}
		}
	}
	if len(log) != maxSyncRangeCount || log.getSyncTime("a/0") != 0 || log.getSyncTime("c/0") != 0 {
		t.Errorf("the log has %d ranges, expected %d, and none that reaches another bucket", len(log), maxSyncRangeCount)
	}
}

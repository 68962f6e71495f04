package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// A zone with the coordinator loses power over 5 s. Each successor must notice its predecessor's failure and probe again.
func TestKnownIssueSpreadFailuresExceedTheTakeoverTime(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c, longest := newProductionConfig(30), time.Duration(0)
	c.zoneCount = testZoneCount
	for seed := range uint64(4) {
		s := startScript(t, seed, c)
		longest = max(longest, s.failInTurn(s.getFirstZone(), time.Minute))
	}
	t.Logf("the longest takeover took %v", longest)
	knownissue.Check(t, longest < 2500*time.Millisecond, "each silent worker is taken over in about 2 s")
}

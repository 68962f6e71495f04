package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// With up to four witnesses, the upper quartile is the maximum, so each stalled worker compares itself with the other.
func TestKnownIssueTwoStalledWorkersStayInASmallRing(t *testing.T) {
	t.Parallel()
	s := newScript(t, 5)
	s.waitWithoutEpoch(3 * time.Second)
	s.applyCPUQuota(s.workers[1])
	s.applyCPUQuota(s.workers[2])
	s.wait(time.Minute)
	knownissue.Check(t, !s.isMember(s.workers[1]) || !s.isMember(s.workers[2]), "one of two stalled workers leaves a ring of five within a minute")
}

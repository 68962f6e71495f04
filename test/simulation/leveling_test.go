package simulation

import (
	"slices"
	"testing"
	"time"
)

// expectLevelLists fails if any three seconds of duration have over maxRatio times the LISTs that keep every page fresh.
func (s *peakScript) expectLevelLists(name string, duration time.Duration, maxRatio float64) {
	s.t.Helper()
	const window, period = 3 * time.Second, 24600 * time.Millisecond
	steadyCount := float64(len(s.files)/peakPageSize) * window.Seconds() / period.Seconds()
	var percents []int
	for elapsed := time.Duration(0); elapsed < duration; elapsed += window {
		before := s.traffic.storeRequests[storeList]
		s.wait(window)
		percents = append(percents, int(100*float64(s.traffic.storeRequests[storeList]-before)/steadyCount))
	}
	s.t.Logf("%s: LISTs per %v, in percent of the steady rate: %v", name, window, percents)
	if float64(slices.Max(percents)) > 100*maxRatio {
		s.t.Errorf("%s: expected at most %v times the steady rate", name, maxRatio)
	}
}

func startLevelingScript(t *testing.T) *peakScript {
	t.Helper()
	s := startSizedPeakScript(t, 6, 2000)
	s.config.listLatency = 400 * time.Millisecond // The load takes ten seconds, as it does at full size.
	s.measureRequests("cold start", 12*time.Second)
	s.config.listLatency = s.config.storeLatency // as in TestPeakRefreshesAreEvenAfterTheFirstPeriod
	return s
}

func TestPeakRefreshesAreLevelAfterAColdStartAndAZoneLoss(t *testing.T) {
	s := startLevelingScript(t)
	s.expectLevelLists("after the cold start", 48*time.Second, 1.25)
	s.crash(false, s.getZone(1)...)
	s.wait(12 * time.Second) // The lost views are reopened.
	s.expectLevelLists("after the zone's loss", 36*time.Second, 1.2)
	s.expectHits("afterwards")
}

// The views are not worth a refresh until the callers resume, which leaves less than a period for all of them.
func TestPeakFirstRefreshesAreLevelAfterCallersWereStalled(t *testing.T) {
	s := startLevelingScript(t)
	s.sentPercent = 0
	s.wait(8 * time.Second)
	s.sentPercent = 100
	s.expectLevelLists("after the callers have resumed", 18*time.Second, 1.4)
	s.expectHits("afterwards")
}

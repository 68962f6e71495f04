package simulation

import (
	"testing"
	"time"
)

// limitListRate makes each worker receive one page in getPageTime.
func (s *peakScript) limitListRate(getPageTime func(*worker) time.Duration) {
	busyUntil, fault := map[*worker]time.Duration{}, &linkFault{effect: effectDelay}
	fault.matches = func(response *transit) bool {
		if response.storeOperation != storeList || response.to == nil {
			return false
		}
		busyUntil[response.to] = max(busyUntil[response.to], s.now) + getPageTime(response.to)
		fault.minDelay = busyUntil[response.to] - s.now
		return true
	}
	s.addLinkFault(fault)
}

// One of eight workers lists at a third of the others' rate. With an equal share it would take 20 s, and they under 7 s.
func TestPeakColdStartGivesASlowWorkerFewerViews(t *testing.T) {
	s := startSizedPeakScript(t, 8, 2000)
	s.config.listLatency = s.config.storeLatency
	slow := s.workers[1]
	s.limitListRate(func(w *worker) time.Duration {
		if w == slow {
			return time.Second / 100
		}
		return time.Second / 300
	})
	seconds := 1
	for s.measureRequests("cold start", time.Second).headCount > 0.01 && seconds < 40 {
		seconds++
	}
	var totalBytes int64
	for _, w := range s.workers {
		totalBytes += w.process.node.Coherence.GetStats().ViewBytes
	}
	percent := 100 * slow.process.node.Coherence.GetStats().ViewBytes * int64(len(s.workers)) / totalBytes
	if t.Logf("loaded after %d s, with %d%% of an equal share at the slow worker", seconds, percent); seconds > 16 || percent > 65 {
		t.Error("expected at most 16 s and 65%")
	}
	s.measureRequests("the first refreshes", 30*time.Second)
	s.expectBranchCount("view_moved", 0)
	s.expectHits("afterwards")
}

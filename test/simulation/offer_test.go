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

// waitForLoad returns the seconds until under 1% of the requests read the store, or 40.
func (s *peakScript) waitForLoad() (seconds int) {
	for seconds = 1; s.measureRequests("cold start", time.Second).headCount > 0.01 && seconds < 40; seconds++ {
	}
	return seconds
}

// Each worker has about as long a load as at full size, so its first views are old enough for a refresh before its last are listed.
func TestPeakColdStartSpendsItsListsOnNewPages(t *testing.T) {
	s := startSizedPeakScript(t, 3, 5000)
	s.config.listLatency = s.config.storeLatency
	s.limitListRate(func(*worker) time.Duration { return time.Second / 450 })
	for _, w := range s.workers {
		w.busyCPUShare = 0.7 // as on the machines of that run
	}
	seconds := s.waitForLoad()
	listsPerPage := float64(s.traffic.storeRequests[storeList]) / float64(len(s.files)/peakPageSize)
	if t.Logf("loaded after %d s, with %.2f LISTs per page", seconds, listsPerPage); listsPerPage > 1.3 {
		t.Error("expected at most 1.3")
	}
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
	seconds := s.waitForLoad()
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

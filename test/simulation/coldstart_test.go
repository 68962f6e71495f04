package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestPeakMissesOfBusyWorkersWaitForTheirViews(t *testing.T) {
	for name, busyCPUShare := range map[string]float64{"idle": 0, "busy": 1} {
		t.Run(name, func(t *testing.T) {
			s := startColdPeakScript(t)
			for _, w := range s.workers {
				w.busyCPUShare = busyCPUShare
			}
			s.measureRequests("cold start", 10*time.Second)
			postponedCount := s.branchCounts["miss_postponed"]
			t.Logf("%d misses were postponed, and %d read the store", postponedCount, s.traffic.storeRequests[storeHead])
			if (postponedCount > 0) != (busyCPUShare > 0) {
				t.Errorf("%d misses were postponed, expected some only without idle processors", postponedCount)
			}
			s.expectHits("afterwards")
			if count := s.measureRequests("before the first refresh", time.Second).messageCounts["poll"]; count > 0.1 {
				t.Errorf("a request takes %.3f poll messages, expected at most 0.1, since no read-ahead waits for the proof of these views", count)
			}
		})
	}
}

// Until its partitions have arrived, the stats of a view are redirected to its server, and no owner reports them.
func TestPeakRedirectedStatsKeepTheirViewsRefreshed(t *testing.T) {
	s := startPeakScript(t)
	s.sentPercent = 0
	answeredCount, keys := 0, s.files[:20*peakPageSize]
	for range 8 {
		s.wait(10 * time.Second)
		answeredCount = 0
		for _, k := range keys {
			if slices.ContainsFunc(s.workers, func(w *worker) bool {
				_, redirect := w.process.node.Coherence.LookUpInViews(k.path, object.Caller{}, w.clock.read(s.now))
				return redirect == nil
			}) {
				answeredCount++
			}
		}
	}
	if answeredCount < len(keys)*9/10 {
		t.Errorf("after 80 s, views answer %d of %d stats, expected nine tenths", answeredCount, len(keys))
	}
}

func TestPeakReplicasAreExtendedOnceATenthHasNotReturned(t *testing.T) {
	s := startPeakScript(t)
	s.crash(false, s.workers[:len(s.workers)/10]...)
	s.measureRequests("a restart is likely", 25*time.Second)
	s.sentPercent = 0
	s.wait(10 * time.Second)
	s.sentPercent = 100
	if count := s.measureRequests("afterwards", time.Second).messageCounts["fetch"]; count > 0.005 {
		t.Errorf("a request takes %.3f fetch messages, expected at most 0.005", count)
	}
}

func TestPeakRefreshesAreEvenAfterTheFirstPeriod(t *testing.T) {
	const workerCount, pagesPerWorker, window, windowCount = 4, 2000, 3 * time.Second, 17
	s := startSizedPeakScript(t, workerCount, pagesPerWorker)
	// The simulated latency varies by as much as its mean. At the default, queues in the workers would move refreshes too.
	s.config.listLatency = s.config.storeLatency
	s.wait(36 * time.Second)
	var listCounts []float64
	first := s.traffic.storeRequests[storeList]
	for range windowCount {
		before := s.traffic.storeRequests[storeList]
		s.wait(window)
		listCounts = append(listCounts, float64(s.traffic.storeRequests[storeList]-before))
	}
	mean := float64(s.traffic.storeRequests[storeList]-first) / windowCount
	peakRatio, listsPerPage := slices.Max(listCounts)/mean, mean*windowCount/(workerCount*pagesPerWorker)
	t.Logf("LISTs per %v: %v; the peak is %.2f times the mean; %.3f LISTs per page", window, listCounts, peakRatio, listsPerPage)
	// The views that are not prefetched, about 3% of the pages, stay together and add a quarter of the mean to one window.
	if peakRatio > 1.5 || slices.Min(listCounts) < 0.75*mean || listsPerPage > 2.25 {
		t.Error("expected 0.75 to 1.5 times the mean in each window, and at most 2.25 LISTs per page in two periods")
	}
	s.expectHits("afterwards")
}

// These tests each run on one goroutine, and the race detector would only make them eight times as slow.
//go:build !race

package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func TestPrefixesLearnTheirSharedLimit(t *testing.T) {
	const limit = 1000
	for _, test := range []struct{ memberCount, prefixCount int }{{3, 2}, {3, 5}, {3, 20}, {3, 200}, {3, 100_000}, {30, 200}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			m := newModel(test.memberCount)
			m.limitRate(limit, 1, getSharedName)
			load := m.newLoad("").spreadOver("b/%d/key", test.prefixCount)
			load.startClosedLoop(2048)
			served := load.measureRate(20 * time.Second)
			t.Logf("%.0f requests/s, %d of %d throttled", served, m.throttledCount, m.sentCount)
			if served < 0.85*limit || load.failedCount > 0 || m.throttledCount > m.sentCount/4 {
				t.Errorf("%d requests failed, expected none, 85%% of the limit and under a quarter throttled", load.failedCount)
			}
		})
	}
}

// Each worker sends only 13 requests a second here, so it must judge by few.
func TestLargeRingLearnsASharedLimitFromFewRequests(t *testing.T) {
	t.Parallel()
	const limit, duration = 3500, 30 * time.Second
	m := newModel(300)
	m.limitRate(limit, 1, getSharedName)
	load := m.newLoad("").spreadOver("b/%d/key", 400)
	load.startOpenLoop(1.1*limit, duration)
	if served := load.measureRate(duration); served < 0.85*limit || load.failedCount > 0 || m.throttledCount > m.sentCount/5 {
		t.Errorf("%.0f requests/s, %d failed, and %d of %d were throttled; expected 85%% of %d, none and under a fifth",
			served, load.failedCount, m.throttledCount, m.sentCount, limit)
	}
}

func TestSeparateLimitsAreAllUsed(t *testing.T) {
	const limit, prefixCount = 500, 10
	m := newModel(3)
	m.limitRate(limit, 1, object.Path.TopPrefix)
	load := m.newLoad("").spreadOver("b/%d/key", prefixCount)
	load.startClosedLoop(3000)
	if served := load.measureRate(15 * time.Second); served < 0.85*limit*prefixCount {
		t.Errorf("served %.0f requests/s, expected 85%% of %d", served, limit*prefixCount)
	}
}

func TestUnthrottledPrefixLeavesTheSharedLimit(t *testing.T) {
	const limit = 2000
	m := newModel(3)
	m.limitRate(limit, 1, func(path object.Path) object.Path { return path[:len("b/t")] })
	m.newLoad("").spreadOver("b/team-%d/key", 50).startClosedLoop(1024)
	m.runFor(3 * time.Second)
	separate := m.newLoad("b/separate/key")
	separate.startClosedLoop(256)
	m.runFor(15 * time.Second)
	if served := separate.measureRate(3 * time.Second); served < 0.8*limit {
		t.Errorf("the separate prefix got %.0f requests/s, expected 80%% of %d", served, limit)
	}
}

func TestConcurrencyFollowsTheStore(t *testing.T) {
	for _, test := range []struct {
		memberCount, maxConcurrency, maxConnections int
		latency                                     time.Duration
	}{
		{3, 40, 0, 20 * time.Millisecond}, {24, 80, 3000, 20 * time.Millisecond}, {100, 100, 20_000, 20 * time.Millisecond},
		{3, 0, 60, 20 * time.Millisecond}, {24, 0, 300, 100 * time.Millisecond}, {3, 1500, 0, 500 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			m := newModel(test.memberCount)
			m.maxConcurrency, m.maxConnections, m.latency = test.maxConcurrency, test.maxConnections, test.latency
			slotCount := test.maxConcurrency
			if slotCount == 0 {
				slotCount = test.maxConnections
			}
			const meanLatencyFactor = 1.083
			capacity := float64(slotCount) / test.latency.Seconds() / meanLatencyFactor
			load := m.newLoad("").spreadOver("b/%d/key", 20)
			load.startClosedLoop(int(3 * capacity))
			m.runFor(15 * time.Second)
			m.timeoutCount, m.sentCount = 0, 0
			served := load.measureRate(12 * time.Second)
			storeDelay := time.Duration(float64(len(m.backlog)) / capacity * float64(time.Second))
			t.Logf("%.0f%% of capacity, %d of %d timed out, the store's queue takes %v, peak of %d connections",
				100*served/capacity, m.timeoutCount, m.sentCount, storeDelay, m.peakConnectionCount)
			if served < 0.85*capacity || load.failedCount > 0 || m.timeoutCount > m.sentCount/100 || storeDelay > 200*time.Millisecond+test.latency {
				t.Errorf("%d requests failed, expected none, 85%% of capacity, under 1%% timeouts and a short queue", load.failedCount)
			}
		})
	}
}

func TestStoreThatBecomesSlowKeepsItsThroughput(t *testing.T) {
	const offeredRate = 2000
	m := newModel(3)
	load := m.newLoad("b/p/key")
	load.startOpenLoop(offeredRate, time.Minute)
	m.runFor(4 * time.Second)
	m.latency *= 10
	m.runFor(10 * time.Second)
	if served := load.measureRate(8 * time.Second); served < 0.95*offeredRate || load.getQuantile(0.9) > 2*m.latency {
		t.Errorf("served %.0f requests/s with a p90 of %v, expected %d and at most %v", served, load.getQuantile(0.9), offeredRate, 2*m.latency)
	}
}

func TestOverloadCostsOnlyTheExcess(t *testing.T) {
	const capacity = 400
	for _, isThrottling := range []bool{false, true} {
		for _, clientTimeout := range []time.Duration{0, time.Second, 5 * time.Second} {
			t.Run(fmt.Sprintf("throttling %t, client timeout %v", isThrottling, clientTimeout), func(t *testing.T) {
				t.Parallel()
				m := newModel(3)
				if isThrottling {
					m.limitRate(capacity, 1, object.Path.TopPrefix)
				} else {
					m.maxConcurrency = 9
				}
				load := m.newLoad("").spreadOver("b/p/%d/key", 10_000)
				load.clientTimeout = clientTimeout
				load.startOpenLoop(10*capacity, 20*time.Second)
				m.runFor(8 * time.Second)
				served := load.measureRate(12 * time.Second)
				load.startOpenLoop(capacity/2, 10*time.Second)
				m.runFor(10 * time.Second)
				later := m.newLoad("").spreadOver("b/p/%d/key", 10_000)
				later.startOpenLoop(capacity/2, 3*time.Second)
				m.runFor(MaxQueueDelay + 3*time.Second)
				t.Logf("%.0f useful requests/s, then a p90 of %v", served, later.getQuantile(0.9))
				if served < 0.8*capacity || later.failedCount > 0 || later.getQuantile(0.9) > 10*m.latency {
					t.Errorf("%d requests failed 10 s after the overload, expected none, 80%% of capacity and a normal latency", later.failedCount)
				}
			})
		}
	}
}

func TestBacklogIsShedOnlyAfterAnExcessOfItsAccessKeyAndPrefix(t *testing.T) {
	const capacity = 400
	for _, isReported := range []bool{false, true} {
		m := newModel(1)
		m.limitRate(capacity, 1, object.Path.TopPrefix)
		load := m.newLoad("").spreadOver("b/p/%d/key", 10_000)
		load.priority.AccessKeyID = "tenant"
		load.startOpenLoop(14*capacity, time.Second)
		m.newLoad("b/other/key").startOpenLoop(10, time.Second)
		m.runFor(time.Second)
		m.workers[0].RecordExcess("tenant", "b/other/key")
		m.workers[0].RecordExcess("other", "b/p/key")
		if isReported {
			m.workers[0].RecordExcess("tenant", "b/p/key")
		}
		m.runFor(maxFIFODelay + 2*trendPeriod)
		if stats := m.workers[0].GetStats(); (stats.QueuedCount == 0) != isReported || (stats.ShedCount > 0) != isReported {
			t.Errorf("the stats are %+v with isReported %t, expected the backlog to be shed only if it is true", stats, isReported)
		}
	}
}

func TestBacklogDelaysNoOtherTenant(t *testing.T) {
	for name, test := range map[string]struct {
		victimPath  object.Path
		victimKeyID string
		victimKind  Kind
	}{
		"other directory":  {"b/warehouse/other/key", "", KindHead},
		"other access key": {"b/warehouse/scan/1/key", "victim", KindHead},
		"writes":           {"b/warehouse/scan/1/key", "", KindWrite},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(3)
			m.limitRate(3500, 1, object.Path.TopPrefix)
			m.newLoad("").spreadOver("b/warehouse/scan/%d/key", 10).startClosedLoop(2048)
			victim := m.newLoad(test.victimPath)
			victim.priority.AccessKeyID, victim.kind = test.victimKeyID, test.victimKind
			victim.startOpenLoop(500, time.Minute)
			m.runFor(5 * time.Second)
			if median := victim.getQuantile(0.5); median > m.latency*5/4 {
				t.Errorf("the victim's median is %v, expected about %v", median, m.latency)
			}
		})
	}
}

func TestViewServerInLargeRingListsInOneBurst(t *testing.T) {
	m := newModel(300)
	m.limitRate(AssumedPrefixLimit, 1, object.Path.TopPrefix)
	load := m.newLoad("b/p/")
	load.kind = KindList
	for range minListBurst {
		load.submit(m.workers[0], func() {})
	}
	m.runFor(700 * time.Millisecond)
	if len(load.latencies) != minListBurst {
		t.Errorf("%d pages arrived in 700 ms, expected %d", len(load.latencies), minListBurst)
	}
}

// The store's latency is short, so that only the worker's rate of 12 requests a second can delay a page.
func TestMergedViewOfALargeRingIsListedInOneBurstInEachPeriod(t *testing.T) {
	const pageCount = 225
	m := newModel(300)
	m.latency = 2 * time.Millisecond
	m.limitRate(AssumedPrefixLimit, 1, object.Path.TopPrefix)
	for period := range 10 {
		load := m.newLoad("b/p/")
		load.kind = KindList
		for range pageCount {
			load.submit(m.workers[0], func() {})
		}
		if m.runFor(500 * time.Millisecond); len(load.latencies) != pageCount {
			t.Errorf("in period %d, %d pages arrived in 500 ms, expected %d", period, len(load.latencies), pageCount)
		}
		m.runFor(24 * time.Second)
	}
}

func TestEstimateReportsLatencyAndScarcity(t *testing.T) {
	m := newModel(1)
	m.latency = 50 * time.Millisecond
	m.limitRate(500, 1, object.Path.TopPrefix)
	m.newLoad("b/busy/key").startClosedLoop(500)
	pages := m.newLoad("b/idle/")
	pages.kind = KindList
	pages.startOpenLoop(20, time.Minute)
	m.runFor(5 * time.Second)
	busy, idle := m.workers[0].GetEstimate("b/busy/other"), m.workers[0].GetEstimate("b/idle/")
	if !busy.IsScarce || busy.QueueDelay < 500*time.Millisecond || idle.IsScarce || idle.QueueDelay != 0 {
		t.Errorf("the estimates are %+v and %+v, expected only the first to be scarce and delayed", busy, idle)
	}
	if (idle.HeadLatency-m.latency).Abs() > m.latency/2 || (idle.PageLatency-10*m.latency).Abs() > 2*m.latency {
		t.Errorf("the estimate is %+v, expected latencies of about %v and %v", idle, m.latency, 10*m.latency)
	}
}

// Equal shares give each prefix a queue of random length, and a few would wait several times as long as the mean.
func TestFairOrderFailsNoneOfAFixedNumberOfClients(t *testing.T) {
	const limit = 1000
	m := newModel(3)
	m.limitRate(limit, 1, getSharedName)
	load := m.newLoad("").spreadOver("b/%d/key", 400)
	load.startClosedLoop(6 * limit)
	m.runFor(time.Minute)
	if load.failedCount > 0 || len(load.latencies) < 50*limit {
		t.Errorf("%d requests failed and %d succeeded, expected none and %d", load.failedCount, len(load.latencies), 50*limit)
	}
}

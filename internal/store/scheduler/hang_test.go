// These tests each run on one goroutine, and the race detector would only make them eight times as slow.
//go:build !race

package scheduler

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The store goes on working on the requests that have timed out.
func TestRingBacksOffFromAStoreThatLosesItsCapacity(t *testing.T) {
	t.Parallel()
	const slotCount, clientCount = 200, 8000
	m := newModel(100)
	m.latency = time.Second / 2
	load := m.newLoad("").spreadOver("b/%d/key", 400)
	load.startClosedLoop(clientCount)
	m.runFor(2 * time.Second)
	m.latency, m.maxConcurrency = 200*time.Millisecond, slotCount
	m.runFor(20 * time.Second)
	m.timeoutCount, m.sentCount = 0, 0
	capacity := slotCount / m.latency.Seconds() / 1.083
	served := load.measureRate(40 * time.Second)
	t.Logf("%.0f%% of the capacity, %d of %d timed out", 100*served/capacity, m.timeoutCount, m.sentCount)
	if served < 0.95*capacity || m.timeoutCount > m.sentCount/50 {
		t.Error("expected 95% of the capacity and under 2% timeouts")
	}
}

func TestHangingShardReleasesItsCallers(t *testing.T) {
	t.Parallel()
	const clientCount = 400
	m := newModel(10)
	m.latency = 100 * time.Millisecond
	load := m.newLoad("").spreadOver("b/%02d/key", 100)
	load.startClosedLoop(clientCount)
	normalRate := load.measureRate(2 * time.Second)
	m.hangingPrefix = "b/0"
	m.runFor(20 * time.Second)
	rateInHang := load.measureRate(4 * time.Second)
	m.hangingPrefix = ""
	m.runFor(3 * time.Second)
	laterRate := load.measureRate(time.Second)
	t.Logf("%.0f, %.0f and %.0f requests/s before, in and after the hang", normalRate, rateInHang, laterRate)
	if rateInHang < normalRate/2 || laterRate < 0.9*normalRate || load.failedCount > 0 {
		t.Errorf("%d requests failed after the hang, expected none, half of the rate in it and 90%% after it", load.failedCount)
	}
}

func TestHangingDirectoryFailsNoNeighbor(t *testing.T) {
	m := newModel(3)
	m.hangingPrefix = "b/p/bad/"
	m.newLoad("").spreadOver("b/p/bad/%d", 100).startOpenLoop(100, time.Minute)
	m.newLoad("b/other/key").startOpenLoop(10, time.Minute)
	m.runFor(20 * time.Second)
	neighbor := m.newLoad("b/p/good/key")
	neighbor.startOpenLoop(100, time.Second)
	m.timeoutCount = 0
	m.runFor(10 * time.Second)
	if neighbor.failedCount > 0 || neighbor.getQuantile(0.9) > 2*m.latency || m.timeoutCount > 10*3*probeRate+10 {
		t.Errorf("%d of the neighbor's requests failed, its p90 is %v and %d attempts timed out, expected none, a normal latency and only probes",
			neighbor.failedCount, neighbor.getQuantile(0.9), m.timeoutCount)
	}
}

func TestPauseOfTheWholeStoreFailsNoRequestEarly(t *testing.T) {
	m := newModel(3)
	m.hangingPrefix = "b/"
	load := m.newLoad("b/p/key")
	load.startOpenLoop(100, 16*time.Second)
	m.runFor(15 * time.Second)
	m.hangingPrefix = ""
	m.runFor(10 * time.Second)
	if load.failedCount > 0 {
		t.Errorf("%d requests failed, expected none", load.failedCount)
	}
}

// Each first attempt times out, as in a hang.
func TestSlowPrefixIsNotRefused(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 10 * time.Second} {
		m := newModel(3)
		m.slowPrefix, m.slowPrefixDelay = "b/slow/", delay
		m.newLoad("b/other/key").startOpenLoop(30, time.Minute)
		m.runFor(time.Second)
		load := m.newLoad("").spreadOver("b/slow/%d", 1000)
		load.startOpenLoop(5, time.Minute)
		m.runFor(2 * time.Minute)
		if load.failedCount > 0 || load.getQuantile(0.5) > 2*delay {
			t.Errorf("with a delay of %v, %d requests failed and %d succeeded, expected no failure and a median within %v",
				delay, load.failedCount, len(load.latencies), 2*delay)
		}
	}
}

func TestStoreThatIsSlowAfterAPauseRegainsItsRate(t *testing.T) {
	const requestRate = 60
	for _, delay := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		m := newModel(3)
		load := m.newLoad("").spreadOver("b/%d/key", 2)
		load.startOpenLoop(requestRate, time.Hour)
		m.runFor(5 * time.Second)
		m.hangingPrefix = "b/"
		m.runFor(3 * time.Second)
		m.hangingPrefix, m.slowPrefixDelay = "", delay
		m.runFor(30 * delay)
		if served := load.measureRate(30 * time.Second); served < 0.9*requestRate {
			t.Errorf("%.0f requests/s succeeded with a delay of %v, expected %d", served, delay, requestRate)
		}
	}
}

// The window falls to its minimum, as it must for a store with a queue, and gains little in each round trip.
func TestKnownIssueWholeStoreBecomesVerySlow(t *testing.T) {
	m := newModel(3)
	load := m.newLoad("").spreadOver("b/%d/key", 2)
	load.startOpenLoop(60, time.Hour)
	m.runFor(5 * time.Second)
	m.slowPrefixDelay = 5 * time.Second
	m.runFor(time.Minute)
	knownissue.Check(t, load.failedCount == 0, "no request fails when the whole store starts to take 5 s for each")
}

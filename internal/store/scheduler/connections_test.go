package scheduler

import (
	"fmt"
	"testing"
	"time"
)

func TestOutageDoesNotLowerTheConnectionLimit(t *testing.T) {
	m := newModel(3)
	m.newLoad("b/p/key").startOpenLoop(1000, 4*time.Second)
	m.runFor(2 * time.Second)
	m.isDown = true
	m.runFor(2 * time.Second)
	m.isDown = false
	m.runFor(2 * time.Second)
	for _, w := range m.workers {
		if limit := w.GetStats().ConnectionLimit; limit < MaxConnections/2 {
			t.Errorf("the connection limit is %d after an outage, expected most of %d", limit, MaxConnections)
		}
	}
}

func TestConnectionLimitRecoversWithoutResponses(t *testing.T) {
	m := newModel(3)
	m.maxConnections = 30
	m.newLoad("b/p/key").startOpenLoop(1300, 20*time.Second)
	m.runFor(20 * time.Second)
	m.maxConnections = 0
	lowest := MaxConnections
	for _, w := range m.workers {
		lowest = min(lowest, w.GetStats().ConnectionLimit)
	}
	if lowest > 100 {
		t.Fatalf("the lowest connection limit is %d during the shortage, expected it to fall", lowest)
	}
	m.closeConnections(0)
	m.runFor(10 * time.Second)
	for _, w := range m.workers {
		if limit := w.GetStats().ConnectionLimit; limit != MaxConnections {
			t.Errorf("the connection limit is %d 10 s after the shortage, expected %d", limit, MaxConnections)
		}
	}
}

func TestHangingPrefixLeavesOthersTheirRate(t *testing.T) {
	for _, hangingClientCount := range []int{64, 3000} {
		t.Run(fmt.Sprint(hangingClientCount), func(t *testing.T) {
			m := newModel(3)
			healthy := m.newLoad("b/good/key")
			healthy.startClosedLoop(16)
			normalRate := healthy.measureRate(5 * time.Second)
			m.hangingPrefix = "b/bad/"
			m.newLoad("b/bad/key").startClosedLoop(hangingClientCount)
			m.runFor(10 * time.Second)
			if rate := healthy.measureRate(50 * time.Second); rate < 0.8*normalRate || healthy.failedCount > 0 {
				t.Errorf("got %.0f requests/s and %d failures, expected 80%% of %.0f and none", rate, healthy.failedCount, normalRate)
			}
		})
	}
}

func TestOpenConnectionsAreKeptWhileDialsAreRefused(t *testing.T) {
	m := newModel(1)
	load := m.newLoad("b/p/key")
	load.startClosedLoop(20)
	normalRate := load.measureRate(5 * time.Second)
	m.refusesDials = true
	load.startClosedLoop(20)
	if rate := load.measureRate(30 * time.Second); rate < 0.8*normalRate || load.failedCount > 0 {
		t.Errorf("got %.0f requests/s and %d failures, expected 80%% of %.0f and none", rate, load.failedCount, normalRate)
	}
}

func TestRateReturnsAfterAPauseOfTheStore(t *testing.T) {
	m := newModel(3)
	m.latency = 100 * time.Millisecond
	load := m.newLoad("b/p/key")
	load.startClosedLoop(300)
	m.runFor(5 * time.Second)
	normalRate := load.measureRate(5 * time.Second)
	m.hangingPrefix = "b/"
	m.runFor(10 * time.Second)
	m.hangingPrefix = ""
	m.runFor(10 * time.Second)
	if rate := load.measureRate(2 * time.Second); rate < 0.8*normalRate {
		t.Errorf("got %.0f requests/s 10 s after the pause, expected 80%% of %.0f", rate, normalRate)
	}
}

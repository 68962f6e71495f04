// These tests each run on one goroutine, and the race detector would only make them eight times as slow.
//go:build !race

package scheduler

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The rates of five workers in a ring of 300, whose store has 400 prefixes and 20 of them on the modelShard.
const shardListRate, shardHeadRate, shardCapacity = 75, 17, 128

// startShardLoad returns the model, and the refreshes of the prefixes on its shard and of the others.
func startShardLoad(healthyListRate float64) (m *model, shardLists, healthyLists *modelLoad) {
	m = newModel(5)
	for _, w := range m.workers {
		w.SetMemberCount(300)
	}
	m.shard = &modelShard{model: m, prefix: "b/s", capacity: shardCapacity, collapseLength: 1.3 * shardCapacity}
	startLoad := func(format string, prefixCount int, kind Kind, class Class, requestRate float64) *modelLoad {
		load := m.newLoad("").spreadOver(format, prefixCount)
		load.kind, load.priority.Class, load.doublesTimeout = kind, class, true
		load.startOpenLoop(requestRate, time.Hour)
		return load
	}
	startLoad("b/s%d/directory/key", 20, KindHead, ClassForeground, shardHeadRate)
	startLoad("b/h%d/directory/key", 380, KindHead, ClassForeground, 100)
	shardLists = startLoad("b/s%d/directory/", 20, KindList, ClassRefresh, shardListRate)
	healthyLists = startLoad("b/h%d/directory/", 380, KindList, ClassRefresh, healthyListRate)
	m.runFor(5 * time.Second)
	return m, shardLists, healthyLists
}

func TestOverloadedShardRecovers(t *testing.T) {
	t.Parallel()
	m, shardLists, healthyLists := startShardLoad(300)
	m.shard.capacity = shardCapacity / 10
	m.runFor(5 * time.Second)
	m.shard.capacity = shardCapacity
	m.runFor(40 * time.Second)
	if p90 := healthyLists.getQuantile(0.9); p90 > 20*m.latency {
		t.Errorf("the other prefixes' LISTs had a p90 of %v, expected at most %v", p90, 20*m.latency)
	}
	for period := range 5 {
		if served := shardLists.measureRate(15 * time.Second); served < 0.85*shardListRate {
			t.Fatalf("the shard served %.0f LISTs/s in period %d, expected %d", served, period, shardListRate)
		}
	}
}

// A prefix that gets no probe has no timeout, so its limit ends after a minute, and the waiting requests overload the shard again.
func TestKnownIssueShardWithoutEnoughCapacityCollapsesRepeatedly(t *testing.T) {
	t.Parallel()
	m, shardLists, _ := startShardLoad(100)
	m.shard.capacity = shardCapacity / 2
	m.runFor(time.Minute)
	knownissue.Check(t, shardLists.measureRate(90*time.Second) > m.shard.capacity/2, "the shard serves half of its capacity")
}

func TestThrottlingShardDelaysNoOtherPrefix(t *testing.T) {
	t.Parallel()
	m, shardLists, healthyLists := startShardLoad(19 * shardListRate)
	m.shard.capacity, m.shard.maxQueueDuration = 0.6*shardCapacity, 400*time.Millisecond
	m.runFor(10 * time.Second)
	healthyLists.latencies = nil
	served := shardLists.measureRate(10 * time.Second)
	if p90 := healthyLists.getQuantile(0.9); p90 > 20*m.latency || served < shardListRate/2 {
		t.Errorf("the shard served %.0f LISTs/s and the others had a p90 of %v, expected %d and at most %v",
			served, p90, shardListRate/2, 20*m.latency)
	}
}

func TestSlowPrefixIsNotRefusedBesideAHangingOne(t *testing.T) {
	m := newModel(3)
	m.hangingPrefix, m.slowPrefix, m.slowPrefixDelay = "b/bad/", "b/slow/", 5*time.Second
	m.newLoad("b/other/key").startOpenLoop(30, 2*time.Minute)
	m.newLoad("").spreadOver("b/bad/%d", 1000).startOpenLoop(5, 2*time.Minute)
	m.runFor(30 * time.Second)
	load := m.newLoad("").spreadOver("b/slow/%d", 1000)
	load.startOpenLoop(30, time.Minute)
	m.runFor(2 * time.Minute)
	if p90 := load.getQuantile(0.9); load.failedCount > 0 || p90 > 2*m.slowPrefixDelay {
		t.Errorf("%d requests failed and the p90 is %v, expected none and at most %v", load.failedCount, p90, 2*m.slowPrefixDelay)
	}
}

func TestScatteredHangingFilesAreNotTakenForAQueue(t *testing.T) {
	m := newModel(3)
	m.hangingSuffix = "/bad"
	m.newLoad("b/other/key").startOpenLoop(30, time.Minute)
	hanging, load := m.newLoad("").spreadOver("b/p/%d/bad", 1000), m.newLoad("").spreadOver("b/p/%d/good", 1000)
	hanging.doublesTimeout = true
	hanging.startOpenLoop(10, time.Minute)
	load.startOpenLoop(100, time.Minute)
	m.runFor(2 * time.Minute)
	if p99 := load.getQuantile(0.99); load.failedCount > 0 || p99 > 10*m.latency {
		t.Errorf("%d requests for other files failed and their p99 is %v, expected none and a normal latency", load.failedCount, p99)
	}
}

// In a cold start, each of 300 workers gets a few 503s a second from one shard, and lists whole views in one prefix at a time.
func TestOccasionalThrottlesOfOneShardSlowNoColdStart(t *testing.T) {
	for _, throttledPercent := range []int{10, 30, 90} {
		t.Run(fmt.Sprintf("%d%% throttled", throttledPercent), func(t *testing.T) {
			t.Parallel()
			const duration, viewInterval, listsPerView, headRate = 30 * time.Second, 250 * time.Millisecond, 100, 100
			m := newModel(5)
			m.getLimiter = func(path object.Path) *rate.Limiter {
				if path.HasPrefix("b/s") && m.random.IntN(100) < throttledPercent {
					return rate.NewLimiter(0, 0)
				}
				return rate.NewLimiter(rate.Inf, 0)
			}
			heads := m.newLoad("").spreadOver("b/h%d/directory/key", 380)
			heads.startOpenLoop(5*headRate*0.95, duration)
			m.newLoad("").spreadOver("b/s%d/directory/key", 20).startOpenLoop(5*headRate*0.05, duration)
			for _, w := range m.workers {
				w.SetMemberCount(300)
				for delay := 2 * time.Second; delay < duration; delay += viewInterval {
					view := m.newLoad(object.Path(fmt.Sprintf("b/h%d/directory/", m.random.IntN(380))))
					if m.random.IntN(20) == 0 {
						view = m.newLoad(object.Path(fmt.Sprintf("b/s%d/directory/", m.random.IntN(20))))
					}
					view.kind, view.priority = KindList, Priority{Class: ClassRefresh, Weight: 12}
					m.AfterFunc(delay, func() {
						for range listsPerView {
							view.submit(w, func() {})
						}
					})
				}
			}
			m.runFor(duration + MaxQueueDelay)
			p90 := heads.getQuantile(0.9)
			t.Logf("the HEADs of the other shards: median %v, p90 %v, p99 %v; %d 503s", heads.getQuantile(0.5), p90, heads.getQuantile(0.99), m.throttledCount)
			if heads.failedCount > 0 || p90 > 10*m.latency {
				t.Errorf("%d of them failed, expected none and a p90 of at most %v", heads.failedCount, 10*m.latency)
			}
		})
	}
}

package nodehost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/ring"
)

func TestBacklogCountsOnlyLongWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probe backlogProbe
		queue := &eventQueue{ready: make(chan struct{}, 1)}
		probe.measureBacklog(queue)
		for index, step := range []struct {
			wait, expected time.Duration
			runsEvent      bool
		}{
			{minBacklog / 2, 0, true},
			{time.Second, time.Second, false},
			{time.Second, 2 * time.Second, true},
			{0, 0, true},
		} {
			time.Sleep(step.wait)
			if step.runsEvent {
				event, _ := queue.pop()
				event()
			}
			if actual := probe.measureBacklog(queue); actual != step.expected {
				t.Errorf("step %d: the backlog is %v, expected %v", index, actual, step.expected)
			}
		}
	})
}

func TestBacklogOfAJoinerCountsAfterTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probe backlogProbe
		queue := &eventQueue{ready: make(chan struct{}, 1)}
		probe.restartGrace()
		probe.measureBacklog(queue)
		for _, expected := range []time.Duration{0, joinGracePeriod} {
			time.Sleep(joinGracePeriod / 2)
			if actual := probe.measureBacklog(queue); actual != expected {
				t.Errorf("the backlog is %v, expected %v", actual, expected)
			}
		}
	})
}

func TestGracePeriodStartsWithTheJoinAndExemptsOnlyTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, release := New(Config{}), make(chan struct{})
		defer r.Close()
		defer close(release)
		r.queue.push(routine, func() { <-release })
		synctest.Wait()
		measureNew, measureSlow, startedAt := r.newLoadMeter(false), r.newLoadMeter(true), time.Now()
		measureNew()
		measureSlow()
		expectDelays := func(situation string, hasGrace bool) {
			backlog := time.Since(startedAt)
			expected := backlog
			if hasGrace {
				expected = 0
			}
			if actual, actualOfSlow := measureNew().Backlog, measureSlow().Backlog; actual != expected || actualOfSlow != backlog {
				t.Errorf("%s, the delay is %v, and %v after slowness, expected %v and %v", situation, actual, actualOfSlow, expected, backlog)
			}
		}
		time.Sleep(2 * joinGracePeriod)
		expectDelays("before a late join", true)
		r.node.Network.Settled = new(ring.Ring)
		time.Sleep(joinGracePeriod - time.Second)
		expectDelays("within the grace period", true)
		time.Sleep(time.Second)
		expectDelays("after the grace period", false)
	})
}

func TestLoadHasTheBusyTimeOfItsPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New(Config{})
		defer r.Close()
		measure, work := r.newLoadMeter(true), func() { time.Sleep(100 * time.Millisecond) }
		synctest.Wait()
		r.runOrQueue(routine, work)
		measure()
		r.queue.push(routine, work, work)
		time.Sleep(time.Second)
		r.runOrQueue(routine, work)
		time.Sleep(time.Second)
		if busyTime := measure().BusyTime; busyTime != 300*time.Millisecond {
			t.Errorf("BusyTime is %v after two queued events and an inline one of 100ms each, expected 300ms", busyTime)
		}
	})
}

package nodehost

import (
	"testing"
	"testing/synctest"
	"time"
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

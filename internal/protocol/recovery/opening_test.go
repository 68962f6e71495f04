package recovery

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func TestMissesWaitOnlyForTheListsOfASaturatedWorker(t *testing.T) {
	for name, test := range map[string]struct {
		subrangeCount                  int
		loadedAt                       clock.Time
		backlogPageCount, idleCPUShare float64
		expected                       time.Duration
	}{
		"no idle processor":       {100, startTime, 0, 0, timing.Margin},
		"a backlog at the store":  {100, startTime, 100, 1, timing.Margin},
		"the last few LISTs":      {parallelSubrangeCount / 2, startTime, 0, 0, timing.Margin / 4},
		"spare capacity":          {100, startTime, 0, 1, 0},
		"no LIST":                 {0, startTime, 0, 0, 0},
		"LISTs of other prefixes": {100, startTime.Add(-timing.Lead), 0, 0, 0},
	} {
		planner, delay := NewPlanner[int](timing), time.Duration(0)
		planner.StartOpening(test.subrangeCount)
		if planner.IsLoading(test.loadedAt, startTime) {
			delay = planner.GetMissDelay(test.backlogPageCount, test.idleCPUShare)
		}
		if delay != test.expected {
			t.Errorf("with %s, a miss waits for %v, expected %v", name, delay, test.expected)
		}
	}
}

func TestPartitionsWaitOnlyForTheListsOfABusyWorker(t *testing.T) {
	for name, test := range map[string]struct {
		subrangeCount int
		batchAge      time.Duration
		idleCPUShare  float64
		isDelayed     bool
	}{
		"no idle processor": {1, 0, 0, true},
		"idle processors":   {1, 0, 1, false},
		"no LIST":           {0, 0, 0, false},
		"an old batch":      {1, timing.Lead, 0, false},
	} {
		planner := NewPlanner[int](timing)
		planner.StartOpening(test.subrangeCount)
		if delay := planner.GetOpeningDelay(test.batchAge, func() float64 { return test.idleCPUShare }); (delay > 0) != test.isDelayed {
			t.Errorf("with %s, the delay is %v, expected isDelayed %t", name, delay, test.isDelayed)
		}
	}
}

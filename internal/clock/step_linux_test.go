package clock

import (
	"testing"
	"time"
)

func TestOnlyForwardStepsOfWallClockAreCounted(t *testing.T) {
	bootTime, wallTime, preemption := Time(time.Hour), int64(1e18), time.Duration(0)
	advance := func(duration time.Duration) { bootTime, wallTime = bootTime.Add(duration), wallTime+int64(duration) }
	detector := stepDetector{
		readBootTime: func() Time { return bootTime },
		readWallTime: func() int64 {
			advance(preemption)
			if preemption -= time.Second; preemption < 0 {
				preemption = 0
			}
			return wallTime
		},
	}
	for _, test := range []struct {
		name             string
		step, preemption time.Duration
		expectedCount    uint64
	}{
		{"the first reading", 0, 0, 0},
		{"three preemptions between the readings", 0, 3 * time.Second, 0},
		{"a small step", 50 * time.Millisecond, 0, 0},
		{"a backward step", -time.Hour, 0, 0},
		{"a forward step that is smaller than the backward one", time.Second, 0, 1},
		{"no further step", 0, 0, 1},
		{"a forward step and preemptions", time.Minute, 2 * time.Second, 2},
	} {
		advance(time.Minute)
		wallTime, preemption = wallTime+int64(test.step), test.preemption
		expected := bootTime
		if now := detector.readTime(); now != expected || detector.stepCount.Load() != test.expectedCount {
			t.Fatalf("after %s, the time is %d with %d steps, expected %d with %d",
				test.name, now, detector.stepCount.Load(), expected, test.expectedCount)
		}
	}
}

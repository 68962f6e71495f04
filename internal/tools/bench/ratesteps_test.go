package bench

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestRateStepsThinTheArrivals(t *testing.T) {
	steps, err := ParseRateSteps([]string{"-2s:0", "-1s:0.25"})
	if err != nil {
		t.Fatal(err)
	}
	var counts [3]float64
	// The schedule lies in the past of a clock that stands still, so it neither sleeps nor falls behind.
	synctest.Test(t, func(t *testing.T) {
		now, schedule := getElapsed(), make(chan time.Duration, 20_000)
		l := &load{rates: rateSchedule{steps, now}}
		l.scheduleArrivals(t.Context(), schedule, newDraw(1, 0), 4000, now-3*time.Second, now)
		close(schedule)
		for dueAt := range schedule {
			counts[(dueAt-now+3*time.Second)/time.Second]++
		}
	})
	for index, expected := range []float64{4000, 0, 1000} {
		if math.Abs(counts[index]-expected) > expected/10 {
			t.Errorf("second %d has %v arrivals, expected about %v", index, counts[index], expected)
		}
	}
}

func TestInvalidRateStepsAreRefused(t *testing.T) {
	for _, texts := range [][]string{{"5s"}, {"5:1"}, {"5s:1.5"}, {"5s:NaN"}, {"5s:1", "5s:0"}} {
		if _, err := ParseRateSteps(texts); err == nil {
			t.Errorf("%q is accepted", texts)
		}
	}
}

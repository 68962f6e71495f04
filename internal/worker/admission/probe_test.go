package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestProbeReportsAStandingQueueButNotAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var eventCount atomic.Int64
		probe := CPUProbe{RunEvent: func() {
			if count := eventCount.Add(1); count == 1 || count > 10 {
				time.Sleep(time.Second)
			}
		}}
		probe.GetDelay()
		time.Sleep(time.Second + 3*probeInterval/2)
		if delay := stepsPerCall * probe.GetDelay(); delay >= minTargetDelay {
			t.Errorf("a call's delay is %v after one pause, expected under %v", delay, minTargetDelay)
		}
		time.Sleep(3 * time.Second)
		if delay := stepsPerCall * probe.GetDelay(); delay <= minTargetDelay {
			t.Errorf("a call's delay is %v behind a standing queue, expected over %v", delay, minTargetDelay)
		}
		time.Sleep(2 * maxUnreadSampleCount * time.Second)
		if probe.isRunning.Load() {
			t.Error("the probe still runs, expected it to stop without a reader")
		}
	})
}

func TestProbeOfAnIdleWorkerStopsEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var eventCount atomic.Int64
		probe := CPUProbe{RunEvent: func() { eventCount.Add(1) }}
		probe.GetDelay()
		time.Sleep(time.Minute)
		if count := eventCount.Load(); count != maxIdleSampleCount {
			t.Errorf("the probe took %d samples, expected %d", count, maxIdleSampleCount)
		}
	})
}

package nodehost

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func TestDueTimeIsNeverEarlyAndLateWithinSlack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		now, delay := clock.Time(random.Int64N(1<<60)), time.Duration(1+random.Int64N(1<<random.IntN(45)))
		if lateness := roundDueTime(now, delay).Sub(now) - delay; lateness < 0 || lateness > delay/timerSlackDivisor {
			t.Fatalf("a delay of %v from %d is late by %v, expected 0 to %v", delay, now, lateness, delay/timerSlackDivisor)
		}
	}
	if first, last := roundDueTime(0, 30*time.Second), roundDueTime(clock.Time(50*time.Millisecond), 30*time.Second); first != last {
		t.Errorf("timers of 30 s that are 50 ms apart are due at %d and %d, expected one time", first, last)
	}
}

func TestEveryCallbackRunsOnceAfterItsDelay(t *testing.T) {
	const callbackCount, delay = 1000, 50 * time.Millisecond
	queue := eventQueue{ready: make(chan struct{}, 1)}
	timers := timerSet{submit: queue.push, callbacks: map[clock.Time][]func(){}}
	runCounts := make([]int, callbackCount)
	for index := range runCounts {
		scheduledAt := clock.Now()
		timers.schedule(delay, func() {
			runCounts[index]++
			if runCounts[index] > 1 || clock.Now().Sub(scheduledAt) < delay {
				t.Errorf("run %d of callback %d is after %v, expected one after %v", runCounts[index], index, clock.Now().Sub(scheduledAt), delay)
			}
		})
	}
	for remainingCount := callbackCount; remainingCount > 0; {
		if event, _ := queue.pop(); event == nil {
			<-queue.ready
		} else {
			event()
			remainingCount--
		}
	}
	timers.mutex.Lock()
	defer timers.mutex.Unlock()
	if len(timers.callbacks) > 0 {
		t.Errorf("%d due times remain, expected none", len(timers.callbacks))
	}
}

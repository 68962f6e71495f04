package nodehost

import (
	"math/bits"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/system/alarm"
)

// timerSlackDivisor bounds the lateness of a timer, as a share of its delay.
const timerSlackDivisor = 128

// minAlarmDelay leaves the pauses that pace work to Go timers, which busy processors delay less.
const minAlarmDelay = 10 * time.Millisecond

// timerSet lets callbacks that are due at nearly the same time share one timer, and so one wake-up. A round has a
// retransmission timer for each target.
type timerSet struct {
	level     priority
	submit    func(priority, ...func())
	alarms    *alarm.Queue
	mutex     sync.Mutex
	callbacks map[clock.Time][]func() // by due time
}

// schedule submits callback once delay, which is positive, has passed.
func (s *timerSet) schedule(delay time.Duration, callback func()) {
	dueAt := roundDueTime(clock.Now(), delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callbacks[dueAt] = append(s.callbacks[dueAt], callback)
	if len(s.callbacks[dueAt]) > 1 {
		return
	}
	alarms := s.alarms
	if delay < minAlarmDelay {
		alarms = nil
	}
	alarms.Schedule(dueAt, func() {
		growStack(false)
		s.mutex.Lock()
		callbacks := s.callbacks[dueAt]
		delete(s.callbacks, dueAt)
		s.mutex.Unlock()
		s.submit(s.level, callbacks...)
	})
}

// roundDueTime rounds up to the end of an aligned interval whose length is a power of two.
func roundDueTime(now clock.Time, delay time.Duration) clock.Time {
	mask := clock.Time(1)<<bits.Len64(uint64(delay/timerSlackDivisor/2)) - 1
	return now.Add(delay) | mask
}

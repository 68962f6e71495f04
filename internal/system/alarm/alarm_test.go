package alarm

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func TestEveryCallbackRunsOnceAndNeverEarly(t *testing.T) {
	queue := NewQueue()
	defer queue.Close()
	queue.Schedule(clock.Now().Add(time.Hour), func() { t.Error("the callback for an hour from now has run") })
	var pending sync.WaitGroup
	var schedule func(dueAt clock.Time, repeatCount int)
	schedule = func(dueAt clock.Time, repeatCount int) {
		pending.Add(1)
		queue.Schedule(dueAt, func() {
			defer pending.Done()
			if lead := dueAt.Sub(clock.Now()); lead > 0 {
				t.Errorf("a callback ran %v before its time", lead)
			}
			if repeatCount > 0 {
				schedule(dueAt.Add(time.Millisecond), repeatCount-1)
			}
		})
	}
	// Some of the times have passed, and some are equal.
	random, start := rand.New(rand.NewPCG(1, 2)), clock.Now().Add(-5*time.Millisecond)
	for range 1000 {
		schedule(start.Add(time.Duration(random.IntN(200))*100*time.Microsecond), 2)
	}
	pending.Wait()
}

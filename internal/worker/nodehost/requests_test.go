package nodehost

import (
	"testing"
	"testing/synctest"

	"github.com/loxbridge/ringcache/internal/clock"
)

func TestReadOfALockedNodePassesTheQueuedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, release, startedCount, countAtRead := New(Config{}), make(chan struct{}), 0, -1
		defer r.Close()
		r.queue.push(routine, func() { <-release })
		synctest.Wait()
		// With the channel closed, a reader tries the lock again at once, as if it had missed the gap after a batch.
		unlocked := r.unlocked.Load()
		closed := make(chan struct{})
		close(closed)
		r.unlocked.Store(&closed)
		for range 1000 {
			r.queue.push(routine, func() { startedCount++ })
		}
		synctest.Wait()
		go r.readNode(r.tryLockShared, func(clock.Time) { countAtRead = startedCount })
		synctest.Wait()
		r.unlocked.Store(unlocked)
		close(release)
		synctest.Wait()
		if countAtRead != 0 {
			t.Errorf("the read ran after %d requests, expected 0", countAtRead)
		}
	})
}

func TestHitCallsBeforeWaitOnlyIfItWaitsForAnEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release, callCount := make(chan struct{}), 0
		r := New(Config{BeforeWait: func() { callCount++ }})
		defer r.Close()
		defer close(release)
		r.TryLookup("bucket/key", clock.Now())
		r.queue.push(routine, func() { <-release })
		synctest.Wait()
		go r.TryLookup("bucket/key", clock.Now())
		synctest.Wait()
		if callCount != 1 {
			t.Errorf("BeforeWait ran %d times for a lookup at an idle node and one that waits for an event, expected once", callCount)
		}
	})
}

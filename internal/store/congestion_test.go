package store

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// sharedLink delivers one response after another, as a saturated link does, and sends no 503.
type sharedLink struct {
	mutex  sync.Mutex
	freeAt time.Time
}

func (l *sharedLink) transfer(duration time.Duration) {
	l.mutex.Lock()
	l.freeAt = time.Now().Add(max(time.Until(l.freeAt), 0) + duration)
	delay := time.Until(l.freeAt)
	l.mutex.Unlock()
	time.Sleep(delay)
}

// 400 concurrent LISTs of 20 ms each would delay every poll by 8 s.
func TestFloodOfReadsLeavesRoomForPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listDuration, duration = 20 * time.Millisecond, 2 * time.Minute
		control, link := newCongestionControl(), new(sharedLink)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var group sync.WaitGroup
		for index := range 400 {
			group.Go(func() {
				for time.Sleep(time.Duration(index) * 25 * time.Millisecond); ctx.Err() == nil; {
					if release, err := control.acquire(ctx, operationList); err == nil {
						link.transfer(listDuration)
						release()
					}
				}
			})
		}
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			group.Go(func() {
				recordAnswer, startedAt := control.trackControlRequest(), time.Now()
				link.transfer(0)
				if recordAnswer(); time.Since(startedAt) > 3*time.Second {
					t.Errorf("a poll took %v, expected at most 3s", time.Since(startedAt))
				}
			})
		}
		group.Wait()
	})
}

func acquireReads(t *testing.T, control *congestionControl, count int) (releases []func()) {
	t.Helper()
	for range count {
		release, err := control.acquire(t.Context(), operationHead)
		if err != nil {
			t.Fatal(err)
		}
		releases = append(releases, release)
	}
	return releases
}

func TestLateReadAloneLimitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		control := newCongestionControl()
		release := acquireReads(t, control, 1)[0]
		time.Sleep(2 * lateDelay)
		release()
		acquireReads(t, control, 1000)
	})
}

func TestTimelyPollsReopenWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		control := newCongestionControl()
		control.trackControlRequest()
		release := acquireReads(t, control, 1)[0]
		time.Sleep(2 * lateDelay)
		release()
		acquireReads(t, control, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := control.acquire(ctx, operationHead); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("acquire returned %v with a full window, expected a timeout", err)
		}
		time.AfterFunc(time.Second, func() { control.trackControlRequest()() })
		acquireReads(t, control, 1)
		for range recoveryPollCount + 5 {
			control.trackControlRequest()()
		}
		acquireReads(t, control, 1000)
	})
}

package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// newExhaustedPrefix returns a prefix without tokens.
func newExhaustedPrefix() *PrefixLimiter {
	prefixes := newLimiter()
	prefixes.setMemberCount(300)
	prefix := prefixes.getPrefix("b/p/")
	prefix.pacer.tokens, prefix.pacer.viewTokens = 0, 0
	return prefix
}

func TestPrioritiesShareTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix := newExhaustedPrefix()
		admitted := make(chan Priority, 300)
		var group sync.WaitGroup
		for i := range cap(admitted) {
			group.Go(func() {
				if priority := Priority(i) % PriorityOverdue; prefix.host.(*limiter).acquire(t.Context(), prefix, priority, false) == nil {
					admitted <- priority
				}
			})
		}
		var counts [PriorityOverdue]int
		for range 2 * prefetchInterval {
			counts[<-admitted]++
		}
		group.Wait()
		if expected := [...]int{16, 14, 2}; counts != expected {
			t.Errorf("admitted %v views, foreground and prefetch requests, expected %v", counts, expected)
		}
	})
}

func TestOverdueRequestsGoFirstAtTwiceAReducedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix, start := newExhaustedPrefix(), time.Now()
		for range 20 {
			prefix.RecordThrottle(PriorityView) // to half of the share of 11.7 requests/s
		}
		var order []Priority
		var overdueDuration time.Duration
		var group sync.WaitGroup
		for _, priority := range []Priority{PriorityView, PriorityForeground, PriorityOverdue} {
			for range 10 {
				group.Add(1)
				_, _ = prefix.Enqueue(priority, false, func() {
					if order = append(order, priority); priority == PriorityOverdue {
						overdueDuration = time.Since(start)
					}
					group.Done()
				})
			}
		}
		group.Wait()
		if slices.Contains(order[10:], PriorityOverdue) || overdueDuration > time.Second {
			t.Errorf("the order was %v and 10 overdue requests took %v, expected them first and within 1 s", order, overdueDuration)
		}
	})
}

func TestSectionIsListedInOneBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix, start := newExhaustedPrefix(), time.Now()
		prefix.pacer.viewTokens = viewBurst
		for range viewBurst {
			if err := prefix.host.(*limiter).acquire(t.Context(), prefix, PriorityView, false); err != nil || time.Since(start) > 0 {
				t.Fatalf("acquire returned %v after %v, expected no wait", err, time.Since(start))
			}
		}
		if err := prefix.host.(*limiter).acquire(t.Context(), prefix, PriorityView, false); err != nil || time.Since(start) == 0 {
			t.Errorf("acquire returned %v at once after the burst, expected a wait", err)
		}
	})
}

func TestCancelledRequestLeavesTheQueueAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix, start := newExhaustedPrefix(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		err := prefix.host.(*limiter).acquire(ctx, prefix, PriorityForeground, false)
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != time.Millisecond || prefix.selectQueue() != nil {
			t.Errorf("acquire returned %v after %v, expected a timeout after 1ms and empty queues", err, time.Since(start))
		}
	})
}

func TestPrefixStateIsBounded(t *testing.T) {
	prefixes := newLimiter()
	busy := prefixes.getPrefix("b/busy/")
	for i := range 5 * maxPrefixCount {
		prefixes.getPrefix(object.Path(fmt.Sprintf("b/%d/", i)))
		if i%100 == 0 && prefixes.getPrefix("b/busy/") != busy {
			t.Fatal("the state of a busy prefix was dropped")
		}
	}
	if count := len(prefixes.current) + len(prefixes.previous); count > maxPrefixCount {
		t.Errorf("%d prefixes have state, expected at most %d", count, maxPrefixCount)
	}
}

// measureAdmission returns the time in which prefix admits count requests that arrive together.
func measureAdmission(prefix *PrefixLimiter, priority Priority, count int) time.Duration {
	start := time.Now()
	var group sync.WaitGroup
	for range count {
		group.Go(func() { _ = prefix.host.(*limiter).acquire(context.Background(), prefix, priority, false) })
	}
	group.Wait()
	return time.Since(start)
}

func TestThrottledRequestOfIdleWorkerLeavesItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix := newExhaustedPrefix()
		prefix.RecordThrottle(PriorityView)
		if elapsed := measureAdmission(prefix, PriorityForeground, 10); elapsed > time.Second {
			t.Errorf("10 requests took %v, expected at most 1s at a share of 11.7/s", elapsed)
		}
	})
}

func TestRateFollowsDemandAfterThrottle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix := newExhaustedPrefix()
		prefix.RecordThrottle(PriorityForeground)
		if elapsed := measureAdmission(prefix, PriorityForeground, 2000); elapsed > 15*time.Second {
			t.Errorf("2,000 requests took %v without another 503, expected at most 15s", elapsed)
		}
	})
}

func TestRetryPrecedesQueuedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prefix, admitted := newExhaustedPrefix(), make(chan bool, 3)
		for _, isRetry := range []bool{false, false, true} {
			if _, err := prefix.Enqueue(PriorityForeground, isRetry, func() { admitted <- isRetry }); err != nil {
				t.Fatal(err)
			}
		}
		if order := [...]bool{<-admitted, <-admitted, <-admitted}; !order[0] {
			t.Errorf("the requests were admitted with isRetry = %v, expected the retry first", order)
		}
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The worker is stopped for 40 ms in every 60, and for longPause after each longPauseSpacing. Its process reports 70% of
// a core, as one with several threads does on a machine whose host takes two thirds of the CPU time.
func TestKnownIssueStarvedWorkerKeepsRejoining(t *testing.T) {
	t.Parallel()
	const workerCount, longPause, longPauseSpacing = 54, 3 * time.Second, 5 * time.Second
	s := newScript(t, workerCount)
	starved := s.workers[1]
	setLoad(membership.Load{BusyTime: 360 * time.Millisecond, CPUTime: 700 * time.Millisecond}, starved)
	s.waitWithoutEpoch(3 * time.Second)
	nextLongPauseAt := s.now + longPauseSpacing
	var throttle func()
	throttle = func() {
		pause := 40 * time.Millisecond
		if s.now >= nextLongPauseAt {
			pause, nextLongPauseAt = longPause, s.now+longPause+longPauseSpacing
		}
		s.pauseWorker(starved, pause)
		s.schedule(nil, pause+20*time.Millisecond, throttle)
	}
	throttle()

	var removalCount, lateJoinCount int
	for wasMember, endAt := true, s.now+time.Minute; s.now < endAt; s.wait(10 * time.Millisecond) {
		isMember := s.isMember(starved)
		if isMember == wasMember {
			continue
		}
		t.Logf("%v: epoch %d, isMember is %t", s.now.Round(100*time.Millisecond), s.getEpoch(), isMember)
		if wasMember = isMember; !isMember {
			removalCount++
		} else if removalCount >= 2 {
			lateJoinCount++
		}
	}
	if removalCount == 0 {
		t.Fatalf("removalCount is 0, expected that a pause of %v removes the worker", longPause)
	}
	t.Logf("%d removals, and %d joins after the second", removalCount, lateJoinCount)
	knownissue.Check(t, lateJoinCount == 0, "a worker that is still starved stays out of a large ring after its second removal")
}

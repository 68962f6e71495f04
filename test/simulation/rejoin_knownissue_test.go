package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The worker is stopped for 40 ms in every 60, which makes about half of its timers late. A stall starts at three quarters.
func TestKnownIssueOnePauseKeepsAContendedWorkerOut(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4)
	contended, isPauseDue := s.workers[1], false
	var throttle func()
	throttle = func() {
		pause := 40 * time.Millisecond
		if isPauseDue {
			pause, isPauseDue = 3*time.Second, false
		}
		s.pauseWorker(contended, pause)
		s.schedule(nil, pause+20*time.Millisecond, throttle)
	}
	s.waitWithoutEpoch(3 * time.Second)
	throttle()
	s.waitWithoutEpoch(20 * time.Second)
	isPauseDue = true
	s.waitUntilSettledWithout(contended)
	s.wait(time.Minute)
	knownissue.Check(t, s.isMember(contended), "a worker that was fast enough to be a member rejoins after one pause")
}

package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

func TestKnownIssuePrematureRemovalsDelayTheNextTakeover(t *testing.T) {
	t.Parallel()
	s := newScript(t, 30)
	for range 60 {
		s.pauseWorker(pick(s.random, s.workers...), s.drawDuration(time.Second, 4*time.Second))
		s.wait(time.Second)
	}
	s.waitUntil("the ring converges", 5*time.Minute, s.isConverged)
	silent := pick(s.random, s.workers...)
	s.crash(true, silent)
	elapsed := s.waitUntil("the silent worker is taken over", time.Minute, func() bool { return s.isSettledWithout(silent) })
	t.Logf("the takeover took %v", elapsed)
	knownissue.Check(t, elapsed <= silenceTakeoverLimit, "a silent worker is taken over in about 2 s")
}

// In a ring of three, the survivors lack a witness, and need the store for their leases.
func TestKnownIssueCrashInStoreOutageDelaysOtherCachedReads(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	k := s.addKeyOwnedBy("d/", s.workers[0])
	s.putDirectly(k)
	s.stat(k)
	repair := s.applyEffect(effectDrop, func(t *transit) bool { return t.storeOperation != storeNone })
	s.crash(true, s.workers[1])
	s.wait(2 * time.Second)
	read := s.start(s.newStat(k, false))
	s.wait(time.Second)
	isServed := read.isDone && read.err == nil
	repair()
	s.finish(read)
	knownissue.Check(t, isServed, "a healthy worker serves its cached paths")
}

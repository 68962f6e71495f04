package simulation

import (
	"testing"
	"time"
)

// expectPageHitsToEnd lists a directory at viewServer continuously, runs fault, and requires that its page is a hit until
// isUnsafe, and no longer from then on.
func (s *script) expectPageHitsToEnd(viewServer *worker, fault func(), isUnsafe func() bool) {
	s.t.Helper()
	directory := s.findDirectoryServedBy(viewServer)
	query := newQuery(directory, "")
	s.putDirectly(s.addKey(directory + "k"))
	s.list(query)
	s.list(query)
	isHit := func() bool {
		_, ok := viewServer.process.node.Coherence.TryList(query, viewServer.clock.read(s.now))
		return ok
	}
	fault()
	wasHit := false
	s.waitUntil("the view server must stop serving the view", time.Minute, func() bool {
		if isUnsafe() {
			return true
		}
		wasHit = isHit()
		if !wasHit {
			s.startAt(viewServer, s.newFirstPage(query))
		}
		return false
	})
	if !wasHit || isHit() {
		s.t.Fatalf("the page was a hit before the fault took effect: %t, and after: %t; expected true and false", wasHit, isHit())
	}
}

func TestScriptPageHitNeedsLeases(t *testing.T) {
	s := newScript(t, 3)
	viewServer := s.workers[0]
	s.expectPageHitsToEnd(viewServer, func() { s.isolate(viewServer) }, func() bool { return !viewServer.process.holdsLeases() })
}

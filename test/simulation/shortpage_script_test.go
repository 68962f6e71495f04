package simulation

import (
	"testing"
	"time"
)

// A store returns empty pages over a range of delete markers, here for longer than the request timeout.
func TestScriptListingOutlastsLongRunOfEmptyPages(t *testing.T) {
	s := newScript(t, 3)
	s.addObjects("d/", 3)
	emptyUntil := s.now + 2*s.config.node.RequestTimeout
	s.store.limitPage = func() int {
		if s.now < emptyUntil {
			return 0
		}
		return 1000
	}
	page := s.newFirstPage(newQuery("d/", ""))
	s.finish(s.startAt(findOwner(page.hash, s.workers...), page))
}

// A full page would take 1,000 LISTs, one after another.
func TestScriptLongRunOfShortPagesEndsPageEarly(t *testing.T) {
	s := newScript(t, 3)
	s.addObjects("d/", 1000)
	s.store.limitPage = func() int { return 1 }
	page := s.newFirstPage(newQuery("d/", ""))
	if elapsed := s.finish(s.startAt(findOwner(page.hash, s.workers...), page)); elapsed > 10*time.Second {
		t.Errorf("the first page took %v, expected at most 10 s", elapsed)
	}
	s.finishListing(page.reply.next)
}

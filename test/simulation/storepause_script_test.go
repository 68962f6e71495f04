package simulation

import (
	"testing"
	"time"
)

// The pauses start at each half second around the refresh of a view or an entry.
func TestScriptBusyPathsOutlastStorePause(t *testing.T) {
	for name, newRequest := range map[string]func(*script, *keyHistory) operation{
		"listing": func(s *script, _ *keyHistory) operation { return s.newFirstPage(newQuery("d/", "")) },
		"stat":    func(s *script, k *keyHistory) operation { return s.newStat(k, false) },
	} {
		for pauseDelay := 22*time.Second + 250*time.Millisecond; pauseDelay < 30*time.Second; pauseDelay += time.Second / 2 {
			s := newScript(t, 3)
			k, openedAt := s.addObjects("d/", 3)[0], s.now
			s.schedule(nil, pauseDelay, func() { s.schedule(nil, 5*time.Second, s.applyEffect(effectHold, matchStore())) })
			for s.finish(s.start(newRequest(s, k))); s.now < openedAt+35*time.Second; s.wait(50 * time.Millisecond) {
				if elapsed := s.finish(s.start(newRequest(s, k))); elapsed > 100*time.Millisecond {
					t.Fatalf("a %s took %v in a store pause of 5 s that started after %v", name, elapsed, pauseDelay)
				}
			}
		}
	}
}

// The LISTs read the store together, and their responses arrive up to 5 s apart.
func TestScriptSlowOverlappingListingsKeepUnchangedKeysCached(t *testing.T) {
	for seed := range uint64(10) {
		s := startScript(t, seed+1, newProductionConfig(5))
		keys := s.addObjects("d/", 40)
		s.list(newQuery("d/", ""))
		s.stat(keys...)
		s.addLinkFault(&linkFault{matches: matchResponse(storeList), effect: effectDelay, maxDelay: 5 * time.Second})
		s.addLinkFault(&linkFault{matches: func(t *transit) bool { return t.envelope != nil }, effect: effectDelay, maxDelay: 50 * time.Millisecond})
		var calls []*call
		for index, w := range s.workers {
			query := newQuery("d/", []string{"/", ""}[index%2])
			if index > 0 {
				query.StartAfter = keys[index].key
			}
			calls = append(calls, s.startOpen(w, newOpenRequest(query)))
		}
		s.finish(calls...)
		s.expectStoreRequests(0, keys[30])
	}
}

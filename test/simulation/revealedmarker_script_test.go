package simulation

import (
	"testing"
	"time"
)

func startWithConfirmedMarker(t *testing.T) (s *script, data, marker *keyHistory) {
	s, data, marker = newRestoreScript(t)
	s.stat(marker)
	s.wait(time.Second)
	s.stat(data, marker) // The first response for the marker has conflicted with its sync, and is not cached.
	s.wait(time.Millisecond)
	return s, data, marker
}

func TestScriptUnchangedRevealedMarkerLeavesItsDirectoryCached(t *testing.T) {
	s, data, marker := startWithConfirmedMarker(t)
	s.finish(s.start(s.newRevealedSync(marker)))
	s.expectCachedStat(data)
	s.finish(s.start(s.newRevealedSync(s.addKey("d/absent.done"))))
	s.expectCachedStat(data)
}

func TestScriptChangedRevealedMarkerPublishesItsDirectory(t *testing.T) {
	s, data, marker := startWithConfirmedMarker(t)
	s.putDirectly(data)
	s.wait(time.Millisecond)
	s.putDirectly(marker)
	s.wait(time.Millisecond)
	s.finish(s.start(s.newRevealedSync(marker)))
	s.wait(time.Millisecond)
	s.stat(data, marker)
	s.expectBranch("write_published_by_marker")
}

// The marker is restored between the store's response and the owner's lookup, which therefore finds the confirmed version.
func TestScriptRevealedAbsenceEndsAConfirmation(t *testing.T) {
	s, _, marker := startWithConfirmedMarker(t)
	s.deleteDirectly(marker)
	sync := s.newRevealedSync(marker)
	s.wait(time.Millisecond)
	s.restoreFirstVersion(marker)
	s.wait(time.Millisecond)
	previousCount := s.branchCounts["marker_synced"]
	s.finish(s.start(sync))
	s.expectSyncCount(previousCount + 1)
}

package simulation

import (
	"fmt"
	"testing"
	"time"
)

const markerMemoryLimit = 2 << 20

func newSmallMarkerScript(t *testing.T) *script {
	c := newProductionConfig(1)
	c.markerPatterns, c.node.StorePageSize, c.node.MemoryLimit = []string{"_SUCCESS"}, 100, markerMemoryLimit
	return startScript(t, 1, c)
}

// statInDeepDirectories adds and reads count objects called name, each in nine directories of its own.
func (s *script) statInDeepDirectories(count int, name string) {
	for index := range count {
		k := s.addKey(fmt.Sprintf("jobs/%05d/a/b/c/d/e/f/g/h/%s", index, name))
		s.putDirectly(k)
		s.stat(k)
	}
}

// The record of a marker holds the registrations of its directory and of all ancestors.
func TestScriptMarkerRecordsLeaveMemoryForEntries(t *testing.T) {
	s := newSmallMarkerScript(t)
	s.statInDeepDirectories(800, "_SUCCESS")
	s.wait(65 * time.Second)
	if stats := s.workers[0].process.node.Coherence.GetStats(); stats.EntryBytes > markerMemoryLimit*3/4 {
		t.Errorf("the idle worker has %+v, expected at most three quarters of %d bytes", stats, markerMemoryLimit)
	}
	keys := s.addObjects("d/", 5)
	s.stat(keys...)
	s.statFor(5*time.Second, keys...)
}

func TestScriptScanOfDirectoriesKeepsTheRecordsOfFewMarkers(t *testing.T) {
	s := newSmallMarkerScript(t)
	marker := s.addKey("d/_SUCCESS")
	s.putDirectly(marker)
	s.pollMarker(marker, 5*time.Second)
	s.statInDeepDirectories(800, "file")
	s.expectBranch("registration_evicted")
	if syncCount := s.pollMarker(marker, time.Second); syncCount != 0 {
		t.Errorf("the marker took %d syncs after the scan, expected 0", syncCount)
	}
}

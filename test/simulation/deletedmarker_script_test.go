package simulation

import (
	"testing"
	"time"
)

// The marker is deleted between the store's response, which a client receives, and the owner's lookup.
func TestScriptRevealedMarkerPublishesAfterItsDeletion(t *testing.T) {
	s, data, marker := startWithConfirmedMarker(t)
	s.putDirectly(data)
	s.wait(time.Millisecond)
	s.putDirectly(marker)
	s.wait(time.Millisecond)
	sync := s.newRevealedSync(marker)
	s.wait(time.Millisecond)
	s.deleteDirectly(marker)
	s.wait(time.Millisecond)
	s.finish(s.start(sync))
	s.wait(time.Millisecond)
	headCount := s.traffic.storeRequests[storeHead]
	s.stat(data)
	if s.traffic.storeRequests[storeHead] == headCount {
		t.Error("the stat took no HEAD, expected the returned marker to end the cached versions of its directory")
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// The marker is deleted between the store's response, which a client receives, and the owner's lookup.
func TestKnownIssueRevealedMarkerPublishesNothingAfterItsDeletion(t *testing.T) {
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
	knownissue.Check(t, s.traffic.storeRequests[storeHead] > headCount, "a returned marker ends the cached versions of its directory")
}

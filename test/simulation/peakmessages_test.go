package simulation

import (
	"testing"
	"time"
)

// The relays take 7 to 8 messages a second at any -peak-workers. Views that are still being merged add polls in a large ring.
func TestPeakMessagesPerWorkerAreBounded(t *testing.T) {
	const duration = 50 * time.Second
	s, maxRenewalRate := startPeakScript(t), 12.0
	if len(s.workers) > 100 {
		maxRenewalRate = 20
	}
	var counts peakCost
	c := s.measure(func() { counts = s.measureRequests("steady", duration) })
	workerSeconds := float64(len(s.workers)) * duration.Seconds()
	renewalRate := (counts.messageCounts["poll"] + counts.messageCounts["relay"]) * peakRequestsPerPage * float64(*peakPageCount)
	t.Logf("a worker sends %.1f peer messages a second, of which %.1f are for renewals, and %.1f membership messages",
		float64(c.peerCount)/workerSeconds, renewalRate, float64(c.membershipCount)/workerSeconds)
	t.Logf("per request: %.4v", counts.messageCounts)
	if renewalRate > maxRenewalRate {
		t.Errorf("expected at most %.0f messages for renewals", maxRenewalRate)
	}
}

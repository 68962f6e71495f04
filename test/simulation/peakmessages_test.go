package simulation

import (
	"reflect"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

// The relays take 7 to 8 messages a second at any -peak-workers. Views that are still being merged add polls in a large ring.
func TestPeakMessagesPerWorkerAreBounded(t *testing.T) {
	const duration, maxRenewalRate = 50 * time.Second, 12.0
	s := startPeakScript(t)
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

// The views of a cold start are merged in its second period, and each sharer must learn that they are gone. Polls that await a proof still close some.
func TestPeakBulletinsReportWithdrawnViews(t *testing.T) {
	s := startColdPeakScript(t)
	s.measureRequests("cold start", 20*time.Second)
	polledCount, earlierCount := 0, s.branchCounts["view_superseded"]
	s.applyEffect(effectDrop, func(message *transit) bool {
		if e := message.envelope; e != nil && e.Method == "poll" && e.Kind == peer.KindReply && e.Body != nil {
			for _, status := range reflect.ValueOf(e.Body).Elem().FieldByName("Views").Seq2() {
				if status.FieldByName("IsWithdrawn").Bool() {
					polledCount++
				}
			}
		}
		return false
	})
	s.measureRequests("views are merged", 50*time.Second)
	watchCount := (s.branchCounts["view_superseded"] - earlierCount) * len(s.workers)
	t.Logf("polls closed %d of %d watches", polledCount, watchCount)
	if polledCount >= watchCount/2 {
		t.Error("expected polls to close under half of the watches")
	}
}

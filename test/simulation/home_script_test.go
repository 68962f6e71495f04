package simulation

import (
	"fmt"
	"testing"
	"time"
)

func TestColdListingAndSyncOfSmallDirectoryGrowOnlyByTheAnnouncement(t *testing.T) {
	t.Parallel()
	const directoryCount = 200
	for _, workerCount := range []int{10, 100} {
		s := newScript(t, workerCount)
		run := func(name string) {
			for index := range directoryCount {
				directory := fmt.Sprintf("%s%d/", name, index)
				s.finish(s.start(s.newFirstPage(newQuery(directory, "/"))), s.start(s.newPrefixSync(directory)))
			}
		}
		s.config.listLatency = time.Millisecond
		run("a") // registers every worker at the root
		// The sync registers, asks for the sharers and revokes at one. The listing can revoke too, and reports its miss.
		c := s.measure(func() { run("b") })
		if count := c.peerCount - s.expectSyncAnnouncements(directoryCount); count > 10*directoryCount {
			t.Errorf("on %d workers, a listing and a sync take %d other peer messages, expected at most 10", workerCount, count/directoryCount)
		}
	}
}

func TestScriptPausedWorkerDelaysNoUnrelatedListing(t *testing.T) {
	s := newScript(t, 6)
	for _, w := range s.workers {
		s.stat(s.addKeyOwnedBy("d/", w))
	}
	s.config.listLatency = time.Millisecond
	s.pause(s.workers[0])
	for index := range 20 {
		query := newQuery(fmt.Sprintf("d/%d/", index), "/")
		if hash, _ := query.Hash(); findOwner(hash, s.workers...) == s.workers[0] {
			continue
		}
		if elapsed := s.finish(s.start(s.newFirstPage(query))); elapsed > 20*time.Millisecond {
			t.Fatalf("the listing of %s took %v, expected no wait for the paused worker", query.Prefix, elapsed)
		}
	}
}

// Every worker has a page request in progress when the ring changes.
func TestScriptRingChangesCostWaitingPagesFewMessages(t *testing.T) {
	const workerCount = 30
	s := newScript(t, workerCount)
	crashTwo := func(first int) {
		epoch := s.getEpoch()
		s.crash(false, s.workers[first:first+2]...)
		s.waitUntil("the crashed workers are removed", 3*time.Second, func() bool { return s.getEpoch() > epoch })
		s.wait(time.Second)
	}
	var calls []*call
	crashTwo(0)
	c := s.measure(func() {
		for _, viewServer := range s.workers[6:] {
			calls = append(calls, s.startAt(viewServer, s.newFirstPage(newQuery(s.findDirectoryServedBy(viewServer), ""))))
		}
		crashTwo(2)
		crashTwo(4)
		s.finish(calls...)
	})
	// Each rebuild of a home takes two messages per member.
	if perMember := float64(c.peerCount) / float64(len(calls)) / workerCount; perMember > 7 {
		t.Errorf("a page takes %.1f peer messages per member, expected at most 7", perMember)
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

// These scripts cover the waits that a takeover, a join or a broken link adds to a listing.

func TestColdListingOutlastsCrashAndRestartByOneList(t *testing.T) {
	runScenario(t, []int{3, 5, 20}, func(s *script) time.Duration {
		s.addObjects("d/", 3)
		faultTarget := s.drawFaultTarget()
		s.crash(false, faultTarget)
		s.schedule(nil, s.drawDuration(0, time.Second), func() { s.startProcess(faultTarget) })
		elapsed := s.finish(s.start(s.newFirstPage(newQuery("d/", ""))))
		if elapsed > 1100*time.Millisecond {
			s.t.Fatalf("the listing took %v, expected at most 1.1s", elapsed)
		}
		return elapsed
	})
}

func TestScriptMovedSectionIsNotListedByOldViewServer(t *testing.T) {
	s := newScript(t, 3)
	joiner := s.addWorker()
	prefix := s.findDirectoryServedBy(joiner)
	s.addObjects(prefix, 3)
	// Each LIST outlasts the client's first attempt.
	s.addLinkFault(&linkFault{matches: matchResponse(storeList), effect: effectDelay, minDelay: 4 * time.Second})
	before := s.traffic.storeRequests[storeList]
	page := s.start(s.newFirstPage(newQuery(prefix, "")))
	s.wait(10 * time.Millisecond)
	s.startProcess(joiner)
	s.finish(page)
	s.wait(settleTime) // The new view server's LIST races with the reply to the first attempt.
	if count := s.traffic.storeRequests[storeList] - before; count != 2 {
		t.Fatalf("the page took %d LISTs, expected the one that the join aborted and the new view server's", count)
	}
}

func TestScriptPageAsksAgainOnlyForKeysOfCrashedOwner(t *testing.T) {
	s := newScript(t, 3)
	viewServer, survivor, faultTarget := s.workers[0], s.workers[1], s.workers[2]
	prefix := s.findDirectoryServedBy(viewServer)
	kept, moved := s.addKeyOwnedBy(prefix+"a", survivor), s.addKeyOwnedBy(prefix+"b", faultTarget, viewServer)
	s.list(newQuery(prefix, ""))
	s.wait(time.Second)
	s.putThrough(kept)
	s.putThrough(moved)
	s.crash(false, faultTarget)
	statCount := 0
	s.applyEffect(effectDrop, func(t *transit) bool {
		if t.to == survivor && matchRequest("stat", survivor)(t) {
			statCount++
		}
		return false
	})
	s.list(newQuery(prefix, ""))
	if statCount != 1 {
		t.Fatalf("the surviving owner was asked %d times, expected once", statCount)
	}
}

func TestScriptBrokenLinkDelaysOnlyTheFirstCall(t *testing.T) {
	s := newScript(t, 3)
	viewServer, owner := s.workers[0], s.workers[1]
	prefix := s.findDirectoryServedBy(viewServer)
	k := s.addKeyOwnedBy(prefix, owner)
	s.list(newQuery(prefix, ""))
	s.putThrough(k)
	s.stat(k)
	readPage := func() time.Duration { return s.finish(s.start(s.newFirstPage(newQuery(prefix, "")))) }
	repair := s.applyEffect(effectDrop, func(t *transit) bool { return t.from == viewServer && t.to == owner })
	if first, second := readPage(), readPage(); first < 200*time.Millisecond || second > 20*time.Millisecond {
		t.Fatalf("the pages took %v and %v, expected only the first to wait for a retransmission", first, second)
	}
	repair()
	s.wait(time.Second)
	readPage()
	relayedCount := s.branchCounts["call_relayed"]
	readPage()
	if s.branchCounts["call_relayed"] != relayedCount {
		t.Fatal("a call was relayed after the link had healed")
	}
}

// A process that exits discards the messages that it has not written yet.
func TestScriptDrainSettlesIfItsFirstSettlementIsLost(t *testing.T) {
	for index := range 4 {
		s := newScript(t, 4)
		w, sentCount := s.workers[index], 0
		s.applyEffect(effectDrop, func(t *transit) bool {
			if t.from != w || t.message == nil || t.message.Kind != membership.KindSettlement {
				return false
			}
			sentCount++
			return sentCount < len(s.workers)
		})
		w.process.drain()
		s.waitUntil("the others take over and the worker exits", 2*time.Second, func() bool { return s.isSettledWithout(w) && w.process == nil })
	}
}

func TestScriptDrainSettlesIfEverySettlementIsLost(t *testing.T) {
	for _, workerCount := range []int{2, 4, 20} {
		for index := range min(workerCount, 4) {
			s := newScript(t, workerCount)
			w := s.workers[index]
			s.applyEffect(effectDrop, matchKind(membership.KindSettlement))
			w.process.drain()
			s.waitUntil("the others take over and the worker exits", silenceTakeoverLimit, func() bool { return s.isSettledWithout(w) && w.process == nil })
		}
	}
}

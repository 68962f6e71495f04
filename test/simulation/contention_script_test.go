package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"

	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

// Two listings are in their rounds. The miss waits for the newer one, in which a sync then makes its path dirty.
func TestScriptMissWaitsForAtMostOneListing(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.stat(s.addKeyOwnedBy(s.directory+"other", s.owner)) // makes the owner a sharer
	var releaseLists, releaseRounds []func()
	for _, delimiter := range []string{"", "/"} {
		releaseLists = append(releaseLists, s.holdFirst(matchResponse(storeList)))
		s.expectWaiting(s.start(s.newFirstPage(newQuery(s.directory, delimiter))), 3*time.Second)
	}
	for _, releaseList := range releaseLists {
		var held *peer.Envelope
		releaseRounds = append(releaseRounds, s.hold(func(t *transit) bool {
			if held == nil && matchReply("revoke", s.owner)(t) {
				held = t.envelope
			}
			return held != nil && t.envelope != nil && t.envelope.Kind == peer.KindReply &&
				t.envelope.To.Incarnation == held.To.Incarnation && t.envelope.CallID == held.CallID
		}))
		releaseList()
		s.wait(50 * time.Millisecond)
	}
	stat := s.start(s.newStat(s.k, false))
	s.finish(s.start(s.newPrefixSync(s.directory)))
	s.expectWaiting(stat, 200*time.Millisecond)
	releaseRounds[1]()
	s.waitUntil("the stat reads the store", 200*time.Millisecond, func() bool { return stat.isDone })
	releaseRounds[0]()
	s.list(s.query)
}

// expectCachedStat fails the test if a stat of k needs the store.
func (s *script) expectCachedStat(k *keyHistory) {
	s.t.Helper()
	headCount, stat := s.traffic.storeRequests[storeHead], s.start(s.newStat(k, false))
	if elapsed := s.finish(stat); elapsed > 200*time.Millisecond || s.traffic.storeRequests[storeHead] != headCount {
		s.t.Fatalf("a stat of %s took %v and %d HEADs, expected at most 200ms and none",
			k.key, elapsed, s.traffic.storeRequests[storeHead]-headCount)
	}
}

func TestScriptOverlappingListingsConflictOnlyWhereTheyDiffer(t *testing.T) {
	s := newViewScript(t)
	changed, deleted, added := s.addKey(s.directory+"a"), s.addKey(s.directory+"b"), s.addKey(s.directory+"z")
	s.putDirectly(s.k, changed, deleted)
	release := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putDirectly(changed, added)
	s.deleteDirectly(deleted)
	s.list(newQuery("", ""))
	release()
	s.expectCachedStat(s.k)
	s.list(s.query)
	s.stat(changed, deleted, added)
}

// listSimultaneously has the directory and the bucket listed by two workers, whose rounds each wait for the other worker.
func (s *viewScript) listSimultaneously() (wideQuery object.ListRequest, wideViewServer *worker) {
	s.t.Helper()
	wideQuery = newQuery("", "")
	wideViewServer = findOwner(s.newFirstPage(wideQuery).hash, s.workers...)
	s.stat(s.addKeyOwnedBy(s.directory+"a", s.viewServer), s.addKeyOwnedBy(s.directory+"b", wideViewServer)) // makes both sharers
	s.putDirectly(s.k)
	releaseLists := s.hold(matchResponse(storeList))
	narrow, wide := s.start(s.newFirstPage(s.query)), s.start(s.newFirstPage(wideQuery))
	s.wait(settleTime)
	// A longer hold would make a round repeat its revocation, after the other round has finished.
	releaseRounds := s.hold(func(t *transit) bool { return t.envelope != nil && t.envelope.Method == "revoke" })
	releaseLists()
	s.expectWaiting(narrow, 200*time.Millisecond)
	s.expectWaiting(wide, 0)
	releaseRounds()
	s.finish(narrow, wide)
	s.expectBranch("conflict_excused")
	return wideQuery, wideViewServer
}

func TestScriptSimultaneousRoundsKeepEqualVersions(t *testing.T) {
	s := newViewScript(t)
	s.listSimultaneously()
	s.expectCachedStat(s.k)
}

// The older view has taken the path back, and the view server of the newer one replies late, as it does during a refresh.
func TestScriptMissFindsOlderViewDuringRefresh(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	wide := newQuery("", "")
	s.addObjects("other/", 3)
	s.stat(s.k)
	s.list(wide)
	s.list(s.query)
	s.finish(s.start(s.newPrefixSync("")))
	s.list(wide)
	release := s.holdFirst(matchReply("fetch", s.viewServer))
	s.expectCachedStat(s.k)
	release()
}

func TestScriptOverduePageListsAllItsGapsAtOnce(t *testing.T) {
	s := newScript(t, 4)
	for _, directory := range []string{"d/a/", "d/b/", "d/c/", "d/d/", "d/e/", "d/f/", "d/g/"} {
		s.addObjects(directory, 1)
	}
	query := newQuery("d/", "")
	s.list(query)
	for _, directory := range []string{"d/b/", "d/d/", "d/f/"} {
		s.finish(s.start(s.newPrefixSync(directory)))
	}
	listCount := s.traffic.storeRequests[storeList]
	release := s.startHeld(s.newFirstPage(query), storeList)
	s.wait(settleTime)
	release()
	if count := s.traffic.storeRequests[storeList] - listCount; count != 2 {
		t.Fatalf("the page took %d LISTs, expected one for the first gap and one for the rest", count)
	}
}

// Both views serve the key, and each has recorded the other's view server as a revoker. A refresh that finds no change must
// keep that record for the refresh that finds one.
func TestScriptRefreshKeepsRevokerOfCleanName(t *testing.T) {
	s := newViewScript(t)
	wideQuery, wideViewServer := s.listSimultaneously()
	s.wait(26 * time.Second)
	s.finish(s.startOpen(s.viewServer, newOpenRequest(s.query)))
	s.wait(time.Second)
	s.finish(s.startOpen(wideViewServer, newOpenRequest(wideQuery)))
	s.wait(25 * time.Second)
	s.putDirectly(s.k)
	s.finish(s.startOpen(s.viewServer, newOpenRequest(s.query)))
	if count := s.branchCounts["view_refreshed"]; count != 3 {
		t.Fatalf("the views were refreshed %d times, expected 3", count)
	}
	s.list(s.query)
	s.list(wideQuery)
}

// The page has a dirty key of the failed owner, and a gap after it.
func TestScriptPageListsDuringTakeover(t *testing.T) {
	s := newRuleScript(t)
	s.list(s.query)
	s.putThrough(s.key)
	s.finish(s.start(s.newPrefixSync(s.directory + "nested/")))
	s.crash(true, s.owner)
	page := s.start(s.newFirstPage(s.query))
	s.expectWaiting(page, settleTime)
	s.waitUntilSettledWithout(s.owner)
	s.expectBranch("page_hedged")
	s.hold(func(t *transit) bool { return t.storeOperation == storeList || t.storeOperation == storeHead })
	if elapsed := s.finish(page); elapsed > 50*time.Millisecond {
		t.Fatalf("the page took %v after the takeover, expected at most 50ms", elapsed)
	}
}

// The only view of the key is being listed again, slowly. The wait for the takeover counts toward the wait for that.
func TestScriptMissAfterTakeoverWaitsLessForAListing(t *testing.T) {
	s := newRuleScript(t)
	s.stat(s.addKeyOwnedBy(s.directory+"other", s.successor)) // makes the successor a sharer
	s.list(s.query)
	s.finish(s.start(s.newPrefixSync(s.directory)))
	release := s.startHeld(s.newFirstPage(s.query), storeList)
	s.crash(true, s.owner)
	s.waitUntil("the owner is removed", 3*time.Second, func() bool { return len(s.getRing().Members) == 3 })
	s.wait(100 * time.Millisecond)
	stat := s.startAt(s.successor, s.newStat(s.key, false))
	s.waitUntilSettledWithout(s.owner)
	if elapsed := s.finish(stat); elapsed > 600*time.Millisecond {
		t.Fatalf("the stat took %v after the takeover, expected at most 600ms", elapsed)
	}
	release()
}

// holdListingOfOnlyView leaves the key without a source, and holds the LIST that would restore the view of it.
func (s *ruleScript) holdListingOfOnlyView() (release func()) {
	s.stat(s.addKeyOwnedBy(s.directory+"other", s.owner)) // makes the owner a sharer
	s.list(s.query)
	s.finish(s.start(s.newPrefixSync(s.directory)))
	return s.startHeld(s.newFirstPage(s.query), storeList)
}

// A takeover that starts during this wait adds to it, and the sum must stay under 2 s.
func TestScriptMissWaitsBrieflyForAnotherClientsListing(t *testing.T) {
	s := newRuleScript(t)
	release := s.holdListingOfOnlyView()
	if elapsed := s.finish(s.start(s.newStat(s.key, false))); elapsed < 200*time.Millisecond || elapsed > 500*time.Millisecond {
		t.Errorf("the stat took %v, expected 200ms to 500ms", elapsed)
	}
	release()
}

// A second listing starts its round while the miss waits for the round of the first.
func TestScriptMissDoesNotWaitForALaterListing(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.stat(s.addKeyOwnedBy(s.directory+"other", s.owner)) // makes the owner a sharer
	var releaseLists []func()
	for _, delimiter := range []string{"", "/"} {
		releaseLists = append(releaseLists, s.holdFirst(matchResponse(storeList)))
		s.expectWaiting(s.start(s.newFirstPage(newQuery(s.directory, delimiter))), 3*time.Second)
	}
	releaseRounds := s.hold(matchReply("revoke", s.owner))
	releaseLists[0]()
	s.wait(50 * time.Millisecond)
	stat := s.start(s.newStat(s.k, false))
	s.expectWaiting(stat, 200*time.Millisecond)
	releaseLists[1]()
	s.waitUntil("the stat reads the store", 200*time.Millisecond, func() bool { return stat.isDone })
	releaseRounds()
	s.list(s.query)
}

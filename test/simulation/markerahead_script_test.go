package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// These scripts test the views that are opened ahead of listings, which confirm their markers at once.

// startOpenAhead has server list everything under prefix, as the read-ahead of a listing does.
func (s *script) startOpenAhead(server *worker, prefix string) *call {
	request := newOpenRequest(newQuery(prefix, ""))
	request.IsListedNext = true
	return s.startOpen(server, request)
}

func TestScriptViewAheadOfListingsServesItsMarkersAfterOneRefresh(t *testing.T) {
	const directoryCount = 20
	for serverIndex := range 3 {
		s := newMarkerScript(t, 1000)
		for index := range directoryCount {
			s.putDirectly(s.addKey(fmt.Sprintf("t/d%02d/data", index)), s.addKey(fmt.Sprintf("t/d%02d/m.done", index)))
		}
		s.wait(newFileAge + time.Minute)
		s.finish(s.startOpenAhead(s.workers[serverIndex], "t/"))
		for index := range directoryCount {
			s.list(newQuery(fmt.Sprintf("t/d%02d/", index), "/"))
		}
		if requests := s.traffic.storeRequests; requests[storeList] != 2 || requests[storeHead] != 0 {
			t.Errorf("with the view at worker %d, the listings took %d LISTs and %d HEADs, expected 2 and 0",
				serverIndex, requests[storeList], requests[storeHead])
		}
		s.expectSyncCount(directoryCount)
	}
}

func TestScriptViewAheadOfListingsLeavesTheMarkerOfAWiderDirectory(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	s.finish(s.startOpenAhead(s.others[0], s.directory))
	s.wait(time.Second)
	s.expectSyncCount(0)
}

// The first LIST has the restored marker beside the file from before the restore, as a page that is no snapshot can.
func TestScriptViewAheadOfListingsIsListedAgainAfterItsSyncs(t *testing.T) {
	s := newConfirmationScript(t, "z.done")
	s.putDirectly(s.data)
	s.deleteDirectly(s.marker)
	s.wait(newFileAge + time.Minute)
	s.store.limitPage = func() int { return 1 }
	s.addObjects(s.directory+"t", 1)
	listCount := 0
	release := s.holdFirst(func(t *transit) bool {
		if t.storeOperation == storeList && t.from != nil {
			listCount++
		}
		return listCount == 2
	})
	opening := s.startOpenAhead(s.others[0], "t/")
	s.expectWaiting(opening, time.Second)
	s.restoreFirstVersion(s.data)
	s.restoreFirstVersion(s.marker)
	release()
	s.finish(opening)
	s.expectBranch("markers_confirmed_before_listing")
	s.wait(5 * time.Second)
	s.stat(s.marker)
	s.wait(time.Millisecond)
	s.stat(s.data)
}

// The marker is deleted and found absent while the first batch is being confirmed. Confirming it in the second batch would
// hide its restore, because the view's refresh fails.
func TestScriptViewAheadOfListingsConfirmsNoRevokedMarker(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	var keys []string
	for index := range policy.MaxMarkersAhead {
		keys = append(keys, fmt.Sprintf("t/a/%04d.done", index))
	}
	s.addKeys(keys...)
	s.putDirectly(s.store.getKeysUnder("t/a/")...)
	s.wait(time.Minute)
	home := s.findHome("t/a/", s.workers...)
	server := s.getOtherWorkers(home)[0]
	release := s.hold(matchReply("confirm", home))
	request := newOpenRequest(newQuery("t/", ""))
	request.IsListedNext, request.End = true, s.marker.key // without the file
	s.finish(s.startOpen(server, request))
	s.deleteDirectly(s.marker)
	s.finish(s.startOpen(home, newOpenRequest(newQuery(s.directory+"m", "/"))))
	s.applyEffect(effectDrop, func(t *transit) bool { return t.storeOperation == storeList })
	release()
	s.wait(time.Second)
	s.expectRestoreToPublish(func() { s.stat(s.marker) })
}

func TestScriptViewAheadOfListingsOutlastsTheHomeOfAMarker(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	s.wait(newFileAge)
	s.hold(matchRequest("confirm", s.home))
	s.finish(s.startOpenAhead(s.others[0], "t/"))
	s.expectBranch("markers_confirmed_before_listing")
	listing := s.start(s.newFirstPage(newQuery("t/", "")))
	s.crashAndSettle(s.home)
	s.finish(listing)
	s.expectBranch("marker_confirmed")
	syncCount := s.branchCounts["marker_synced"]
	s.wait(time.Second)
	s.list(newQuery("t/", ""))
	s.expectSyncCount(syncCount)
}

// Until the marker's sync arrives, only the marker is dirty in the directory.
func TestScriptFirstListingWaitsForTheViewAheadOfIt(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	s.wait(newFileAge)
	release := s.hold(matchRequest("confirm", s.home))
	s.finish(s.startOpenAhead(s.others[0], "t/"))
	listing := s.start(s.newFirstPage(s.getMarkerQuery()))
	s.expectWaiting(listing, 100*time.Millisecond)
	release()
	s.finish(listing)
	s.wait(time.Second)
	if count := s.traffic.storeRequests[storeList]; count != 2 {
		t.Errorf("the view and the listing took %d LISTs, expected 2", count)
	}
}

// The view of t/ guides a walk, and gets more syncs than it may have dirty names. One of them follows the removal of t/b/.
func TestScriptSyncsUnderListedPrefixesLeaveTheViewOpen(t *testing.T) {
	const pageSize = 5
	s := newMarkerScript(t, pageSize)
	first, second := s.addKey("t/a/0/data"), s.addKey("t/b/0/data")
	s.putDirectly(first, second)
	s.list(newQuery("t/", "/"))
	s.deleteDirectly(second)
	for index := range 2 * policy.ListingViewPages * pageSize {
		s.finish(s.start(s.newPrefixSync(fmt.Sprintf("t/%c/%d/", 'a'+index%2, index/2))))
	}
	s.list(newQuery("t/", "/"))
	if count := s.branchCounts["view_too_dirty"]; count > 0 {
		t.Errorf("%d views were closed for their dirty names, expected 0", count)
	}
}

// The syncs stand for those of markers in adjacent views. t/a/ has a file in this view, and t/b/ has none.
func TestScriptUnreadViewIsRepairedAfterASync(t *testing.T) {
	for _, directory := range []string{"t/a/", "t/b/"} {
		s := newMarkerScript(t, 1000)
		s.putDirectly(s.addKey("t/a/data"), s.addKey("t/c/data"))
		s.wait(newFileAge + time.Minute)
		s.finish(s.startOpenAhead(s.workers[0], "t/"))
		s.finish(s.start(s.newPrefixSync(directory)))
		s.wait(time.Second)
		repairedCount := s.traffic.storeRequests[storeList]
		s.list(newQuery("t/", ""))
		if count := s.traffic.storeRequests[storeList]; repairedCount != 2 || count != 2 {
			t.Errorf("after a sync of %s, there were %d LISTs before the listing and %d after it, expected 2 and 2",
				directory, repairedCount, count)
		}
	}
}

// The repair's LIST has the file from before the second sync, so its response must not serve that directory.
func TestScriptSyncDuringARepairCausesAnotherUpToTheLimit(t *testing.T) {
	s := newMarkerScript(t, 1000)
	file := s.addKey("t/a/data")
	s.putDirectly(file, s.addKey("t/c/data"))
	s.wait(newFileAge + time.Minute)
	s.finish(s.startOpenAhead(s.workers[0], "t/"))
	release := s.holdFirst(func(t *transit) bool { return t.storeOperation == storeList && t.from == nil })
	s.finish(s.start(s.newPrefixSync("t/a/")))
	s.wait(500 * time.Millisecond)
	s.putDirectly(file)
	s.finish(s.start(s.newPrefixSync("t/a/")))
	release()
	s.wait(time.Second)
	if count := s.branchCounts["unread_view_repaired"]; count != 2 {
		t.Errorf("the view had %d repairs after a sync during the first, expected 2", count)
	}
	s.finish(s.start(s.newPrefixSync("t/c/")))
	s.wait(time.Second)
	if count := s.branchCounts["unread_view_repaired"]; count != policy.MaxRepairCount {
		t.Errorf("the view had %d repairs after a third sync, expected %d", count, policy.MaxRepairCount)
	}
	s.stat(file)
	s.list(newQuery("t/", ""))
}

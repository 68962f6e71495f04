package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

func newMarkerScript(t *testing.T, storePageSize int) *script {
	t.Helper()
	c := newProductionConfig(3)
	c.markerPatterns, c.node.StorePageSize = []string{"*.done"}, storePageSize
	return startScript(t, 1, c)
}

// Each LIST finds a new marker, whose sync makes the view dirty again.
func TestScriptSteadyMarkersDoNotStarveListing(t *testing.T) {
	for _, markerInterval := range []time.Duration{100 * time.Millisecond, 1100 * time.Millisecond} {
		for viewServerIndex := range 3 {
			s := newMarkerScript(t, 1000)
			s.addObjects("d/a", 3)
			query := newQuery("d/", "")
			s.finish(s.startOpen(s.workers[viewServerIndex], newOpenRequest(query)))
			query.Token = object.Cursor{After: "d/a"}.EncodeToken()
			s.addLinkFault(&linkFault{matches: matchResponse(storeList), effect: effectDelay, minDelay: time.Second, maxDelay: time.Millisecond})
			for index := range int(time.Minute / markerInterval) {
				marker := s.addKey(fmt.Sprintf("d/m%04d.done", index))
				s.schedule(nil, time.Duration(index)*markerInterval, func() { s.putDirectly(marker) })
			}
			s.finish(s.start(s.newPrefixSync("d/")))
			page := s.newFirstPage(query)
			elapsed := s.finish(s.startAt(findOwner(page.hash, s.workers...), page))
			if elapsed > 6*time.Second {
				t.Errorf("with a marker every %v, the page took %v, expected at most four LISTs", markerInterval, elapsed)
			}
		}
	}
}

// addMarkers writes count markers directly, or new versions of them.
func (s *script) addMarkers(count int) {
	s.wait(time.Millisecond)
	for index := range count {
		key := fmt.Sprintf("d/m%04d.done", index)
		if len(s.store.getKeysUnder(key)) == 0 {
			s.addKey(key)
		}
		s.putDirectly(s.store.getKeysUnder(key)...)
	}
}

// Each refresh of the view takes two LISTs, and the one with the markers reads the store after the one with the data.
func TestScriptSteadyMarkersDoNotStarveListingOfLargeView(t *testing.T) {
	const markerInterval = 40 * time.Millisecond
	for _, initialMarkerCount := range []int{0, 70} {
		s := newMarkerScript(t, 1000)
		oldKeys := s.addObjects("d/a", 1100)
		query := newQuery("d/", "")
		query.StartAfter = oldKeys[500].key
		query.Token = object.Cursor{After: query.StartAfter}.EncodeToken()
		page := s.newFirstPage(query)
		s.finish(s.startOpen(findOwner(page.hash, s.workers...), newOpenRequest(query)))
		s.addMarkers(initialMarkerCount)
		listCount := 0
		s.addLinkFault(&linkFault{effect: effectDelay, minDelay: time.Second / 2, maxDelay: time.Millisecond, matches: func(t *transit) bool {
			isList := t.storeOperation == storeList && t.from != nil
			if isList {
				listCount++
			}
			return isList && listCount%2 == 0
		}})
		for index := range int(10 * time.Second / markerInterval) {
			marker := s.addKey(fmt.Sprintf("d/n%04d.done", index))
			s.schedule(nil, time.Duration(index)*markerInterval, func() { s.putDirectly(oldKeys[501]) })
			s.schedule(nil, time.Duration(index)*markerInterval+time.Millisecond, func() { s.putDirectly(marker) })
		}
		s.finish(s.start(s.newPrefixSync("d/")))
		if elapsed := s.finish(s.startAt(findOwner(page.hash, s.workers...), page)); elapsed > 4*time.Second {
			t.Errorf("with %d initial markers, the page took %v, expected at most three refreshes", initialMarkerCount, elapsed)
		}
		s.expectBranch("page_kept_markers")
	}
}

// The clients of one LIST share one sync of the markers' directory, and look up no marker.
func TestScriptStampedeOnManyMarkersSharesOneSync(t *testing.T) {
	const markerCount, clientCount = 70, 300
	s := newMarkerScript(t, 1000)
	data := s.addObjects("d/sub/a", 1)[0]
	for range 2 {
		s.stat(data)
		s.putDirectly(data)
		s.addMarkers(markerCount)
		s.wait(10 * time.Second)
		before := s.traffic
		var calls []*call
		for range clientCount {
			calls = append(calls, s.start(s.newFirstPage(newQuery("d/", "/"))))
		}
		s.finish(calls...)
		headCount, messageCount := s.traffic.storeRequests[storeHead]-before.storeRequests[storeHead], s.traffic.peerMessages-before.peerMessages
		if headCount > 0 || messageCount > 50 {
			t.Errorf("%d listings took %d HEADs and %d messages, expected none and at most 50", clientCount, headCount, messageCount)
		}
		s.stat(data)
	}
}

// The LIST of the page's second slice starts during the request, but before the markers of its first slice are written.
func TestScriptSliceAfterListedMarkersIsReadAfterTheirSync(t *testing.T) {
	s := newMarkerScript(t, 1000)
	data := s.addObjects("d/x", 1)[0]
	query := newQuery("d/", "")
	query.StartAfter = "d/"
	page, second := s.newFirstPage(query), newOpenRequest(query)
	viewServer := findOwner(page.hash, s.workers...)
	second.Start = "d/n"
	s.finish(s.startOpen(viewServer, second))
	s.finish(s.start(s.newPrefixSync("d/")))
	releaseFirst := s.holdFirst(func(t *transit) bool { return t.storeOperation == storeList })
	listing := s.startAt(viewServer, page)
	s.wait(50 * time.Millisecond)
	releaseSecond := s.holdFirst(matchResponse(storeList))
	s.startOpen(viewServer, second)
	s.wait(time.Second)
	s.putDirectly(data)
	s.addMarkers(70)
	releaseFirst()
	s.wait(time.Second)
	releaseSecond()
	s.finish(listing)
}

// The page's first slice is cached, and its second takes so long that the marker in it has become old.
func TestScriptOldMarkerInLaterSliceHasPageReadAgain(t *testing.T) {
	s := newMarkerScript(t, 1000)
	data, marker := s.addObjects("d/a", 1)[0], s.addKey("d/z.done")
	query := newQuery("d/", "")
	query.StartAfter = "d/"
	request := newOpenRequest(query)
	request.End = "d/b"
	s.finish(s.startOpen(s.workers[0], request))
	s.putDirectly(data)
	s.wait(time.Millisecond)
	s.putDirectly(marker)
	s.wait(28 * time.Second)
	release := s.hold(func(t *transit) bool { return t.envelope != nil && t.envelope.Method == "publish" })
	page := s.start(s.newFirstPage(query))
	s.expectWaiting(page, 10*time.Second)
	release()
	s.finish(page)
	s.wait(time.Second)
}

func TestScriptEachVersionOfMarkerPublishesItsDirectory(t *testing.T) {
	s := newMarkerScript(t, 1000)
	data, marker := s.addObjects("d/a", 1)[0], s.addKey("d/z.done")
	for _, serveMarker := range []func(){
		func() { s.putDirectly(marker); s.list(newQuery("d/z", "")) },
		func() { s.putDirectly(marker); s.finish(s.start(s.newSync(marker, true))); s.stat(marker) },
		func() { s.putThrough(marker) },
		func() { s.putDirectly(marker); s.wait(20 * time.Second); s.stat(marker) },
	} {
		s.stat(data)
		s.putDirectly(data)
		s.wait(time.Millisecond)
		serveMarker()
		s.stat(data)
	}
}

// An empty marker that is written twice within one second has one fingerprint.
func TestScriptMarkerWithEqualFingerprintPublishesAgain(t *testing.T) {
	for _, markerCount := range []int{1, 70} {
		for _, isListed := range []bool{false, true} {
			s := newMarkerScript(t, 1000)
			data := s.addObjects("d/sub/a", 1)[0]
			s.wait(time.Second - s.now%time.Second)
			s.addMarkers(markerCount)
			markers := s.store.getKeysUnder("d/m")
			serveMarker := func() { s.stat(markers[0]) }
			if isListed {
				serveMarker = func() { s.list(newQuery("d/", "/")) }
			}
			serveMarker()
			s.stat(data)
			s.putDirectly(data)
			s.wait(time.Millisecond)
			for _, marker := range markers {
				first := marker.getLatest()
				if s.writeObject(marker, first.ETag); marker.getLatest() != first {
					t.Fatal("the second write of the marker has another fingerprint")
				}
			}
			serveMarker()
			s.stat(data)
		}
	}
}

func TestScriptMarkerIsCachedOnceItsFingerprintCannotRecur(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.addMarkers(1)
	marker := s.store.getKeysUnder("d/m")[0]
	s.wait(7 * time.Second)
	s.stat(marker, marker, marker, marker) // The sync conflicts with the first response.
	if headCount, syncCount := s.traffic.storeRequests[storeHead], s.branchCounts["marker_synced"]; headCount != 2 || syncCount != 1 {
		t.Errorf("four stats took %d HEADs and %d syncs, expected 2 and 1", headCount, syncCount)
	}
}

// pollMarker stats marker ten times a second for duration, and returns the number of syncs that this took.
func (s *script) pollMarker(marker *keyHistory, duration time.Duration) (syncCount int) {
	previousCount := s.branchCounts["marker_synced"]
	for deadline := s.now + duration; s.now < deadline; s.wait(100 * time.Millisecond) {
		s.stat(marker)
	}
	return s.branchCounts["marker_synced"] - previousCount
}

func TestScriptPolledMarkerIsSyncedForOneSecond(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.addMarkers(1)
	marker := s.store.getKeysUnder("d/m")[0]
	for range 3 {
		s.putThrough(marker)
		s.pollMarker(marker, 1500*time.Millisecond)
		if syncCount := s.pollMarker(marker, 3*time.Second); syncCount != 0 {
			t.Errorf("the polls of a marker took %d syncs after its first 1.5 s, expected 0", syncCount)
		}
	}
}

// The marker is polled throughout the second of its Last-Modified, and rewritten at the end of that.
func TestScriptMarkerPublishesEqualWriteAtEndOfSecond(t *testing.T) {
	s := newMarkerScript(t, 1000)
	data := s.addObjects("d/sub/a", 1)[0]
	marker := s.addKey("d/m.done")
	for range 2 { // The second version must not inherit the period of the first.
		s.wait(time.Second - s.now%time.Second)
		rewriteAt := s.now + time.Second - time.Millisecond
		s.putThrough(marker)
		s.pollMarker(marker, 600*time.Millisecond)
		s.stat(marker, data, data)
		s.wait(rewriteAt - time.Millisecond - s.now)
		s.putDirectly(data)
		s.wait(time.Millisecond)
		first := marker.getLatest()
		if s.writeObject(marker, first.ETag); marker.getLatest() != first {
			t.Fatal("the second write of the marker has another fingerprint")
		}
		s.wait(2 * time.Second)
		s.stat(marker, data)
	}
}

// Two multipart uploads that start in one second have one Last-Modified, however late the second is completed.
func TestScriptSyncOfOldMarkerPublishesItsDirectory(t *testing.T) {
	s := newMarkerScript(t, 1000)
	data, marker := s.addKey("d/data"), s.addKey("d/m.done")
	s.putDirectly(data, marker)
	s.wait(time.Minute)
	s.stat(marker, data)
	s.putDirectly(data)
	s.finish(s.start(s.newSync(marker, true)))
	data.versions[len(data.versions)-1].requiredAt = s.now
	s.wait(time.Millisecond)
	s.stat(data, marker, data)
}

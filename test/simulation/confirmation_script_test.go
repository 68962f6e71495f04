package simulation

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// confirmationScript has an old marker and a file in its directory, which no listing with a delimiter has.
type confirmationScript struct {
	*script
	directory    string
	data, marker *keyHistory
	// home is that of directory, and owner is that of marker and data. Each of the others is neither.
	home, owner *worker
	others      []*worker
}

func newConfirmationScript(t *testing.T, markerName string, extraPatterns ...string) *confirmationScript {
	t.Helper()
	c := newProductionConfig(4)
	c.markerPatterns = append([]string{"*.done", "log/commit"}, extraPatterns...)
	s := &confirmationScript{script: startScript(t, 1, c)}
	s.home, s.owner, s.others = s.workers[0], s.workers[1], s.workers[2:]
	for index := 0; ; index++ {
		s.directory = fmt.Sprintf("t/d%d/", index)
		hash := s.newFirstPage(newQuery(s.directory, "/")).hash
		if findOwner(hash, s.workers...) == s.home && findOwner(hash, s.workers[1:]...) == s.others[0] &&
			findOwner(object.NewPath(bucket, s.directory+markerName).Hash(), s.workers...) == s.owner {
			break
		}
	}
	s.data, s.marker = s.addKeyOwnedBy(s.directory+"sub/", s.owner), s.addKey(s.directory+markerName)
	s.putDirectly(s.data, s.marker)
	s.wait(time.Minute)
	return s
}

// openMarkerView has server list the marker's own directory, for no client.
func (s *confirmationScript) openMarkerView(server *worker) {
	s.t.Helper()
	s.finish(s.startOpen(server, newOpenRequest(s.getMarkerQuery())))
}

func (s *confirmationScript) getMarkerQuery() object.ListRequest {
	return newQuery(s.marker.key[:strings.LastIndexByte(s.marker.key, '/')+1], "/")
}

// restore caches a new version of the file, and then returns the file and the marker to their first versions.
func (s *confirmationScript) restore() {
	s.t.Helper()
	s.putDirectly(s.data)
	s.finish(s.start(s.newSync(s.data, false)))
	s.stat(s.data)
	s.restoreFirstVersion(s.data)
	s.restoreFirstVersion(s.marker)
	s.wait(time.Millisecond)
}

// expectRestoreToPublish restores the directory, waits until no cached source hides the marker, and reads that.
func (s *confirmationScript) expectRestoreToPublish(readMarker func()) {
	s.t.Helper()
	s.wait(s.config.node.StalenessBound / 2)
	s.restore()
	s.wait(s.config.node.StalenessBound/2 + time.Second)
	if !s.isStale(s.data) {
		s.t.Fatal("the file is not cached, so the script cannot fail")
	}
	readMarker()
	s.wait(time.Millisecond)
	s.stat(s.data)
	s.expectNotStale(s.data)
}

func (s *script) expectSyncCount(expected int) {
	s.t.Helper()
	if count := s.branchCounts["marker_synced"]; count != expected {
		s.t.Fatalf("markers have caused %d syncs, expected %d", count, expected)
	}
}

// checkConfirmationEnds confirms a marker, calls prepare unless it is nil, and rewrites or deletes the marker. After
// readReplacement, a restore must publish the directory.
func checkConfirmationEnds(t *testing.T, prepare, readReplacement func(*confirmationScript)) {
	for _, markerName := range []string{"m.done", "log/commit"} {
		for _, isDeleted := range []bool{false, true} {
			t.Logf("marker %s, isDeleted %t", markerName, isDeleted)
			s := newConfirmationScript(t, markerName)
			s.stat(s.marker)
			s.wait(100 * time.Millisecond) // Otherwise a LIST conflicts with the sync.
			if prepare != nil {
				prepare(s)
			}
			s.putDirectly(s.marker)
			if isDeleted {
				s.deleteDirectly(s.marker)
			}
			s.wait(s.config.node.StalenessBound)
			readReplacement(s)
			s.expectRestoreToPublish(func() { s.stat(s.marker) })
		}
	}
}

func TestScriptStatEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, nil, func(s *confirmationScript) { s.stat(s.marker) })
}

func TestScriptListingEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, nil, func(s *confirmationScript) { s.list(s.getMarkerQuery()) })
}

func TestScriptSyncEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, nil, func(s *confirmationScript) { s.finish(s.start(s.newSync(s.marker, true))) })
}

func TestScriptNewViewEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, nil, func(s *confirmationScript) { s.openMarkerView(s.others[0]) })
}

func TestScriptNewViewAtHomeEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, nil, func(s *confirmationScript) { s.openMarkerView(s.home) })
}

func TestScriptNewViewOfAncestorEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, nil, func(s *confirmationScript) {
		request := newOpenRequest(newQuery("t/", ""))
		request.Start, request.End = s.directory+"a", s.directory+"n" // without the file
		s.finish(s.startOpen(s.others[0], request))
	})
}

// The view has served the marker, so it is still open after its expiry.
func TestScriptRefreshEndsConfirmation(t *testing.T) {
	checkConfirmationEnds(t, func(s *confirmationScript) {
		s.openMarkerView(s.others[0])
		s.stat(s.marker)
	}, func(s *confirmationScript) {
		s.openMarkerView(s.others[0])
		s.expectBranch("view_refreshed")
	})
}

func TestScriptUnchangedMarkersCostOneSync(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.addMarkers(100)
	s.wait(time.Minute)
	for range 4 {
		s.list(newQuery("d/", ""))
		s.wait(5 * time.Minute)
		s.stat(s.store.getKeysUnder("d/m000")...)
	}
	s.expectSyncCount(1)
}

// The lookups come before any view, so each marker costs them a sync. Later requests find expired views, which are refreshed.
func TestScriptUnchangedMarkersAreSyncedOnlyAtTheirFirstRead(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.addMarkers(100)
	s.wait(time.Minute)
	markers := s.store.getKeysUnder("d/m000")
	for range 4 {
		s.stat(markers...)
		s.wait(35 * time.Second)
		s.list(newQuery("d/", ""))
		s.expectSyncCount(len(markers) + 1)
	}
}

func TestScriptViewConfirmsNothingUntilAClientAsks(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	sibling := s.addKeyOwnedBy(s.directory, s.owner)
	s.putDirectly(sibling)
	for range 3 {
		s.openMarkerView(s.others[0])
		s.stat(sibling)
		s.wait(s.config.node.StalenessBound)
	}
	s.expectSyncCount(0)
	s.openMarkerView(s.others[0])
	s.stat(s.marker)
	s.expectSyncCount(1)
}

func TestScriptViewServesConfirmedMarker(t *testing.T) {
	for _, isOpenedFirst := range []bool{false, true} {
		for serverIndex := range 4 {
			s := newConfirmationScript(t, "m.done")
			if isOpenedFirst {
				s.openMarkerView(s.workers[serverIndex])
			}
			s.stat(s.marker)
			s.wait(100 * time.Millisecond) // Otherwise the LIST conflicts with the sync.
			s.openMarkerView(s.workers[serverIndex])
			before := s.traffic.storeRequests
			s.stat(s.marker)
			s.list(s.getMarkerQuery())
			if after := s.traffic.storeRequests; after[storeHead] != before[storeHead] {
				t.Errorf("with the view at worker %d, a confirmed marker took %d HEADs, expected 0", serverIndex, after[storeHead]-before[storeHead])
			}
			s.expectSyncCount(1)
		}
	}
}

func TestScriptMissConfirmsTheMarkersOfItsDirectoryTogether(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.addMarkers(50)
	s.wait(time.Minute)
	s.finish(s.startOpen(s.workers[0], newOpenRequest(newQuery("d/", ""))))
	s.stat(s.store.getKeysUnder("d/m")...)
	s.expectSyncCount(1)
}

// The view's version of the second marker is outdated, and its confirmation would hide the restore.
func TestScriptViewConfirmsNoRevokedMarker(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	others := []*keyHistory{s.addKey(s.directory + "a.done"), s.addKey(s.directory + "b.done")}
	s.putDirectly(others...)
	s.wait(time.Minute)
	s.openMarkerView(s.others[0])
	s.deleteDirectly(s.marker)
	s.finish(s.startOpen(s.others[1], newOpenRequest(newQuery(s.directory+"m", "/"))))
	s.stat(others[0])
	s.expectBranch("directory_confirmed")
	s.expectRestoreToPublish(func() { s.stat(s.marker) })
}

// holdFirstSync keeps the home's next round from finishing, after it has reached every sharer.
func (s *confirmationScript) holdFirstSync() (release func()) {
	s.t.Helper()
	s.stat(s.addKeyOwnedBy(s.directory, s.others[1]))
	var callID uint64
	return s.hold(func(t *transit) bool {
		if !matchReply("revoke", s.others[1])(t) || t.envelope.To.HostPort != s.home.address {
			return false
		}
		callID = cmp.Or(callID, t.envelope.CallID)
		return t.envelope.CallID == callID
	})
}

// The marker is deleted and found absent while the sync for its first version waits for one worker.
func TestScriptSyncConfirmsNoVersionThatIsReplacedMeanwhile(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	release := s.holdFirstSync()
	first := s.start(s.newStat(s.marker, false))
	s.expectWaiting(first, 200*time.Millisecond)
	s.deleteDirectly(s.marker)
	s.openMarkerView(s.others[0])
	s.expectBranch("listed_marker_replaced")
	release()
	s.finish(first)
	s.expectRestoreToPublish(func() { s.stat(s.marker) })
}

// The file is cached again after the sync for the first version has reached its owner, and the sync for the second has not.
func TestScriptSyncConfirmsNoLaterVersion(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	release := s.holdFirstSync()
	first := s.start(s.newStat(s.marker, false))
	s.expectWaiting(first, 200*time.Millisecond)
	s.stat(s.data)
	s.putDirectly(s.data)
	s.wait(time.Millisecond)
	s.restoreVersion(s.marker, object.Fingerprint{ETag: s.store.newETag(), LastModified: 1})
	listing := s.start(s.newFirstPage(s.getMarkerQuery()))
	s.expectWaiting(listing, time.Second)
	repair := s.applyEffect(effectDrop, func(t *transit) bool {
		return matchRequest("revoke", s.owner)(t) && t.envelope.From.HostPort == s.home.address
	})
	release()
	s.finish(first)
	second := s.start(s.newStat(s.marker, false))
	s.expectWaiting(second, time.Second)
	repair()
	s.finish(second, listing)
	s.expectNotStale(s.data)
}

// The sync cannot reach the worker that has cached the file, and the view is opened meanwhile.
func TestScriptMarkerIsNotConfirmedUntilItsSyncSucceeds(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	cached := s.addKeyOwnedBy(s.directory+"sub/x", s.others[1])
	s.deleteDirectly(s.marker)
	s.stat(cached)
	s.putDirectly(cached)
	s.restoreFirstVersion(s.marker)
	repair := s.applyEffect(effectDrop, func(t *transit) bool {
		return matchRequest("revoke", s.others[1])(t) && t.envelope.From.HostPort == s.home.address
	})
	first := s.startAt(s.owner, s.newStat(s.marker, false))
	s.expectWaiting(first, s.config.node.RequestTimeout+time.Second)
	s.openMarkerView(s.others[0])
	second := s.start(s.newStat(s.marker, false))
	s.expectWaiting(second, time.Second)
	repair()
	s.finish(second)
	s.wait(time.Millisecond)
	s.stat(cached)
}

// The second home has the marker's absence, and then the directory returns to the first.
func TestScriptHomeForgetsTheMarkersOfALostDirectory(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	s.crashAndSettle(s.home)
	s.stat(s.marker)
	s.startProcess(s.home)
	s.waitUntil("the home has rejoined", time.Minute, s.isConverged)
	s.deleteDirectly(s.marker)
	s.wait(s.config.node.StalenessBound)
	s.stat(s.marker)
	s.crashAndSettle(s.home)
	s.expectRestoreToPublish(func() { s.stat(s.marker) })
}

func TestScriptUnusedMarkerIsForgotten(t *testing.T) {
	c := newProductionConfig(3)
	c.markerPatterns, c.node.MarkerRetention = []string{"*.done"}, 2*time.Minute
	s := startScript(t, 1, c)
	s.addMarkers(1)
	for _, idleTime := range []time.Duration{time.Minute, 100 * time.Second, 100 * time.Second, 100 * time.Second} {
		s.wait(idleTime)
		s.stat(s.store.keys...)
		s.expectSyncCount(1)
	}
	s.checkIdleState()
	s.stat(s.store.keys...)
	s.expectSyncCount(2)
}

func TestScriptMarkersBeyondTheMemoryLimitAreSyncedAgain(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.addMarkers(1000)
	s.wait(time.Minute)
	for _, w := range s.workers {
		w.process.node.Coherence.SetMemoryLimit(1 << 20)
	}
	for syncCount := 1; syncCount <= 2; syncCount++ {
		s.list(newQuery("d/", ""))
		s.expectSyncCount(syncCount)
	}
	s.expectBranch("marker_evicted")
}

// The records take over 8 MiB, so the home cannot report the last marker to the view that finds it deleted.
func TestScriptHomeForgetsTheMarkersThatItCannotReport(t *testing.T) {
	stem := strings.Repeat("a", 995)
	s := newConfirmationScript(t, "m.done", stem+"????")
	var keys []string
	for index := range 7900 {
		keys = append(keys, fmt.Sprintf("%s%s%04d", s.directory, stem, index))
	}
	s.addKeys(keys...)
	s.putDirectly(s.store.getKeysUnder(s.directory + "a")...)
	s.wait(time.Minute)
	request := newOpenRequest(s.getMarkerQuery())
	request.LastLimit = 2 * len(keys)
	s.finish(s.startOpen(s.others[1], request))
	s.stat(s.marker)
	s.expectBranch("directory_confirmed")
	s.wait(3 * time.Minute)
	s.deleteDirectly(s.marker)
	s.finish(s.startOpen(s.others[0], request))
	s.expectRestoreToPublish(func() { s.stat(s.marker) })
}

// The view has listed the marker as absent, and its call to the home is delayed.
func TestScriptViewServesNoAbsenceBeforeTheHomeHasIt(t *testing.T) {
	s := newConfirmationScript(t, "m.done")
	s.list(s.getMarkerQuery())
	s.deleteDirectly(s.marker)
	s.wait(s.config.node.StalenessBound + time.Second)
	release := s.hold(func(t *transit) bool {
		return matchRequest("confirm", s.home)(t) && t.envelope.From.HostPort == s.others[0].address
	})
	opening := s.startOpen(s.others[0], newOpenRequest(s.getMarkerQuery()))
	s.expectWaiting(opening, time.Second)
	s.list(s.getMarkerQuery())
	s.restore()
	s.stat(s.marker)
	s.expectNotStale(s.data)
	release()
	s.finish(opening)
}

// The first LIST of a page has the file from before the restore. The second has the marker, which a lookup has confirmed.
func TestScriptMarkerThatIsConfirmedDuringListingHasPageReadAgain(t *testing.T) {
	s := newConfirmationScript(t, "z.done")
	s.putDirectly(s.data)
	s.deleteDirectly(s.marker)
	s.addObjects(s.directory+"t", 2)
	s.store.limitPage = func() int { return 2 }
	listCount := 0
	release := s.holdFirst(func(t *transit) bool {
		if t.storeOperation == storeList && t.from != nil {
			listCount++
		}
		return listCount == 2
	})
	page := s.newFirstPage(newQuery(s.directory, ""))
	listing := s.start(page)
	s.wait(time.Second)
	s.restoreFirstVersion(s.data)
	s.restoreFirstVersion(s.marker)
	s.stat(s.marker)
	release()
	s.finish(listing)
	s.expectBranch("page_read_again")
}

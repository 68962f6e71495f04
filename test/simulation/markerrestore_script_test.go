package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// restoreFirstVersion makes the first version of k current again with its Last-Modified, as removing the later versions does.
func (s *script) restoreFirstVersion(k *keyHistory) {
	s.wait(time.Millisecond)
	s.putDirectly(k)
	k.versions[len(k.versions)-1].Fingerprint = k.versions[1].Fingerprint
}

// newRestoreScript returns a marker and a file that were written two minutes ago. No view of the marker has the file.
func newRestoreScript(t *testing.T) (s *script, data, marker *keyHistory) {
	s = newMarkerScript(t, 1000)
	data, marker = s.addKey("d/sub/data"), s.addKey("d/z.done")
	s.putDirectly(data, marker)
	s.wait(2 * time.Minute)
	return s, data, marker
}

func TestScriptRestoredMarkerPublishesItsDirectory(t *testing.T) {
	stat := func(s *script, marker *keyHistory) { s.stat(marker) }
	list := func(s *script, _ *keyHistory) {
		s.list(newQuery("d/", "/"))
		s.wait(time.Second)
		s.list(newQuery("d/", "/")) // A view that has answered one request is closed at its expiry.
	}
	for name, c := range map[string]struct {
		isDeleted bool
		// age is the time from the change to the first request, and interval is that from the first to the second.
		age, interval time.Duration
		serve         func(*script, *keyHistory)
	}{
		"stat of a recent version":    {false, 10 * time.Second, 50 * time.Second, stat},
		"stat of an old version":      {false, time.Minute, 55 * time.Second, stat},
		"stat of a deleted marker":    {true, time.Second, 35 * time.Second, stat},
		"listing of a recent version": {false, 10 * time.Second, 35 * time.Second, list},
		"listing of an old version":   {false, time.Minute, 35 * time.Second, list},
		"listing of a deleted marker": {true, time.Second, 35 * time.Second, list},
	} {
		t.Run(name, func(t *testing.T) {
			s, data, marker := newRestoreScript(t)
			s.putDirectly(data, marker)
			if c.isDeleted {
				s.deleteDirectly(marker)
			}
			s.wait(c.age)
			c.serve(s, marker)
			s.wait(c.interval)
			s.stat(data)
			s.restoreFirstVersion(data)
			s.restoreFirstVersion(marker)
			s.wait(time.Millisecond)
			c.serve(s, marker)
			s.wait(time.Millisecond)
			s.stat(data)
			s.expectBranch("write_published_by_marker")
		})
	}
}

// newRememberedMarkerScript restores a file and its marker. The directory's home has confirmed the later version, and no view has it.
func newRememberedMarkerScript(t *testing.T) (s *script, data, marker *keyHistory) {
	s, data, marker = newRestoreScript(t)
	s.putDirectly(data, marker)
	s.wait(time.Minute)
	s.stat(marker)
	s.wait(20 * time.Second)
	s.stat(data)
	s.restoreFirstVersion(data)
	s.restoreFirstVersion(marker)
	s.wait(11 * time.Second)
	return s, data, marker
}

// findMarkerQuery returns a listing with a delimiter that has marker. isAtOwner selects whether the marker's owner answers it.
func (s *script) findMarkerQuery(marker *keyHistory, isAtOwner bool) object.ListRequest {
	for length := len("d/"); length <= len(marker.key); length++ {
		query := newQuery(marker.key[:length], "/")
		if (findOwner(s.newFirstPage(query).hash, s.workers...) == findOwner(marker.path.Hash(), s.workers...)) == isAtOwner {
			return query
		}
	}
	s.t.Fatalf("no prefix of %s has a listing with isAtOwner = %t", marker.key, isAtOwner)
	return object.ListRequest{}
}

func TestScriptNewViewAtOwnerSyncsRestoredMarker(t *testing.T) {
	s, data, marker := newRememberedMarkerScript(t)
	previousCount := s.branchCounts["marker_synced"]
	for range 3 {
		s.list(s.findMarkerQuery(marker, true))
		s.wait(time.Millisecond)
		s.stat(data)
		s.finish(s.start(s.newPrefixSync("d/")))
	}
	if count := s.branchCounts["marker_synced"] - previousCount; count != 1 {
		t.Errorf("the restored marker caused %d syncs, expected 1", count)
	}
}

// The listing between the two restores covers the marker, but returns it to no client.
func TestScriptSyncedMarkerIsRememberedForNextRestore(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	s.putDirectly(data, marker)
	s.wait(time.Minute)
	s.stat(marker)
	laterData, laterMarker := data.getLatest(), marker.getLatest()
	s.restoreFirstVersion(data)
	s.restoreFirstVersion(marker)
	owner := findOwner(marker.path.Hash(), s.workers...)
	s.finish(s.startOpen(owner, newOpenRequest(newQuery("d/", "/"))))
	s.expectBranch("listed_marker_replaced")
	s.wait(20 * time.Second)
	s.stat(data)
	s.restoreFirstVersion(data)
	s.restoreFirstVersion(marker)
	data.versions[len(data.versions)-1].Fingerprint, marker.versions[len(marker.versions)-1].Fingerprint = laterData, laterMarker
	s.wait(11 * time.Second)
	s.stat(marker)
	s.wait(time.Millisecond)
	s.stat(data)
}

func TestScriptOwnerSyncsRestoredMarkerOfAnotherWorkersView(t *testing.T) {
	for viewServerIndex := range 3 {
		s, data, marker := newRememberedMarkerScript(t)
		s.finish(s.startOpen(s.workers[viewServerIndex], newOpenRequest(newQuery("d/", "/"))))
		s.wait(time.Millisecond)
		s.stat(marker)
		s.wait(time.Millisecond)
		s.stat(data)
		s.expectBranch("write_published_by_marker")
	}
}

// The home has synced the directory for this version already, before it was deleted.
func TestScriptUndeletedMarkerIsSyncedAgain(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	s.stat(marker)
	s.putDirectly(marker)
	s.wait(31 * time.Second)
	s.stat(marker)
	synced := marker.getLatest()
	s.deleteThrough(marker)
	s.stat(marker)
	s.wait(31 * time.Second)
	s.stat(data)
	s.putDirectly(data)
	s.restoreFirstVersion(marker)
	marker.versions[len(marker.versions)-1].Fingerprint = synced
	s.wait(time.Millisecond)
	s.stat(marker)
	s.wait(time.Millisecond)
	s.stat(data)
}

func TestScriptFirstLookupOfUnlistedOldMarkerPublishesItsDirectory(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	s.deleteDirectly(marker)
	s.list(newQuery("d/", "/"))
	s.stat(data)
	s.putDirectly(data)
	s.restoreFirstVersion(marker)
	s.wait(time.Millisecond)
	s.stat(marker)
	s.wait(time.Millisecond)
	s.stat(data)
}

// The refresh lists the file before the restore, and the marker after it.
func TestScriptRestoredMarkerInLaterListHasPageReadAgain(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	firstKeys := s.addObjects("d/a", 520)
	s.addObjects("d/t", 580)
	s.putDirectly(data, marker)
	s.wait(time.Minute)
	query := newQuery("d/", "")
	query.StartAfter = firstKeys[400].key
	query.Token = object.Cursor{After: query.StartAfter}.EncodeToken()
	page := s.newFirstPage(query)
	viewServer := findOwner(page.hash, s.workers...)
	s.finish(s.startOpen(viewServer, newOpenRequest(query)))
	s.finish(s.startAt(viewServer, s.newFirstPage(query)))
	s.wait(35 * time.Second)
	listCount := 0
	release := s.holdFirst(func(t *transit) bool {
		if t.storeOperation == storeList && t.from != nil {
			listCount++
		}
		return listCount == 2
	})
	listing := s.startAt(viewServer, page)
	s.wait(time.Second)
	s.restoreFirstVersion(data)
	s.restoreFirstVersion(marker)
	release()
	s.finish(listing)
	served := map[string]object.Fingerprint{}
	for listed := range page.reply.page.Entries.All() {
		served[listed.Key] = listed.Fingerprint
	}
	if served[marker.key] != marker.getLatest() || served[data.key] != data.getLatest() {
		t.Errorf("the page has the marker as %v and the file as %v, expected the restored versions", served[marker.key], served[data.key])
	}
}

func TestScriptRestoredMarkerPublishesAtItsFirstLookup(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	s.putDirectly(data, marker)
	s.stat(data)
	s.restoreFirstVersion(data)
	s.restoreFirstVersion(marker)
	s.wait(time.Millisecond)
	s.stat(marker)
	s.expectNotStale(data)
}

func TestScriptRestoredMarkerPublishesInListingAtAnotherWorker(t *testing.T) {
	s, data, marker := newRememberedMarkerScript(t)
	s.list(s.findMarkerQuery(marker, false))
	s.expectNotStale(data)
}

func TestScriptRestoredMarkerPublishesAfterItsViewHasExpired(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	s.putDirectly(data, marker)
	s.wait(time.Minute)
	owner := findOwner(marker.path.Hash(), s.workers...)
	s.finish(s.startOpen(owner, newOpenRequest(newQuery("d/", "/"))))
	for range 2 { // The first lookup of another path creates the replica.
		s.stat(s.addKeyOwnedBy("d/other", owner))
	}
	s.stat(marker)
	s.wait(20 * time.Second)
	s.stat(data)
	s.restoreFirstVersion(data)
	s.restoreFirstVersion(marker)
	s.wait(11 * time.Second)
	s.stat(marker)
	s.expectNotStale(data)
}

// isStale reports whether the owner of k would serve another version than the store's.
func (s *script) isStale(k *keyHistory) bool {
	owner := s.workersByAddress[s.getRing().GetOwner(k.path.Hash()).Address]
	cached, _, isCached := owner.process.node.Coherence.TryLookup(k.path, owner.clock.read(s.now))
	return isCached && cached != k.getLatest()
}

func (s *script) expectNotStale(k *keyHistory) {
	s.t.Helper()
	if s.isStale(k) {
		s.t.Fatalf("the owner of %q still serves the version that a restore has replaced", k.key)
	}
}

// Both reads of the marker get the same response, so only a sync after every such response could tell them apart.
func TestKnownIssueMarkerIsRewrittenAndRestoredUnread(t *testing.T) {
	s, data, marker := newRestoreScript(t)
	s.stat(marker)
	s.putDirectly(data, marker)
	s.wait(time.Minute)
	s.stat(data)
	s.restoreVersion(data, data.versions[1].Fingerprint)
	s.restoreVersion(marker, marker.versions[1].Fingerprint)
	s.wait(time.Millisecond)
	s.stat(marker)
	knownissue.Check(t, !s.isStale(data), "a restored marker publishes its directory although no request has read the version in between")
}

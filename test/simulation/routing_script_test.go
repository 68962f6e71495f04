package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// askViews sends o to w alone, and returns nil if w has answered it. The oracle checks that answer.
func (s *script) askViews(w *worker, o operation) *object.Redirect {
	s.t.Helper()
	c := s.startAt(w, o.withRouting(object.ViaViewServer))
	s.waitUntil("the worker replies at once", 10*time.Millisecond, func() bool { return c.isDone })
	redirect, ok := errors.AsType[*object.Redirect](c.err)
	if c.err != nil && !ok {
		s.t.Fatalf("the %s returned %v, expected an answer or a redirect", o.name, c.err)
	}
	return redirect
}

func (s *script) expectViewAnswer(w *worker, o operation, isExpected bool) {
	s.t.Helper()
	if isAnswered := s.askViews(w, o) == nil; isAnswered != isExpected {
		s.t.Fatalf("%s has answered the %s of %q: %t, expected %t", w.id, o.name, o.path, isAnswered, isExpected)
	}
}

func TestScriptViewServerAnswersForAPausedOwner(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.stat(s.addKeyOwnedBy(s.directory+"absent", s.visitor, s.successor)) // The successor now watches the view.
	s.pause(s.owner)
	redirect := s.askViews(s.successor, s.newStat(s.key, false))
	if expected := uint64(s.viewServer.process.node.Network.Self.Incarnation); redirect == nil || redirect.Server != expected {
		t.Fatalf("the successor returned the redirect %+v, expected one to the incarnation %d", redirect, expected)
	}
	s.expectViewAnswer(s.viewServer, s.newStat(s.key, false), true)
}

func TestScriptViewServerAnswersNoStrictRequest(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.putDirectly(s.key)
	s.expectViewAnswer(s.viewServer, s.newLookup(s.key, false, true), false)
	s.expectViewAnswer(s.viewServer, s.newFirstPage(makeStrict(newQuery(s.directory, ""))), false)
}

func TestScriptViewServerAnswersNoAbsence(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	created := s.addKey(s.directory + "created")
	s.putDirectly(created)
	s.expectViewAnswer(s.viewServer, s.newStat(created, false), false)
}

func TestScriptViewServerAnswersNoRevokedPath(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.putThrough(s.key)
	s.expectViewAnswer(s.viewServer, s.newStat(s.key, false), false)
	s.expectViewAnswer(s.viewServer, s.newFirstPage(newQuery(s.directory, "")), false)
}

func TestScriptViewServerAnswersNoLookupAfterExpiry(t *testing.T) {
	s := newReplicaScript(t)
	s.listDirectory()
	s.putDirectly(s.key)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.wait(s.config.node.StalenessBound)
	s.expectViewAnswer(s.viewServer, s.newStat(s.key, false), false)
}

func TestScriptViewServerAnswersNoLookupWithoutLeases(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.isolate(s.viewServer)
	s.waitUntil("the view server loses its leases", time.Minute, func() bool { return !s.viewServer.process.holdsLeases() })
	s.expectViewAnswer(s.viewServer, s.newStat(s.key, false), false)
}

func TestScriptViewServerAnswersNoMarker(t *testing.T) {
	s := newMarkerScript(t, 3)
	viewServer := s.workers[0]
	directory := s.findDirectoryServedBy(viewServer)
	marker, query := s.addKey(directory+"m.done"), newQuery(directory, "")
	s.putDirectly(marker)
	s.wait(5 * time.Second)
	s.waitUntil("the confirmed marker is clean in the view", 3*time.Minute, func() bool {
		s.list(query)
		return s.askViews(viewServer, s.newFirstPage(query)) == nil
	})
	s.expectViewAnswer(viewServer, s.newStat(marker, false), false)
}

// newTableScript has a recursive view of a table at viewServer, and a partition whose listing belongs to another worker.
func newTableScript(t *testing.T, age time.Duration) (s *script, viewServer, pageOwner *worker, partition string) {
	s = newScript(t, 3)
	viewServer, pageOwner = s.workers[0], s.workers[1]
	table := s.findDirectoryServedBy(viewServer)
	for partition = table + "p/"; ; partition = partition[:len(partition)-1] + "p/" {
		if hash, _ := new(newQuery(partition, "/")).Hash(); findOwner(hash, s.workers...) == pageOwner {
			break
		}
	}
	k := s.addKey(partition + "k")
	s.putDirectly(k)
	k.versions[1].LastModified -= int64(age / time.Second)
	s.list(newQuery(table, ""))
	return s, viewServer, pageOwner, partition
}

func TestScriptListingGoesToTheServerOfItsView(t *testing.T) {
	s, viewServer, pageOwner, partition := newTableScript(t, time.Hour)
	query := newQuery(partition, "/")
	s.list(query)
	s.wait(5 * time.Second) // The owner now watches the view, and polls for its extent.
	forwardCount, listCount := s.branchCounts["page_forwarded"], s.traffic.storeRequests[storeList]
	c := new(call)
	s.followRedirects(pageOwner, s.newFirstPage(query), object.ViaOwnerOrRedirect, 1, func(err error) { c.isDone, c.err = true, err })
	s.finish(c)
	s.expectBranch("page_at_view_server")
	s.pause(pageOwner)
	s.expectViewAnswer(viewServer, s.newFirstPage(query), true)
	if s.branchCounts["page_forwarded"] != forwardCount || s.traffic.storeRequests[storeList] != listCount {
		t.Error("a listing was forwarded or has asked the store, expected neither")
	}
}

func TestScriptViewServerAnswersNoFirstListingOfANewDirectory(t *testing.T) {
	s, viewServer, _, partition := newTableScript(t, 0)
	s.putDirectly(s.addKey(partition + "later"))
	s.expectViewAnswer(viewServer, s.newFirstPage(newQuery(partition, "/")), false)
}

func TestScriptSamplesMoveAHotListingToItsOwner(t *testing.T) {
	s, _, pageOwner, partition := newTableScript(t, time.Hour)
	query := newQuery(partition, "/")
	s.list(query)
	s.wait(5 * time.Second) // The owner now watches the view, and polls for its extent.
	sendSample := func() {
		c := new(call)
		s.followRedirects(pageOwner, s.newFirstPage(query), object.ViaOwnerAsSample, 1, func(err error) { c.isDone, c.err = true, err })
		s.finish(c)
	}
	forwardCount := s.branchCounts["page_forwarded"]
	if sendSample(); s.branchCounts["page_forwarded"] != forwardCount {
		t.Error("the first sample was forwarded, expected a redirect")
	}
	for range 7 {
		sendSample()
	}
	s.expectBranch("hot_listing_moved")
}

package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// The oracle checks each strict reply against the store, and each later reply against the strict one.

func (s *script) newStrictStat(k *keyHistory) operation { return s.newLookup(k, true, true) }

func makeStrict(request object.ListRequest) object.ListRequest {
	request.Caller.IsStrict = true
	return request
}

func TestScriptStrictLookupBypassesEntryAndReplica(t *testing.T) {
	for _, hasReplica := range []bool{false, true} {
		s := newReplicaScript(t)
		if hasReplica {
			s.replicate()
		}
		for _, change := range []func(){func() { s.putDirectly(s.key) }, func() { s.deleteDirectly(s.key) }, func() { s.putDirectly(s.key) }} {
			s.stat(s.key)
			change()
			s.finish(s.start(s.newStrictStat(s.key)))
			s.expectStoreRequests(0, s.key)
			s.listDirectory()
		}
	}
}

func TestScriptStrictLookupOfAnUnchangedReplicaRevokesNothing(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	headCount := s.traffic.storeRequests[storeHead]
	s.applyEffect(effectDrop, matchRequest("revoke", s.viewServer))
	if elapsed := s.finish(s.start(s.newStrictStat(s.key))); elapsed > settleTime {
		t.Errorf("the lookup took %v, expected no round", elapsed)
	}
	if count := s.traffic.storeRequests[storeHead] - headCount; count != 1 {
		t.Errorf("the lookup took %d store requests, expected 1", count)
	}
}

func TestScriptStrictRequestsShareOnlyTheNextStoreRequest(t *testing.T) {
	for _, kind := range []storeOperation{storeHead, storeList} {
		s := newScript(t, 3)
		k := s.addKey("d/k")
		newRequest := func() operation {
			if kind == storeList {
				return s.newFirstPage(makeStrict(newQuery("d/", "")))
			}
			return s.newStrictStat(k)
		}
		s.putDirectly(k)
		release := s.startHeld(newRequest(), kind)
		s.putDirectly(k)
		var calls []*call
		for range 20 {
			calls = append(calls, s.start(newRequest()))
		}
		s.wait(settleTime)
		release()
		s.finish(calls...)
		if count := s.traffic.storeRequests[kind]; count != 2 {
			t.Errorf("21 requests took %d store requests of kind %v, expected 2", count, kind)
		}
	}
}

// joinCachedLookup starts a cached lookup, and then a strict one that joins its flight.
func (s *replicaScript) joinCachedLookup() []*call {
	cached := s.start(s.newStat(s.key, false))
	s.wait(10 * time.Millisecond)
	strict := s.start(s.newStrictStat(s.key))
	s.wait(10 * time.Millisecond)
	return []*call{cached, strict}
}

// The flight learns of an outdated view only from its registration, after the strict lookup has joined.
func TestScriptStrictLookupMakesItsFlightStrict(t *testing.T) {
	s := newReplicaScript(t)
	s.listDirectory()
	s.putDirectly(s.key)
	release := s.hold(func(t *transit) bool { return t.envelope != nil && t.envelope.Method == "register" })
	calls := s.joinCachedLookup()
	release()
	s.finish(calls...)
}

// The flight first asks a new view that has no snapshot yet, and the outdated view only after the strict lookup has joined.
func TestScriptViewServerDoesNotAnswerAStrictFlight(t *testing.T) {
	s := newReplicaScript(t)
	s.listDirectory()
	s.putDirectly(s.key)
	release := s.hold(matchResponse(storeList))
	s.startOpen(s.successor, newOpenRequest(newQuery(s.directory, "/")))
	s.wait(settleTime)
	releaseReply := s.hold(matchReply("fetch", s.successor))
	calls := s.joinCachedLookup()
	releaseReply()
	s.wait(settleTime)
	release()
	s.finish(calls...)
}

func TestScriptStrictListingBypassesViews(t *testing.T) {
	for _, delimiter := range []string{"", "/"} {
		s := newMarkerScript(t, 2)
		keys := []*keyHistory{s.addKey("d/a"), s.addKey("d/b"), s.addKey("d/c/k"), s.addKey("d/e"), s.addKey("d/m.done")}
		s.putDirectly(keys...)
		query := newQuery("d/", delimiter)
		for _, k := range keys {
			s.list(query)
			s.stat(k)
			s.deleteDirectly(k)
			s.list(makeStrict(query))
			s.stat(k)
			s.putDirectly(k)
			s.list(makeStrict(query))
			s.stat(k)
			s.wait(2 * time.Second)
		}
	}
}

func TestScriptStrictRequestsCauseNoReadAhead(t *testing.T) {
	c := newProductionConfig(3)
	c.node.StorePageSize = 10
	s := startScript(t, 1, c)
	s.addObjects("d/", 200)
	for range 5 {
		for _, k := range s.store.keys {
			s.finish(s.start(s.newLookup(k, false, true)))
		}
	}
	position := newListingPosition(makeStrict(newQuery("d/", "")))
	for range 5 {
		position = s.readPage(position)
	}
	s.wait(time.Minute)
	if count := s.traffic.storeRequests[storeList]; count != 5 {
		t.Errorf("5 pages and 1,000 lookups took %d LISTs, expected 5", count)
	}
}

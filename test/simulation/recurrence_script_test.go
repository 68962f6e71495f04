package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
)

// The key gets the bytes X, Y and X, and the first and third write one fingerprint. A LIST has read Y, and its response is held while the owner
// returns the attributes of the third write. The fingerprint alone cannot tell the oracle that, so the script does.
func TestScriptNoVersionReplacesTheAttributesOfALaterWrite(t *testing.T) {
	for name, startList := range map[string]func(*replicaScript){
		"refresh":           (*replicaScript).waitForRefresh,
		"new view":          func(s *replicaScript) { s.startOpen(s.successor, newOpenRequest(newQuery(s.directory, "/"))) },
		"view at the owner": func(s *replicaScript) { s.startOpen(s.owner, newOpenRequest(newQuery(s.directory, "/"))) },
	} {
		s := newReplicaScript(t)
		s.putDirectly(s.key)
		first := s.key.getLatest()
		s.replicate()
		s.owner.process.node.Coherence.ExpectResponses(s.key.path)
		s.wait(settleTime)
		s.putDirectly(s.key)
		release := s.hold(matchResponse(storeList))
		startList(s)
		s.wait(settleTime)
		s.writeObject(s.key, first.ETag)
		s.key.versions[len(s.key.versions)-1].Fingerprint = first

		engine, watermarks := s.owner.process.node.Coherence, new(call)
		result := &storescheduler.ObserveResult{Version: first}
		result.StartedAt, result.Date = s.owner.clock.read(s.now), s.getStoreDate()
		s.schedule(s.owner.process, 0, func() { engine.SetWatermarks(s.key.path, result, func(err error) { *watermarks = call{true, err} }) })
		s.finish(watermarks)
		if served, _, ok := engine.TryLookup(s.key.path, s.owner.clock.read(s.now)); !ok || served != first {
			t.Fatalf("%s: the owner has %s (%t) after it has set the watermarks, expected the first version", name, describeVersion(served), ok)
		}
		s.key.versions[len(s.key.versions)-1].requiredAt = s.now
		release()
		s.wait(time.Second)
		s.listDirectory()
		s.stat(s.key)
	}
}

// A LIST has read a transient write, and its response is held while the store returns to the state in the owner's replica, and a
// lookup shows that. The oracle checks that the response does not become the source.
func TestScriptNoListUndoesAResponseThatAReplicaConfirms(t *testing.T) {
	for listName, startList := range map[string]func(*replicaScript){
		"refresh":           (*replicaScript).waitForRefresh,
		"new view":          func(s *replicaScript) { s.startOpen(s.successor, newOpenRequest(newQuery(s.directory, "/"))) },
		"view at the owner": func(s *replicaScript) { s.startOpen(s.owner, newOpenRequest(newQuery(s.directory, "/"))) },
	} {
		for name, test := range map[string]struct{ exists, isRead, isStrict bool }{
			"first stat": {}, "first read": {isRead: true}, "strict stat of an absence": {isStrict: true},
			"strict stat of an old version": {exists: true, isStrict: true},
			"strict read of an old version": {exists: true, isRead: true, isStrict: true},
		} {
			t.Run(listName+"/"+name, func(t *testing.T) {
				s := newReplicaScript(t)
				var original object.Fingerprint
				if test.exists {
					original = object.Fingerprint{ETag: object.ETag{Form: 1, Digest: [16]byte{1}}, LastModified: 1}
				}
				restore := func() {
					s.writeObject(s.key, original.ETag)
					s.key.versions[len(s.key.versions)-1].Fingerprint = original
				}
				restore()
				s.listDirectory()
				s.stat(s.store.getKeysUnder(s.directory + "x")...)
				s.putDirectly(s.key)
				release := s.hold(matchResponse(storeList))
				startList(s)
				s.wait(settleTime)
				restore()
				s.finish(s.start(s.newLookup(s.key, test.isRead, test.isStrict)))
				s.expectBranch("replica_confirmed")
				release()
				s.wait(time.Second)
				s.listDirectory()
				s.list(newQuery(s.directory, "/"))
				s.stat(s.key)
			})
		}
	}
}

// A first listing that equals the cached page is answered from it, and shows the deletion all the same.
func TestScriptNoResponseUndoesAComparedFirstListing(t *testing.T) {
	// holdRefresh writes k, and holds the response of a strict listing, which refreshes the view of prefix.
	holdRefresh := func(s *script, k *keyHistory, prefix string) (release func()) {
		request := newQuery(prefix, "")
		request.IsInternal = true
		s.list(request)
		s.putDirectly(k)
		release, request.Caller.IsStrict = s.holdFirst(matchResponse(storeList)), true
		s.start(s.newFirstPage(request))
		return release
	}
	for name, startOlderRead := range map[string]func(s *script) (k *keyHistory, release func()){
		"clean name": func(s *script) (*keyHistory, func()) {
			k := s.addKey("table/new/c")
			return k, holdRefresh(s, k, "table/")
		},
		"dirty common prefix": func(s *script) (*keyHistory, func()) {
			k := s.addKey("table/new/c/d")
			return k, holdRefresh(s, k, "table/new/c/")
		},
		// The round of the older response has passed the view server, and is on its way to the owner, which has cached the absence.
		"dirty name": func(s *script) (*keyHistory, func()) {
			others := slices.DeleteFunc(slices.Clone(s.workers), func(w *worker) bool {
				return w == findOwner(s.newFirstPage(newQuery("table/", "")).hash, s.workers...) ||
					w == findOwner(s.newFirstPage(newQuery("table/new/", "/")).hash, s.workers...)
			})
			k := s.addKeyOwnedBy("table/new/c", others[0])
			s.finish(s.start(s.newSync(k, true)))
			s.list(newQuery("table/", ""))
			s.wait(settleTime)
			s.putDirectly(k)
			release, request := s.hold(matchRequest("revoke", others[0])), newOpenRequest(newQuery(k.key, ""))
			request.End = k.key
			s.startOpen(others[1], request)
			return k, release
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, partition, _ := newReplicatedTableScript(t)
			k, release := startOlderRead(s)
			s.wait(settleTime)
			s.deleteDirectly(k)
			s.list(partition)
			s.expectBranch("first_listing_confirmed")
			release()
			s.wait(time.Second)
			s.stat(k)
		})
	}
}

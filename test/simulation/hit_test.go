package simulation

import (
	"sync"
	"testing"
	"time"
)

// newHitScript returns keys that its owner has in a replica, absent in a replica, and in an entry.
func newHitScript(t *testing.T) (*replicaScript, []*keyHistory) {
	t.Helper()
	s := newReplicaScript(t)
	for s.key.getLatest().ETag.Form == 0 { // the text of an opaque ETag is copied
		s.putDirectly(s.key)
	}
	absent, unlisted := s.addKeyOwnedBy(s.directory+"absent", s.owner), s.addKeyOwnedBy("unlisted/", s.owner)
	s.putDirectly(unlisted)
	s.replicate()
	s.stat(absent, unlisted)
	s.expectBranch("replica_confirmed")
	return s, []*keyHistory{s.key, absent, unlisted}
}

func TestHitsAllocateNothing(t *testing.T) {
	s, keys := newHitScript(t)
	engine, now := s.owner.process.node.Coherence, s.owner.clock.read(s.now)
	for _, k := range keys {
		hashes := []uint64{k.path.Hash()}
		allocationCount := testing.AllocsPerRun(100, func() {
			engine.Prefetch(hashes)
			if served, _, ok := engine.TryLookup(k.path, now); !ok || served != k.getLatest() {
				t.Fatalf("the lookup of %q returned (%s, %t), expected a hit%s", k.key, describeVersion(served), ok, k.describe())
			}
		})
		if allocationCount != 0 {
			t.Errorf("a hit of %q takes %v allocations, expected 0", k.key, allocationCount)
		}
	}
}

// The race detector checks the writes that hits make.
func TestHitsRunConcurrently(t *testing.T) {
	s, keys := newHitScript(t)
	owner, viewServer := s.owner.process.node.Coherence, s.viewServer.process.node.Coherence
	ownerTime, viewServerTime := s.owner.clock.read(s.now), s.viewServer.clock.read(s.now)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for index := range 500 {
				k, now := keys[index%len(keys)], ownerTime.Add(time.Duration(index)*time.Millisecond)
				owner.Prefetch([]uint64{k.path.Hash()})
				owner.CanServeResponse(k.path, now.Add(-10*time.Second), true, now)
				served, _, isHit := owner.TryLookup(k.path, now)
				_, isPageHit := viewServer.TryList(newQuery(s.directory, ""), viewServerTime)
				if !isHit || !isPageHit || served != k.getLatest() || owner.Peek(k.path, now).Version != served {
					t.Errorf("%q is served as %s, with hit %t and page hit %t%s", k.key, describeVersion(served), isHit, isPageHit, k.describe())
					return
				}
			}
		})
	}
	group.Wait()
}

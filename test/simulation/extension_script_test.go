package simulation

import (
	"fmt"
	"testing"
	"time"
)

// These scripts cover replicas that outlast a ring change (R7) or their view (R24).

func (s *script) expectBranchCount(name string, expected int) {
	s.t.Helper()
	if count := s.branchCounts[name]; count != expected {
		s.t.Fatalf("the script reached the branch %s %d times, expected %d", name, count, expected)
	}
}

// addStableKeys stores keys that stay with the script's owner while the visitor is a member.
func (s *replicaScript) addStableKeys(count int) (keys []*keyHistory) {
	for index := range count {
		k := s.addKeyOwnedBy(fmt.Sprintf("%sstable%02d-", s.directory, index), s.owner)
		s.putDirectly(k)
		k.versions[1].requiredAt, keys = s.now, append(keys, k)
	}
	return keys
}

// reopenView has the successor open the script's directory again, which revokes the owner's replica.
func (s *replicaScript) reopenView() {
	s.t.Helper()
	request := newOpenRequest(newQuery(s.directory, ""))
	request.IsReplacement = true
	s.finish(s.startOpen(s.successor, request))
}

func TestScriptReplicaIsExtendedAfterAJoinerHasLeft(t *testing.T) {
	s := newReplicaScript(t)
	stable := s.addStableKeys(1)[0]
	s.replicate()
	s.visit(s.visitor, s.addKeyOwnedBy("other/", s.visitor))
	s.waitUntilSettledWithout()
	s.expectStoreRequests(0, s.key, stable, s.key)
	s.expectBranchCount("share_fetched", 1)
	s.expectBranch("replica_extended")
	if count := s.owner.process.node.Coherence.GetStats().EntryCount; count != 5 {
		t.Errorf("the owner has %d records, expected its 5 paths", count)
	}
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.viewServer)
	s.expectPresentAtOwner(s.key)
}

// expectPresentAtOwner checks the state behind R13, which hides a wrong absence from a first lookup.
func (s *replicaScript) expectPresentAtOwner(k *keyHistory) {
	s.t.Helper()
	if status := s.owner.process.node.Coherence.Peek(k.path, s.owner.clock.read(s.now)); !status.IsKnown || !status.Version.Exists() {
		s.t.Fatalf("the owner has %+v for %q, expected the stored version", status, k.key)
	}
}

func TestScriptJoinFreesTheRecordsThatItTakes(t *testing.T) {
	s := newReplicaScript(t)
	for index := range 40 {
		s.addSibling(fmt.Sprintf("lost%02d-", index))
	}
	stable := s.addStableKeys(4)
	s.replicate()
	engine := s.owner.process.node.Coherence
	before := engine.GetStats()
	s.startVisitor()
	s.wait(time.Second)
	if after := engine.GetStats(); after.EntryCount != len(stable) || before.EntryBytes-after.EntryBytes < 44*60 {
		t.Fatalf("the join changed the owner's %d records of %d bytes to %d of %d, expected %d records and 60 bytes less for each other",
			before.EntryCount, before.EntryBytes, after.EntryCount, after.EntryBytes, len(stable))
	}
	s.crashAndSettle(s.viewServer)
	s.expectStoreRequests(0, stable...)
}

func TestScriptJoinSoonAfterARemovalFreesRecordsLater(t *testing.T) {
	s := newReplicaScript(t)
	stable := s.addStableKeys(4)
	s.crashAndSettle(s.successor)
	s.listDirectory()
	s.stat(stable...)
	engine := s.owner.process.node.Coherence
	before := engine.GetStats().EntryCount
	s.startVisitor()
	for range 4 {
		s.wait(5 * time.Second)
		s.listDirectory()
		s.stat(stable...)
	}
	if count := engine.GetStats().EntryCount; count != before || before <= len(stable) {
		t.Fatalf("the owner has %d of %d records while the removed worker can return, expected all", count, before)
	}
	s.waitUntil("the lost records are freed", 15*time.Second, func() bool {
		s.listDirectory()
		s.stat(stable...)
		s.wait(100 * time.Millisecond)
		return engine.GetStats().EntryCount == len(stable)
	})
	s.expectBranchCount("share_fetched", 1)
}

func TestScriptCompactedReplicaEndsEarlierResponses(t *testing.T) {
	s := newReplicaScript(t)
	written := s.addStableKeys(8)[0]
	s.replicate()
	s.waitForRefresh()
	s.wait(time.Second)
	startedAt := s.owner.clock.read(s.now)
	s.putThrough(written)
	// The response is about to expire when a refresh has put the path back into the replica.
	for isReplicated := false; !isReplicated; s.wait(100 * time.Millisecond) {
		s.listDirectory()
		s.stat(s.key)
		_, isReplicated = s.checkResponse(written, startedAt)
	}
	s.startVisitor()
	s.wait(100 * time.Millisecond)
	s.expectBranch("replica_extended")
	if canServe, _ := s.checkResponse(written, startedAt); canServe {
		t.Error("a response from before a write can be served")
	}
}

func TestScriptEqualReplicaIsRestoredForANewView(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	startedAt := s.owner.clock.read(s.now)
	s.reopenView()
	s.expectStoreRequests(0, s.key)
	s.expectBranchCount("replica_restored", 1)
	s.expectBranchCount("share_fetched", 1)
	if canServe, _ := s.checkResponse(s.key, startedAt); canServe {
		t.Error("a response from before the revocation of a replica can be served after its restoration")
	}
}

func TestScriptChangedReplicaIsNotRestored(t *testing.T) {
	for name, change := range map[string]func(*replicaScript) *keyHistory{
		"overwrite": func(s *replicaScript) *keyHistory { s.putDirectly(s.key); return s.key },
		"delete":    func(s *replicaScript) *keyHistory { s.deleteDirectly(s.key); return s.key },
		"create":    func(s *replicaScript) *keyHistory { return s.addSibling("created") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newReplicaScript(t)
			stable := s.addStableKeys(1)[0]
			s.replicate()
			changed := change(s)
			s.finish(s.start(s.newPrefixSync(s.directory)))
			s.wait(settleTime)
			s.reopenView()
			s.stat(stable, changed)
			s.expectBranchCount("replica_restored", 0)
		})
	}
}

// The new view has the replica's version of the key, and a write has made that dirty.
func TestScriptRestoredReplicaLacksLaterWrites(t *testing.T) {
	for _, isDuringFetch := range []bool{false, true} {
		s := newReplicaScript(t)
		stable := s.addStableKeys(1)[0]
		s.replicate()
		s.reopenView()
		if isDuringFetch {
			release, stat := s.hold(matchReply("fetch", s.successor)), s.start(s.newStat(stable, false))
			s.wait(10 * time.Millisecond)
			s.putThrough(s.key)
			release()
			s.finish(stat)
		} else {
			s.putThrough(s.key)
		}
		s.stat(stable, s.key)
		s.expectBranch("replica_restored")
	}
}

func TestScriptRetiredReplicaIsNotServed(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.putDirectly(s.key)
	s.finish(s.start(s.newPrefixSync(s.directory)))
	s.stat(s.key)
}

// The visitor takes the key from the retired replica, and the digest has only the other paths.
func TestScriptRestoredReplicaGetsThePathsOfAFormerJoiner(t *testing.T) {
	s := newReplicaScript(t)
	stable := s.addStableKeys(1)[0]
	s.replicate()
	s.finish(s.start(s.newPrefixSync(s.directory)))
	s.visit(s.visitor, s.key)
	s.waitUntilSettledWithout()
	s.reopenView()
	s.expectStoreRequests(0, stable, s.key)
	s.expectBranch("replica_restored")
	s.expectPresentAtOwner(s.key)
}

func TestScriptReplicaOfAMostlyDirtyViewIsRestoredOnce(t *testing.T) {
	s := newReplicaScript(t)
	s.addStableKeys(20)
	s.replicate()
	s.finish(s.start(s.newPrefixSync(s.directory + "stable")))
	for range 3 {
		s.expectStoreRequests(0, s.key)
	}
	s.expectBranchCount("replica_restored", 1)
	s.expectPresentAtOwner(s.key)
}

// The owner cannot name the visitor, whose epochs it has skipped. So it cannot ask only for the paths that it lacks.
func TestScriptReplicaFromBeforeASkippedEpochIsFetchedAgain(t *testing.T) {
	s := newReplicaScript(t)
	stable := s.addStableKeys(1)[0]
	s.replicate()
	release := s.holdPolls(s.owner)
	s.visit(s.visitor, s.addKeyOwnedBy("", s.visitor))
	release()
	s.waitUntilSettledWithout()
	s.stat(stable)
	s.expectBranch("epoch_skipped")
	s.expectPresentAtOwner(s.key)
}

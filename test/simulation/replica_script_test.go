package simulation

import (
	"slices"
	"testing"
	"time"
)

// replicaScript has one stored key, whose owner, successor and view server are the three workers of a ring. The view server is
// also the home of the key's directory. A visitor that has not started ranks above all of them for the key.
type replicaScript struct {
	*script
	owner, successor, viewServer, visitor *worker
	directory                             string
	key                                   *keyHistory
}

func newReplicaScript(t *testing.T) *replicaScript {
	t.Helper()
	base, visitor := startScriptWithVisitor(t)
	s := &replicaScript{script: base, owner: base.workers[0], successor: base.workers[1], viewServer: base.workers[2], visitor: visitor}
	s.directory = s.findDirectoryServedBy(s.viewServer)
	s.key = s.addSibling("")
	// With these, the recall of one key does not drop the whole replica.
	for _, name := range []string{"x", "y", "z"} {
		s.addSibling(name)
	}
	return s
}

// addSibling stores another key with the placement of the script's key.
func (s *replicaScript) addSibling(name string) *keyHistory {
	k := s.addKeyOwnedBy(s.directory+name, s.visitor, s.owner, s.successor)
	s.putDirectly(k)
	k.versions[1].requiredAt = s.now // so that the oracle cannot take a later absence for the first
	return k
}

func (s *replicaScript) listDirectory() {
	s.t.Helper()
	s.list(newQuery(s.directory, ""))
}

// replicate opens a view of the directory, and gives the owner its partition.
func (s *replicaScript) replicate() {
	s.t.Helper()
	s.listDirectory()
	s.expectStoreRequests(0, s.key)
	s.expectBranch("share_fetched")
}

func (s *script) crashAndSettle(workers ...*worker) {
	s.t.Helper()
	s.crash(false, workers...)
	s.waitUntilSettledWithout(workers...)
}

func (s *replicaScript) startVisitor() {
	s.t.Helper()
	s.startProcess(s.visitor)
	s.waitUntilSettledWithout()
}

// waitForRefresh keeps the view in demand until its next LIST has been sent.
func (s *replicaScript) waitForRefresh() {
	s.t.Helper()
	for listCount := s.traffic.storeRequests[storeList]; s.traffic.storeRequests[storeList] == listCount; s.wait(100 * time.Millisecond) {
		s.start(s.newFirstPage(newQuery(s.directory, "")))
	}
}

// expectStoreRequests stats keys, and checks the number of HEADs that takes. The oracle checks the answers.
func (s *script) expectStoreRequests(expected int, keys ...*keyHistory) {
	s.t.Helper()
	before := s.traffic.storeRequests[storeHead]
	s.stat(keys...)
	if count := s.traffic.storeRequests[storeHead] - before; count != expected {
		s.t.Fatalf("%d stats took %d HEADs, expected %d", len(keys), count, expected)
	}
}

// forEachMove runs test once for each way in which the script's key can get a new owner.
func forEachMove(t *testing.T, test func(s *replicaScript, move func())) {
	t.Helper()
	for name, move := range map[string]func(*replicaScript){
		"crash": func(s *replicaScript) { s.crashAndSettle(s.owner) },
		"join":  (*replicaScript).startVisitor,
		"drain": func(s *replicaScript) { s.owner.process.drain(); s.waitUntilSettledWithout(s.owner) },
		"restart": func(s *replicaScript) {
			s.crashAndSettle(s.owner)
			s.startProcess(s.owner)
			s.waitUntilSettledWithout()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newReplicaScript(t)
			test(s, func() { move(s) })
		})
	}
}

func TestScriptMovedPathIsAnsweredFromView(t *testing.T) {
	forEachMove(t, func(s *replicaScript, move func()) {
		s.replicate()
		move()
		s.expectStoreRequests(0, s.key)
	})
}

func TestScriptMovedPathKeepsWriteAndSync(t *testing.T) {
	forEachMove(t, func(s *replicaScript, move func()) {
		synced := s.addSibling("synced")
		s.replicate()
		s.putThrough(s.key)
		s.putDirectly(synced)
		s.finish(s.start(s.newPrefixSync(s.directory + "s")))
		move()
		s.stat(s.key, synced)
	})
}

func TestScriptListFromBeforeMoveDoesNotUndoWrite(t *testing.T) {
	for _, isRefresh := range []bool{false, true} {
		forEachMove(t, func(s *replicaScript, move func()) {
			if isRefresh {
				s.replicate()
			}
			release := s.holdFirst(matchResponse(storeList))
			s.waitForRefresh()
			s.wait(settleTime)
			s.putThrough(s.key)
			move()
			release()
			s.wait(time.Second)
			s.expectStoreRequests(1, s.key)
			s.listDirectory()
		})
	}
}

func TestScriptReplicaExpiresWithItsList(t *testing.T) {
	s := newReplicaScript(t)
	release := s.startHeld(s.newFirstPage(newQuery(s.directory, "")), storeList)
	s.putDirectly(s.key)
	s.wait(4 * time.Second)
	release()
	s.wait(15 * time.Second)
	s.expectStoreRequests(0, s.key)
	s.wait(11100 * time.Millisecond)
	s.stat(s.key)
}

func TestScriptDelayedPartitionExpiresFromItsRequest(t *testing.T) {
	s := newReplicaScript(t)
	s.listDirectory()
	s.putDirectly(s.key)
	staleAt := s.now + s.config.node.StalenessBound
	release, stat := s.hold(matchReply("fetch", s.viewServer)), s.start(s.newStat(s.key, false))
	s.wait(100 * time.Millisecond)
	s.applyEffect(effectDrop, matchRequest("fetch", s.viewServer))
	s.wait(2500 * time.Millisecond)
	release()
	s.finish(stat)
	s.wait(staleAt - s.now)
	s.stat(s.key)
}

func TestScriptIsolatedOwnerDoesNotAnswerFromReplica(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.isolate(s.owner)
	s.waitUntilSettledWithout(s.owner)
	s.putThrough(s.key)
	s.expectWaiting(s.startAt(s.owner, s.newStat(s.key, false)), time.Second)
}

func TestScriptReplicaOutlivesItsViewServer(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.viewServer)
	s.expectStoreRequests(0, s.key)
	s.putThrough(s.key)
	s.stat(s.key)
	s.expectBranch("target_departed")
}

// Nobody recalls the path from its first owner, because the view server has departed.
func TestScriptReplicaEndsWithOwnership(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.viewServer)
	s.visit(s.visitor, s.key)
	s.waitUntilSettledWithout(s.viewServer)
	s.expectStoreRequests(1, s.key)
}

// The owner of the key does not share its directory, because its replica is of a wider view.
func TestScriptSyncRecallsReplicasOfDepartedViewServer(t *testing.T) {
	s := newReplicaScript(t)
	nested := s.addSibling("nested/")
	s.replicate()
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.viewServer)
	s.wait(20 * time.Second)
	s.putDirectly(nested)
	s.finish(s.startAt(s.successor, s.newPrefixSync(s.directory+"nested/")))
	s.stat(nested)
}

func TestScriptDelayedPartitionDoesNotUndoWrite(t *testing.T) {
	s := newReplicaScript(t)
	other := s.addSibling("other")
	s.listDirectory()
	release, stat := s.hold(matchReply("fetch", s.viewServer)), s.start(s.newStat(other, false))
	s.wait(10 * time.Millisecond)
	s.putThrough(s.key)
	release()
	s.finish(stat)
	s.stat(s.key)
}

// The refresh finds a new version, and its recall is lost for longer than the old one may be served.
func TestScriptRenewalCarriesItsRecalls(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.putDirectly(s.key)
	s.applyEffect(effectDrop, matchRequest("recall", s.owner))
	s.wait(20 * time.Second)
	s.stat(s.key) // keeps the owner's registration
	s.waitForRefresh()
	s.wait(5 * time.Second)
	s.expectWaiting(s.startAt(s.owner, s.newStat(s.key, false)), settleTime)
}

func TestScriptChangedVersionIsServedOnlyAfterItsRecall(t *testing.T) {
	s := newReplicaScript(t)
	s.replicate()
	s.wait(20 * time.Second)
	s.putDirectly(s.key)
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchRequest("recall", s.owner)(t) || matchRequest("poll", s.viewServer)(t)
	})
	s.waitForRefresh()
	s.wait(settleTime)
	s.listDirectory()
	s.stat(s.key)
}

func TestScriptRepeatedLookupOfMissingFileCostsNothing(t *testing.T) {
	s, keys := startRangeSync(t, 3000)
	missing := s.addKey(keys[1000].key + ".idx")
	s.expectStoreRequests(1, missing)
	for range 20 {
		s.readShuffled(keys, rangeReadInterval, 5*time.Second)
		s.expectStoreRequests(0, missing)
	}
}

// Up to a third of the paths lose their owner and their view server together, and take HEADs until they are listed again.
func TestScriptCrashCostsRangeSyncOneListOfItsViews(t *testing.T) {
	s, keys := startRangeSync(t, 3000)
	_, steadyListCount := s.readShuffled(keys, rangeReadInterval, time.Minute)
	holdsView := func(w *worker) bool { return w.process.node.Coherence.GetStats().ViewCount > 0 }
	s.crash(false, s.workers[slices.IndexFunc(s.workers[1:], holdsView)+1])
	headCount, listCount := s.readShuffled(keys, rangeReadInterval, time.Minute)
	if headCount > 120 || listCount > steadyListCount*3/2 {
		t.Fatalf("12,000 reads after a crash took %d HEADs and %d LISTs, expected at most 1%% and %d", headCount, listCount, steadyListCount*3/2)
	}
	s.expectBranch("view_reopened")
}

func TestScriptRefreshFromBeforeMoveRenewsMovedPath(t *testing.T) {
	forEachMove(t, func(s *replicaScript, move func()) {
		created := s.addKeyOwnedBy(s.directory+"created", s.visitor, s.owner, s.successor)
		s.replicate()
		s.stat(created)
		s.putDirectly(created)
		release := s.holdFirst(matchResponse(storeList))
		s.waitForRefresh()
		s.wait(settleTime)
		move()
		release()
		s.wait(15 * time.Second)
		s.expectStoreRequests(0, s.key, created)
	})
}

// The successor's replica is of the epoch before the crash, so it lacks the paths that the crash has moved.
func TestScriptReplicaOfEarlierEpochSaysNothingOfGainedPaths(t *testing.T) {
	s := newReplicaScript(t)
	s.listDirectory()
	s.stat(s.addKeyOwnedBy(s.directory+"absent", s.successor))
	s.putThrough(s.key) // makes the key dirty, so that a page reads it at its owner
	s.crashAndSettle(s.owner)
	s.listDirectory()
	s.expectBranch("page_resolved")
}

func TestScriptCrashCostsRangeSyncNoBurst(t *testing.T) {
	runSeedsWithPrecondition(t, "a worker holds no view", func(t *testing.T, seed uint64) bool {
		s, keys := startSeededRangeSync(t, seed, 3000)
		_, steadyListCount := s.readShuffled(keys, rangeReadInterval, time.Minute)
		index := slices.IndexFunc(s.workers[1:], func(w *worker) bool { return w.process.node.Coherence.GetStats().ViewCount == 0 })
		if index < 0 {
			return false
		}
		s.crash(false, s.workers[1+index])
		headCount, listCount := s.readShuffled(keys, rangeReadInterval, time.Minute)
		if headCount > 12 || listCount > steadyListCount*3/2 {
			t.Fatalf("12,000 reads after a crash took %d HEADs and %d LISTs, expected at most 12 and %d", headCount, listCount, steadyListCount*3/2)
		}
		return true
	})
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/protocol/recovery"
)

// The owner does not share the subdirectory, so the listing's round reaches its replica only by a recall.
func TestScriptListingRecallsReplicasOfDepartedAncestor(t *testing.T) {
	s := newReplicaScript(t)
	name := "nested/"
	for ; ; name = "n" + name {
		if hash, _ := new(newQuery(s.directory+name, "")).Hash(); findOwner(hash, s.owner, s.successor) == s.successor {
			break
		}
	}
	nested := s.addSibling(name)
	s.replicate()
	repair := s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.viewServer)
	s.wait(time.Second)
	repair()
	s.putDirectly(nested)
	s.list(newQuery(s.directory+name, ""))
	s.stat(nested)
}

func TestScriptRemovalExtendsReplicaByGainedPaths(t *testing.T) {
	s := newReplicaScript(t)
	gained, retained := s.addSibling("gained"), s.addKeyOwnedBy(s.directory+"retained", s.visitor, s.successor)
	s.putDirectly(retained)
	retained.versions[1].requiredAt = s.now
	s.listDirectory()
	s.expectStoreRequests(0, retained, retained)
	s.expectBranch("share_fetched")
	s.crashAndSettle(s.owner)
	s.expectStoreRequests(0, s.key)
	s.expectBranch("replica_extended")
	s.applyEffect(effectDrop, matchRequest("fetch", s.viewServer))
	s.expectStoreRequests(0, gained, retained)
}

func TestScriptNewHomeAsksOnlyTheSlowMemberAgain(t *testing.T) {
	s := newRuleScript(t)
	repair := s.applyEffect(effectDrop, matchRequest("report", s.owner))
	s.crashAndSettle(s.home)
	s.wait(time.Second)
	repeatedCount := 0
	s.applyEffect(effectDrop, func(message *transit) bool {
		if matchRequest("report", s.successor)(message) {
			repeatedCount++
		}
		return false
	})
	s.wait(2 * s.config.node.RequestTimeout)
	repair()
	s.finish(s.start(s.newPrefixSync(s.directory)))
	if repeatedCount > 0 {
		t.Errorf("a member that had answered received %d more requests for its report, expected 0", repeatedCount)
	}
}

// The miss that asks for the partition goes on to the store, so only another path is served from the replica.
func TestScriptDelayedPartitionOfAnotherPathExpiresFromItsRequest(t *testing.T) {
	s := newReplicaScript(t)
	other := s.addSibling("other")
	s.listDirectory()
	s.putDirectly(s.key)
	staleAt := s.now + s.config.node.StalenessBound
	release, stat := s.hold(matchReply("fetch", s.viewServer)), s.start(s.newStat(other, false))
	s.wait(100 * time.Millisecond)
	repair := s.applyEffect(effectDrop, matchRequest("fetch", s.viewServer))
	s.wait(2500 * time.Millisecond)
	release()
	s.finish(stat)
	s.wait(staleAt - s.now)
	repair()
	s.stat(s.key)
}

// joinAfterReplication returns a key of the owner's replica that the joiner has taken.
func (s *ruleScript) joinAfterReplication() (lost *keyHistory) {
	s.t.Helper()
	lost = s.addStoredKey("lost", s.joiner, s.owner)
	s.replicate()
	s.startProcess(s.joiner)
	s.waitUntilSettledWithout()
	return lost
}

func TestScriptExtensionDropsThePathsOfAJoiner(t *testing.T) {
	s := newRuleScript(t)
	gained := s.addStoredKey("gained", s.successor, s.owner)
	lost := s.joinAfterReplication()
	s.crashAndSettle(s.successor)
	s.expectStoreRequests(0, gained)
	s.expectBranch("replica_extended")
	s.putThrough(lost)
	s.crash(false, s.joiner)
	s.waitUntilSettledWithout(s.successor, s.joiner)
	s.stat(lost)
}

func TestScriptPathsOfADepartedJoinerAreFetchedAgain(t *testing.T) {
	s := newRuleScript(t)
	lost := s.joinAfterReplication()
	s.crashAndSettle(s.joiner)
	s.expectStoreRequests(0, lost, lost)
}

// reopeningScript has a recursive view of a directory, of which the owner has a replica, and a subdirectory whose home
// is the successor. The listings of the directory's prefix "n" go to nextViewServer, which also inherits the view.
type reopeningScript struct {
	*script
	viewServer, owner, successor, nextViewServer *worker
	directory, subdirectory                      string
	nested                                       *keyHistory
}

func newReopeningScript(t *testing.T) *reopeningScript {
	t.Helper()
	base := newScript(t, 4)
	s := &reopeningScript{script: base, viewServer: base.workers[0], owner: base.workers[1], successor: base.workers[2], nextViewServer: base.workers[3]}
	for index := 0; ; index++ {
		s.directory = fmt.Sprintf("d%d/", index)
		s.subdirectory = s.directory + "nested/"
		hash := s.newFirstPage(newQuery(s.directory, "")).hash
		if findOwner(hash, s.workers...) == s.viewServer && findOwner(hash, s.workers[1:]...) == s.nextViewServer &&
			findOwner(s.newFirstPage(newQuery(s.directory+"n", "")).hash, s.workers...) == s.nextViewServer &&
			findOwner(s.newFirstPage(newQuery(s.subdirectory, "/")).hash, s.workers...) == s.successor &&
			findOwner(newQuery(s.directory, "").Prefix.Hash(), s.workers...) == s.successor {
			break
		}
	}
	s.nested = s.addKeyOwnedBy(s.subdirectory, s.owner)
	s.putDirectly(s.nested)
	s.nested.versions[1].requiredAt = s.now
	s.list(newQuery(s.directory, ""))
	s.stat(s.addKeyOwnedBy(s.directory+"absent", s.owner), s.addKeyOwnedBy(s.directory+"missing", s.successor))
	s.expectStoreRequests(0, s.nested)
	return s
}

// syncSubdirectory checks that a prefix sync at the successor reaches the owner, which does not share the subdirectory.
func (s *reopeningScript) syncSubdirectory() {
	s.t.Helper()
	s.putDirectly(s.nested)
	sync := s.startAt(s.successor, s.newPrefixSync(s.subdirectory))
	s.finish(sync)
	s.stat(s.nested)
}

func TestScriptReopenedViewEndsRecallsFromEveryMember(t *testing.T) {
	s := newReopeningScript(t)
	s.crashAndSettle(s.viewServer)
	s.list(newQuery(s.directory, ""))
	s.syncSubdirectory()
	if count := s.branchCounts["ring_recalled"]; count > 0 {
		t.Errorf("%d rounds recalled from every member, expected 0", count)
	}
}

func TestScriptUnfinishedReopeningReplacesNoRecall(t *testing.T) {
	s := newReopeningScript(t)
	s.crashAndSettle(s.viewServer)
	s.applyEffect(effectDrop, func(message *transit) bool {
		return matchRequest("revoke", s.owner)(message) && message.envelope.From.HostPort == s.nextViewServer.address
	})
	s.start(s.newFirstPage(newQuery(s.directory, "")))
	s.wait(time.Second)
	s.syncSubdirectory()
	s.expectBranch("ring_recalled")
}

// The older view's first round has revoked the names, but the owner has fetched them from the departed view server since.
func TestScriptViewFromBeforeDepartureReplacesNoRecall(t *testing.T) {
	s := newReopeningScript(t)
	s.list(newQuery(s.directory+"n", ""))
	s.expectStoreRequests(0, s.nested)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.nextViewServer)
	s.syncSubdirectory()
	s.expectBranch("ring_recalled")
}

// The subdirectory is a listed common prefix of the new view, whose first round therefore leaves the owner's replica of it.
func TestScriptViewWithoutTheNamesReplacesNoRecall(t *testing.T) {
	s := newReopeningScript(t)
	s.crashAndSettle(s.viewServer)
	s.list(newQuery(s.directory, "/"))
	s.syncSubdirectory()
	s.expectBranch("ring_recalled")
}

// A refresh has two revokers with different names. One has departed, and the other reports a view from after the departure.
func TestScriptViewOfAnotherRevokerReplacesNoRecall(t *testing.T) {
	s := newReopeningScript(t)
	otherPrefix := s.directory + "q"
	for findOwner(s.newFirstPage(newQuery(otherPrefix, "")).hash, s.workers...) != s.successor {
		otherPrefix += "q"
	}
	// With these, the view keeps most of its entries, and is not retired.
	for _, name := range []string{"a", "b", "c"} {
		s.putThrough(s.addKeyOwnedBy(s.directory+name, s.viewServer))
	}
	s.putThrough(s.addKeyOwnedBy(otherPrefix, s.viewServer))
	cleanPage := newQuery(s.directory, "")
	cleanPage.MaxKeys = 1
	waitForRefresh := func() {
		for count := s.branchCounts["view_refreshed"]; s.branchCounts["view_refreshed"] == count; s.wait(100 * time.Millisecond) {
			s.finish(s.start(s.newFirstPage(cleanPage)))
		}
		s.wait(time.Second)
	}
	waitForRefresh()
	s.wait(5 * time.Second) // so that the owner's next replica outlasts the next refresh
	s.list(newQuery(s.directory+"n", ""))
	s.expectStoreRequests(0, s.nested)
	s.crashAndSettle(s.nextViewServer)
	s.list(newQuery(otherPrefix, ""))
	s.putDirectly(s.nested)
	waitForRefresh()
	s.list(newQuery(s.directory, ""))
	s.stat(s.nested)
	s.expectBranch("ring_recalled")
}

func TestScriptMissDoesNotWaitForAPoll(t *testing.T) {
	s := newReplicaScript(t)
	gained := s.addSibling("gained")
	s.listDirectory()
	s.stat(s.addKeyOwnedBy(s.directory+"absent", s.successor))
	s.crashAndSettle(s.owner)
	release := s.hold(matchReply("poll", s.viewServer))
	s.stat(s.addKeyOwnedBy(s.directory+"absent", s.successor))
	s.wait(s.config.node.StalenessBound - 3*time.Second)
	s.waitForRefresh()
	s.wait(3 * time.Second)
	if elapsed := s.finish(s.start(s.newStat(gained, false))); elapsed > 100*time.Millisecond {
		t.Errorf("a miss took %v beside a poll, expected at most 100ms", elapsed)
	}
	release()
}

func TestScriptRecoveryStatusFollowsACrash(t *testing.T) {
	s := newReopeningScript(t)
	s.wait(s.config.node.StalenessBound / 10)
	s.stat(s.nested, s.addKeyOwnedBy(s.directory+"unlisted", s.nextViewServer)) // The view is in use at its next server.
	w := s.nextViewServer
	getStatus := func() recovery.Status { return w.process.node.Coherence.GetRecoveryStatus(w.clock.read(s.now)) }
	if status := getStatus(); status != (recovery.Status{}) {
		t.Fatalf("the status before the crash is %+v, expected the zero value", status)
	}
	release := s.hold(matchReply("report", s.owner))
	s.crash(false, s.viewServer)
	s.waitUntil("the takeover starts", time.Minute, func() bool { return getStatus().IsTakingOver })
	s.waitUntil("the takeover ends", time.Minute, func() bool { return !getStatus().IsTakingOver })
	s.wait(100 * time.Millisecond)
	if status := getStatus(); !status.IsRebuildingHome || status.PendingReopeningCount != 1 {
		t.Fatalf("the status without one report is %+v, expected a rebuild and one reopening", status)
	}
	release()
	s.waitUntil("the recovery ends", 10*time.Second, func() bool { return getStatus() == recovery.Status{} })
}

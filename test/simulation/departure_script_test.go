package simulation

import (
	"testing"
	"time"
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
	s.crashAndSettle(s.holder)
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
	s.applyEffect(effectDrop, matchRequest("fetch", s.holder))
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

// The miss that asks for the share goes on to the store, so only another path is shown from the replica.
func TestScriptDelayedShareOfAnotherPathExpiresFromItsRequest(t *testing.T) {
	s := newReplicaScript(t)
	other := s.addSibling("other")
	s.listDirectory()
	s.putDirectly(s.key)
	staleAt := s.now + s.config.node.StalenessBound
	release, stat := s.hold(matchReply("fetch", s.holder)), s.start(s.newStat(other, false))
	s.wait(100 * time.Millisecond)
	repair := s.applyEffect(effectDrop, matchRequest("fetch", s.holder))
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

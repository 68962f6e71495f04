package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// relayScript has an owner with replicas from enough view servers to renew them through relays. keys[0] is in the view of
// workers[1], which has directories[0] and is no relay.
type relayScript struct {
	*script
	owner       *worker
	directories []string
	keys        []*keyHistory
	// messageCounts has the messages that the owner has sent, by method.
	messageCounts map[string]int
}

func newRelayScript(t *testing.T) *relayScript {
	t.Helper()
	return wrapRelayScript(newScript(t, policy.MinRelayedServerCount+2))
}

func wrapRelayScript(base *script) *relayScript {
	base.t.Helper()
	s := &relayScript{script: base, messageCounts: map[string]int{}}
	s.owner = s.workers[len(s.workers)-1]
	for _, viewServer := range s.workers[1 : policy.MinRelayedServerCount+1] {
		directory := s.findDirectoryServedBy(viewServer)
		s.directories = append(s.directories, directory)
		for _, name := range []string{"w", "x", "y", "z"} {
			k := s.addKeyOwnedBy(directory+name, s.owner)
			s.putDirectly(k)
			s.keys = append(s.keys, k)
		}
	}
	s.applyEffect(effectDrop, func(message *transit) bool {
		if message.envelope != nil && message.from == s.owner {
			s.messageCounts[message.envelope.Method]++
		}
		return false
	})
	s.useViews(10 * time.Second)
	return s
}

// useViews lists every directory and stats its keys, which takes no HEAD, for duration.
func (s *relayScript) useViews(duration time.Duration) {
	s.t.Helper()
	for endsAt := s.now + duration; s.now < endsAt; s.wait(250 * time.Millisecond) {
		for _, directory := range s.directories {
			s.list(newQuery(directory, ""))
		}
		s.expectStoreRequests(0, s.keys...)
	}
}

// holdRefresh returns once the next LIST of the first view has read the store.
func (s *relayScript) holdRefresh() (release func()) {
	s.t.Helper()
	isHeld := false
	release = s.holdFirst(func(message *transit) bool {
		matches := matchResponse(storeList)(message) && message.path == object.NewPath(bucket, s.directories[0])
		isHeld = isHeld || matches
		return matches
	})
	s.useViews(10 * time.Second)
	s.waitUntil("the refresh has read the store", 10*time.Second, func() bool { return isHeld })
	return release
}

// expectExpiry has the oracle check keys[0] a staleness bound after writtenAt, while no further LIST or poll is answered.
func (s *relayScript) expectExpiry(writtenAt time.Duration) {
	s.t.Helper()
	s.applyEffect(effectDrop, func(message *transit) bool {
		return matchResponse(storeList)(message) || matchReply("poll", s.workers[1])(message) || matchReply("fetch", s.workers[1])(message)
	})
	for s.now < writtenAt+25*time.Second {
		s.start(s.newStat(s.keys[1], false)) // keeps the owner's registration
		s.wait(time.Second)
	}
	s.expectBranch("renewal_relayed")
	s.wait(writtenAt + s.config.node.StalenessBound + time.Millisecond - s.now)
	s.startAt(s.owner, s.newStat(s.keys[0], false))
	s.wait(settleTime)
}

func TestScriptRelaysRenewReplicasWithoutPolls(t *testing.T) {
	s := newRelayScript(t)
	clear(s.messageCounts)
	s.useViews(time.Minute)
	if count := s.messageCounts["poll"] + s.messageCounts["fetch"]; count > 0 {
		t.Errorf("the replicas took %d poll and fetch messages, expected none", count)
	}
}

func TestScriptPollsRenewReplicasWhenRelaysFail(t *testing.T) {
	s := newRelayScript(t)
	s.useViews(12 * time.Second) // The bulletins then stop just before the refreshes.
	s.applyEffect(effectDrop, func(message *transit) bool { return message.envelope != nil && message.envelope.Method == "relay" })
	clear(s.messageCounts)
	s.useViews(40 * time.Second)
	if count := s.messageCounts["fetch"]; count > 0 {
		t.Errorf("misses took %d fetch messages, expected no replica to expire", count)
	}
}

func TestScriptRelayedRenewalAgesFromItsList(t *testing.T) {
	for name, delayBulletin := range map[string]func(s *relayScript, isOwnersCall func(*transit) bool){
		"in the network": func(s *relayScript, isOwnersCall func(*transit) bool) {
			release := s.hold(func(message *transit) bool { return isOwnersCall(message) && message.to == s.owner })
			s.wait(4500 * time.Millisecond)
			release()
		},
		"at a relay": func(s *relayScript, isOwnersCall func(*transit) bool) {
			repair := s.applyEffect(effectDrop, isOwnersCall)
			s.wait(time.Second)
			s.applyEffect(effectDrop, matchRequest("relay", s.workers[1]))
			s.wait(1500 * time.Millisecond)
			repair()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRelayScript(t)
			release := s.holdRefresh()
			s.putDirectly(s.keys[0])
			writtenAt := s.now
			release()
			s.applyEffect(effectDrop, matchReply("poll", s.workers[1]))
			delayBulletin(s, func(message *transit) bool {
				return message.envelope != nil && message.envelope.Method == "relay" && (message.from == s.owner || message.to == s.owner)
			})
			s.expectExpiry(writtenAt)
		})
	}
}

// A sync during the LIST keeps the changed key out of the refresh's round, so the refresh ends before the recall does.
func TestScriptBulletinExcludesOwnerWithPendingRecall(t *testing.T) {
	s := newRelayScript(t)
	s.putDirectly(s.keys[0])
	writtenAt := s.now
	release := s.holdRefresh()
	s.applyEffect(effectDrop, func(message *transit) bool {
		return matchRequest("recall", s.owner)(message) || matchRequest("revoke", s.owner)(message)
	})
	s.startAt(s.workers[2], s.newPrefixSync(s.keys[0].key))
	s.wait(settleTime)
	release()
	s.wait(4 * time.Second)
	s.expectExpiry(writtenAt)
}

// The owner of the nested key keeps its replica, so a sync by a worker that has only bulletins must still reach the view server.
func TestScriptBulletinWithdrawsViewAfterItsRecalls(t *testing.T) {
	c := newProductionConfig(policy.MinRelayedServerCount + 2)
	c.node.StorePageSize = rulePageSize
	relayed := wrapRelayScript(startScript(t, 1, c))
	s := &ruleScript{script: relayed.script, viewServer: relayed.workers[1], owner: relayed.workers[2], directory: relayed.directories[0]}
	s.key, s.nested = s.addKeyOwnedBy(s.directory+"a", s.owner), s.addKeyOwnedBy(s.directory+"nested/", s.owner)
	s.putDirectly(s.key, s.nested)
	release := relayed.holdRefresh()
	release()
	s.wait(settleTime)
	s.expectStoreRequests(0, s.key)
	repair := s.dropRecalls()
	s.closeView()
	s.wait(2 * time.Second)
	s.statDuringNestedSync(relayed.owner, repair)
}

package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// newReplicatedTableScript has a view of a table with a replica at every worker, and a new partition of two files in it.
func newReplicatedTableScript(t *testing.T) (s *script, partition object.ListRequest, keys []*keyHistory) {
	s = newScript(t, policy.MinComparedReplicaCount+1)
	var others []*keyHistory
	for index, owner := range s.workers {
		others = append(others, s.addKeyOwnedBy(fmt.Sprintf("table/other%d-", index), owner))
	}
	keys = []*keyHistory{s.addKey("table/new/a"), s.addKey("table/new/b")}
	s.putDirectly(append(others, keys...)...)
	s.list(newQuery("table/", ""))
	s.stat(others...)
	return s, newQuery("table/new/", "/"), keys
}

func TestScriptConfirmedFirstListingLeavesTheReplicasAlone(t *testing.T) {
	s, partition, keys := newReplicatedTableScript(t)
	s.putThrough(keys[0])
	before := s.traffic
	s.list(partition)
	s.list(partition)
	listCount, messageCount := s.traffic.storeRequests[storeList]-before.storeRequests[storeList], s.traffic.peerMessages-before.peerMessages
	if listCount != 1 || messageCount >= 2*len(s.workers) {
		t.Errorf("two listings took %d LISTs and %d peer messages, expected one LIST and no call to each of the %d workers",
			listCount, messageCount, len(s.workers))
	}
	s.expectBranch("first_listing_confirmed")
}

// The oracle checks each first listing against the store, and each later answer against it.
func TestScriptFirstListingThatDiffersFromTheViewBecomesTheSource(t *testing.T) {
	for name, write := range map[string]func(*script, *keyHistory){
		"new file":  func(s *script, _ *keyHistory) { s.putDirectly(s.addKey("table/new/c")) },
		"overwrite": func(s *script, k *keyHistory) { s.putDirectly(k) },
		"delete":    (*script).deleteDirectly,
	} {
		t.Run(name, func(t *testing.T) {
			s, partition, keys := newReplicatedTableScript(t)
			write(s, keys[0])
			before := s.traffic.storeRequests[storeList]
			s.list(partition)
			if listCount := s.traffic.storeRequests[storeList] - before; listCount != 2 {
				t.Errorf("the listing took %d LISTs, expected one for the comparison and one for a view", listCount)
			}
			s.expectBranch("first_listing_differed")
			s.stat(keys...)
			s.list(newQuery("table/", ""))
		})
	}
}

func TestScriptComparedListingFailsWithItsFirstStoreRequest(t *testing.T) {
	s, partition, _ := newReplicatedTableScript(t)
	listCount := 0
	s.store.refuseRead = func(path object.Path, _ bool) error {
		if path != partition.Prefix {
			return nil
		}
		listCount++
		return object.ErrThrottled
	}
	page := s.newFirstPage(partition)
	c := s.startAt(findOwner(page.hash, s.workers...), page)
	s.waitUntil("the listing finishes", time.Minute, func() bool { return c.isDone })
	if !errors.Is(c.err, object.ErrThrottled) || listCount != 1 {
		t.Errorf("the listing returned %v after %d LISTs, expected SlowDown after one", c.err, listCount)
	}
}

// The LIST of the comparison precedes each write, so the cached page is the newer of the two.
func TestScriptWriteOvertakesTheListOfAComparison(t *testing.T) {
	for name, write := range map[string]func(*script, *keyHistory){
		"overwrite": (*script).putThrough,
		"delete":    (*script).deleteThrough,
		"marker": func(s *script, k *keyHistory) {
			s.putDirectly(k)
			s.putThrough(s.addKey("table/new/_SUCCESS"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, partition, keys := newReplicatedTableScript(t)
			release := s.holdFirst(matchResponse(storeList))
			listing := s.start(s.newFirstPage(partition))
			s.expectWaiting(listing, 300*time.Millisecond)
			write(s, keys[0])
			release()
			s.finish(listing)
			s.expectBranch("first_listing_differed")
			s.stat(keys...)
			s.list(partition)
		})
	}
}

package simulation

import (
	"fmt"
	"testing"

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
			s.stat(keys...)
			s.list(newQuery("table/", ""))
		})
	}
}

package simulation

import (
	"testing"
	"time"
)

// The first of several prefetched views starts its round alone, and the others share one call. Each gets its own reply.
func TestScriptBatchedRoundsRevokeAndConflictSeparately(t *testing.T) {
	s := newReplicaScript(t)
	var keys []*keyHistory
	for _, name := range []string{"a", "b", "c", "d"} {
		keys = append(keys, s.addSibling(name))
	}
	s.stat(keys...)
	s.wait(settleTime)
	startOpen := func(name string) *call {
		request := newOpenRequest(newQuery(s.directory+name, ""))
		request.IsPrefetched = true
		return s.startOpen(s.viewServer, request)
	}
	batchCount := 0
	s.applyEffect(effectDrop, func(t *transit) bool {
		if matchRequest("revoke_batch", s.owner)(t) {
			batchCount++
		}
		return false
	})
	release := s.hold(matchResponse(storeList))
	calls := []*call{startOpen("a"), startOpen("b"), startOpen("c"), startOpen("d")}
	s.wait(time.Second)
	// The owner has no watch of the views yet, so only its watermark shows these writes.
	s.putThrough(keys[1])
	s.putThrough(keys[2])
	release()
	s.finish(calls...)
	s.stat(keys...)
	if batchCount == 0 {
		t.Error("the owner received no batch of revocations, expected one")
	}
}

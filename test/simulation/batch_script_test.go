package simulation

import (
	"fmt"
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

// The former server of views under an immutable rule reports their versions to each round that replaces one, as after a drain.
func TestScriptBatchedRepliesWithPromisesFitAMessage(t *testing.T) {
	const viewCount = 11
	s := newSizeScript(t, 2)
	s.setRules(newImmutableRule("d/"))
	for index := range viewCount {
		s.addObjects(fmt.Sprintf("d/%02d/%s", index, longName), 2000)
	}
	s.wait(time.Second)
	for _, viewServer := range s.workers {
		release := s.hold(matchResponse(storeList))
		var calls []*call
		for index := range viewCount {
			request := newOpenRequest(newQuery(fmt.Sprintf("d/%02d/", index), ""))
			request.IsPrefetched, request.IsReplacement = true, true
			calls = append(calls, s.startOpen(viewServer, request))
		}
		s.wait(100 * time.Millisecond)
		release()
		if elapsed := s.finish(calls...); elapsed > time.Second {
			t.Errorf("the views of %s opened after %v, expected at most 1s", viewServer.id, elapsed)
		}
	}
}

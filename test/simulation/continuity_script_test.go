package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func (s *replicaScript) checkResponse(k *keyHistory, startedAt clock.Time) (canShow, needsRefresh bool) {
	return s.owner.process.node.Coherence.CanShowResponse(k.path, startedAt, s.owner.clock.read(s.now))
}

func TestScriptResponseEndsOnlyWithTheRecordOfItsPath(t *testing.T) {
	s := newReplicaScript(t)
	written := s.addSibling("written")
	s.replicate()
	s.waitForRefresh()
	s.wait(time.Second)
	startedAt := s.owner.clock.read(s.now)
	if canShow, needsRefresh := s.checkResponse(written, startedAt); !canShow || needsRefresh {
		t.Fatalf("a new response can be shown: %t, and needs a refresh: %t, expected true and false", canShow, needsRefresh)
	}
	s.putThrough(written)
	hasRefreshed, hasNewRecord := false, false
	for canShow := true; canShow; s.wait(100 * time.Millisecond) {
		s.listDirectory()
		s.stat(s.key, written)
		if canShowWritten, _ := s.checkResponse(written, startedAt); canShowWritten {
			t.Fatal("a response from before a write can be shown")
		}
		var needsRefresh bool
		canShow, needsRefresh = s.checkResponse(s.key, startedAt)
		hasRefreshed = hasRefreshed || canShow && needsRefresh
		_, isReplicated := s.checkResponse(written, startedAt)
		hasNewRecord = hasNewRecord || canShow && isReplicated
	}
	if !hasRefreshed || !hasNewRecord {
		t.Errorf("the response for another path lasted until its refresh: %t, and after the written path was replicated again: %t",
			hasRefreshed, hasNewRecord)
	}
}

package simulation

import (
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func (s *replicaScript) checkResponse(k *keyHistory, startedAt clock.Time) (canShow, needsRefresh bool) {
	return s.owner.process.node.Coherence.CanShowResponse(k.path, startedAt, false, s.owner.clock.read(s.now))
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

func TestScriptResponseOutlastsNewViewsButNoSync(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*replicaScript)
		canShow   bool
	}{
		"nothing":             {func(*replicaScript) {}, true},
		"sync of another key": {func(s *replicaScript) { s.finish(s.start(s.newPrefixSync("other/"))) }, true},
		"write":               {func(s *replicaScript) { s.putThrough(s.key) }, false},
		"sync at the owner":   {func(s *replicaScript) { s.finish(s.startAt(s.owner, s.newPrefixSync(s.directory))) }, false},
		"sync of an ancestor": {func(s *replicaScript) { s.finish(s.startAt(s.holder, s.newPrefixSync("d"))) }, false},
		"write at a joiner": {func(s *replicaScript) {
			s.startVisitor()
			s.putThrough(s.key)
			s.crashAndSettle(s.visitor)
		}, false},
	} {
		s := newReplicaScript(t)
		s.replicate()
		engine := s.owner.process.node.Coherence
		engine.ExpectResponses(s.key.path)
		s.wait(time.Second)
		startedAt := s.owner.clock.read(s.now)
		s.wait(time.Millisecond)
		test.interrupt(s)
		s.finish(s.startOpen(s.successor, newOpenRequest(newQuery(s.directory, "/"))))
		s.stat(s.key)
		if canShow, _ := s.checkResponse(s.key, startedAt); canShow {
			t.Errorf("after %s and a new view, a response whose fingerprint can recur can be shown", name)
		}
		if canShow, _ := engine.CanShowResponse(s.key.path, startedAt, true, s.owner.clock.read(s.now)); canShow != test.canShow {
			t.Errorf("after %s and a new view, the response can be shown: %t, expected %t", name, canShow, test.canShow)
		}
	}
}

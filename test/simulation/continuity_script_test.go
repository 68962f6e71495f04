package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

func (s *replicaScript) checkResponse(k *keyHistory, startedAt clock.Time) (canServe, needsRefresh bool) {
	return s.owner.process.node.Coherence.CanServeResponse(k.path, startedAt, false, s.owner.clock.read(s.now))
}

func TestScriptResponseEndsOnlyWithTheRecordOfItsPath(t *testing.T) {
	s := newReplicaScript(t)
	written := s.addSibling("written")
	s.replicate()
	s.waitForRefresh()
	s.wait(time.Second)
	startedAt := s.owner.clock.read(s.now)
	if canServe, needsRefresh := s.checkResponse(written, startedAt); !canServe || needsRefresh {
		t.Fatalf("a new response can be served: %t, and needs a refresh: %t, expected true and false", canServe, needsRefresh)
	}
	s.putThrough(written)
	hasRefreshed, hasNewRecord := false, false
	for canServe := true; canServe; s.wait(100 * time.Millisecond) {
		s.listDirectory()
		s.stat(s.key, written)
		if canServeWritten, _ := s.checkResponse(written, startedAt); canServeWritten {
			t.Fatal("a response from before a write can be served")
		}
		var needsRefresh bool
		canServe, needsRefresh = s.checkResponse(s.key, startedAt)
		hasRefreshed = hasRefreshed || (canServe && needsRefresh)
		_, isReplicated := s.checkResponse(written, startedAt)
		hasNewRecord = hasNewRecord || (canServe && isReplicated)
	}
	if !hasRefreshed || !hasNewRecord {
		t.Errorf("the response for another path lasted until its refresh: %t, and after the written path was replicated again: %t",
			hasRefreshed, hasNewRecord)
	}
}

func TestScriptResponseOutlastsNewViewsButNoSync(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*replicaScript)
		canServe  bool
	}{
		"nothing":             {func(*replicaScript) {}, true},
		"sync of another key": {func(s *replicaScript) { s.finish(s.start(s.newPrefixSync("other/"))) }, true},
		"write":               {func(s *replicaScript) { s.putThrough(s.key) }, false},
		"sync at the owner":   {func(s *replicaScript) { s.finish(s.startAt(s.owner, s.newPrefixSync(s.directory))) }, false},
		"sync of an ancestor": {func(s *replicaScript) { s.finish(s.startAt(s.viewServer, s.newPrefixSync("d"))) }, false},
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
		if canServe, _ := s.checkResponse(s.key, startedAt); canServe {
			t.Errorf("after %s and a new view, a response whose fingerprint can recur can be served", name)
		}
		if canServe, _ := engine.CanServeResponse(s.key.path, startedAt, true, s.owner.clock.read(s.now)); canServe != test.canServe {
			t.Errorf("after %s and a new view, the response can be served: %t, expected %t", name, canServe, test.canServe)
		}
	}
}

func (s *script) canServeFinalAttributes(w *worker, k *keyHistory, startedAt clock.Time) bool {
	return w.process.node.Coherence.CanServeFinalAttributes(k.path, startedAt)
}

// The owner has neither an entry nor a registration, as after an idle minute.
func TestScriptFinalAttributesEndOnlyWithAPossibleSync(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*replicaScript)
		canServe  bool
	}{
		"two idle minutes":       {func(s *replicaScript) { s.wait(2 * time.Minute) }, true},
		"sync of another prefix": {func(s *replicaScript) { s.finish(s.start(s.newPrefixSync(s.key.key + "0"))) }, true},
		"commit marker":          {func(s *replicaScript) { s.putThrough(s.addKey(s.directory + "_SUCCESS")) }, true},
		"crash of another":       {func(s *replicaScript) { s.crashAndSettle(s.successor) }, true},
		"sync at the owner":      {func(s *replicaScript) { s.finish(s.startAt(s.owner, s.newPrefixSync(s.key.key))) }, false},
		"sync of the bucket":     {func(s *replicaScript) { s.finish(s.startAt(s.viewServer, s.newPrefixSync(""))) }, false},
		"visit of another owner": {func(s *replicaScript) { s.startVisitor(); s.crashAndSettle(s.visitor) }, false},
		"sync during a removal": {func(s *replicaScript) {
			resume := s.pause(s.owner)
			s.finish(s.startAt(s.viewServer, s.newPrefixSync(s.directory)))
			resume()
			s.waitUntil("the owner has rejoined", time.Minute, s.isConverged)
		}, false},
		"syncs of many other prefixes": {func(s *replicaScript) { s.syncManyPrefixes("other/") }, true},
		"sync before those of many neighbors": {func(s *replicaScript) {
			s.finish(s.start(s.newPrefixSync(s.key.key)))
			s.syncManyPrefixes("o")
		}, false},
	} {
		s := newReplicaScript(t)
		s.wait(time.Second)
		startedAt := s.owner.clock.read(s.now)
		s.wait(time.Millisecond)
		test.interrupt(s)
		if canServe := s.canServeFinalAttributes(s.owner, s.key, startedAt); canServe != test.canServe {
			t.Errorf("after %s, final attributes can be served: %t, expected %t", name, canServe, test.canServe)
		}
		if s.wait(time.Millisecond); !s.canServeFinalAttributes(s.owner, s.key, s.owner.clock.read(s.now)) {
			t.Errorf("after %s, new final attributes cannot be served", name)
		}
	}
}

// syncManyPrefixes overflows every worker's log of prefix syncs.
func (s *script) syncManyPrefixes(parent string) {
	for index := range 600 {
		s.finish(s.start(s.newPrefixSync(fmt.Sprintf("%s%d/", parent, index))))
	}
}

// The owner has been removed and does not know it, so it still answers.
func TestScriptPrefixSyncWaitsForARemovedOwnerOfFinalAttributes(t *testing.T) {
	s := newReplicaScript(t)
	s.finish(s.startAt(s.viewServer, s.newPrefixSync(s.directory))) // so that the next one needs no other home
	s.isolate(s.owner)
	release := s.hold(matchKind(membership.KindAcknowledgment))
	s.waitUntil("the view server adopts the removal", time.Minute, func() bool { return len(s.viewServer.process.node.Network.Ring.Members) == 2 })
	sync := s.startAt(s.viewServer, s.newPrefixSync(s.directory))
	s.waitUntil("the sync ends", time.Minute, func() bool { return sync.isDone })
	if sync.err != nil || !s.viewServer.process.node.Network.IsSettled() {
		t.Errorf("the sync has returned %v before the removal was settled", sync.err)
	}
	release()
}

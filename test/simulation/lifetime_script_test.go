package simulation

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// These scripts are for S14, R19 and R21 to R23.

const (
	defaultBound = 30 * time.Second
	// beyondBound outlasts the default bound, and every refresh and renewal that an earlier request can have caused.
	beyondBound = 3 * defaultBound
)

func newRule(prefix string, staleness time.Duration) freshness.Rule {
	return freshness.Rule{Prefix: object.NewPath(bucket, prefix), Staleness: staleness}
}

func newImmutableRule(prefix string) freshness.Rule {
	return freshness.Rule{Prefix: object.NewPath(bucket, prefix), IsImmutable: true}
}

// startRuleChange has w replace all rules.
func (s *script) startRuleChange(w *worker, rules ...freshness.Rule) *call {
	s.config.hasPolicies = true
	s.storeRules(rules...)
	return s.startAt(w, s.newPolicyChange())
}

func (s *script) setRules(rules ...freshness.Rule) {
	s.t.Helper()
	s.finish(s.startRuleChange(s.workers[0], rules...))
}

// newLongReplicaScript has a view of a full page under a rule of an hour. Only extensions keep the owner's replica.
func newLongReplicaScript(t *testing.T) *ruleScript {
	s := newRuleScript(t)
	for _, name := range []string{"b", "c", "d"} {
		s.addStoredKey(name, s.owner, s.successor)
	}
	s.setRules(newRule(s.directory, time.Hour))
	s.replicate()
	s.statFor(beyondBound, s.key)
	return s
}

// statFor reads keys every second, and expects no HEAD.
func (s *script) statFor(duration time.Duration, keys ...*keyHistory) {
	s.t.Helper()
	headCount := s.traffic.storeRequests[storeHead]
	for end := s.now + duration; s.now < end; s.stat(keys...) {
		s.wait(time.Second)
	}
	if count := s.traffic.storeRequests[storeHead] - headCount; count > 0 {
		s.t.Fatalf("the stats took %d HEADs, expected none", count)
	}
}

// statThroughout reads k every second, for the oracle to check.
func (s *script) statThroughout(duration time.Duration, k *keyHistory) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.stat(k) {
		s.wait(time.Second)
	}
}

func TestScriptRuleChangeWaitsForSettlement(t *testing.T) {
	s := newRuleScript(t)
	s.stat(s.key)
	s.putDirectly(s.key)
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchStore(s.owner)(t) || (t.to == s.owner && t.message != nil && t.message.Kind == membership.KindDocuments)
	})
	s.setRules(newRule(s.directory, 0))
	s.expectWaiting(s.startAt(s.owner, s.newStat(s.key, false)), time.Second)
}

func TestScriptRulesOutlastEpochsAndTheRingDocument(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newRule(s.directory, 0))
	expectRules := func() {
		t.Helper()
		if s.store.document.Policy != s.storedPolicy {
			t.Fatalf("epoch %d has the policy %v, expected %v", s.getEpoch(), s.store.document.Policy, s.storedPolicy)
		}
	}
	s.crashAndSettle(s.viewServer)
	expectRules()
	s.crash(false, s.home, s.owner, s.successor)
	s.deleteDocument()
	s.startProcess(s.owner)
	s.waitUntil("there is a ring", time.Minute, func() bool { return s.store.document != nil })
	expectRules()
}

func TestScriptShortRuleEndsEntriesReplicasAndAbsences(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newRule(s.directory, 2*time.Second))
	s.stat(s.key)
	s.expectStoreRequests(0, s.key)
	s.putDirectly(s.key)
	s.statThroughout(4*time.Second, s.key)

	absent := s.addKeyOwnedBy(s.directory+"absent", s.owner)
	s.stat(absent)
	s.replicate()
	s.putDirectly(s.key, absent)
	s.wait(3 * time.Second)
	s.stat(absent, s.key)
}

func TestScriptShortRuleBindsTheViewServer(t *testing.T) {
	s := newRuleScript(t)
	s.list(s.query)
	s.setRules(newRule(s.directory, 2*time.Second))
	s.putDirectly(s.key)
	s.wait(3 * time.Second)
	s.stat(s.key)
}

func TestScriptShortRuleInsideAPageEndsIt(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newRule(s.directory+"nested/", time.Second))
	s.list(s.query)
	s.putDirectly(s.nested)
	s.wait(2 * time.Second)
	s.list(s.query)

	parent := newQuery(s.directory, "/")
	s.list(parent)
	s.wait(2 * time.Second)
	listCount := s.traffic.storeRequests[storeList]
	if s.list(parent); s.traffic.storeRequests[storeList] != listCount {
		t.Error("a rule below a common prefix has made its parent's listing stale")
	}
}

// The oracle checks that each listing has the directory of the new file.
func TestScriptShortRuleAddsItsDirectoryToItsAncestors(t *testing.T) {
	for _, staleness := range []time.Duration{0, time.Second} {
		for _, ruled := range []string{"live/", "deep/live/"} {
			s := newRuleScript(t)
			k, parent := s.addKey(s.directory+ruled+"a"), newQuery(s.directory, "/")
			s.setRules(newRule(s.directory+ruled, staleness))
			s.list(parent)
			s.putDirectly(k)
			s.wait(staleness + time.Millisecond)
			s.list(parent)
		}
	}
}

func TestScriptStrictRuleBypassesAttributes(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newRule(s.directory, 0))
	s.stat(s.key)
	s.wait(time.Second)
	startedAt := s.owner.clock.read(s.now)
	s.expectStoreRequests(2, s.key, s.key)
	canServe, _ := s.owner.process.node.Coherence.CanServeResponse(s.key.path, startedAt, true, s.owner.clock.read(s.now))
	if canServe || s.canServeFinalAttributes(s.owner, s.key, startedAt) {
		t.Error("the owner serves cached attributes under a strict rule")
	}
}

func TestScriptLongRuleExtendsNoAbsenceOrListing(t *testing.T) {
	s := newLongReplicaScript(t)
	listed, polled := s.addKeyOwnedBy(s.directory+"a-listed", s.owner), s.addKeyOwnedBy(s.directory+"a-polled", s.owner)
	s.stat(polled)
	s.putDirectly(listed, polled)
	s.statThroughout(defaultBound+2*time.Second, polled)
	s.list(s.query)
}

func TestScriptLongRuleExtendsNoRepeatedListing(t *testing.T) {
	s := newLongReplicaScript(t)
	s.list(s.query)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.putDirectly(s.key)
	s.wait(defaultBound + time.Second)
	s.expectWaiting(s.start(s.newFirstPage(s.query)), time.Second)
}

func TestScriptLongRuleExtendsNoMarker(t *testing.T) {
	s := newMarkerScript(t, 1000)
	s.setRules(newImmutableRule("d/"))
	marker := s.addKey("d/m.done")
	s.putDirectly(marker)
	s.wait(5 * time.Second)
	s.statThroughout(3*time.Second, marker)
	s.putDirectly(marker)
	s.wait(defaultBound + time.Second)
	s.stat(marker)
	s.putThrough(marker)
}

func TestScriptLongRuleEnds(t *testing.T) {
	s := newLongReplicaScript(t)
	s.setRules(newRule(s.directory, time.Hour), newRule(s.key.key, 2*defaultBound), newRule("entry", 2*defaultBound))
	s.wait(time.Second)
	cached := s.addObjects("entry", 1)[0]
	s.finish(s.startAt(s.viewServer, s.newPrefixSync(s.directory)))
	s.replicate()
	s.stat(cached)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.putDirectly(s.key, cached)
	s.statFor(defaultBound+5*time.Second, s.key)
	s.expectBranch("served_beyond_default_bound")
	for range 30 { // The nested key keeps the replica.
		s.statFor(time.Second, s.nested)
	}
	s.stat(s.key, cached)
}

// expectCurrentForOtherWorker makes the lookup that resolves a dirty name of a page.
func (s *ruleScript) expectCurrentForOtherWorker(k *keyHistory) {
	s.t.Helper()
	var served object.Fingerprint
	s.owner.process.node.Coherence.GuessVersion(k.path, storescheduler.Priority{},
		func(version object.Fingerprint, _ object.StorageClass, _ storescheduler.Payload, _ error) {
			served = version
		})
	if s.wait(time.Second); served != k.getLatest() {
		s.t.Errorf("the owner answers another worker with %s, expected the latest version", describeVersion(served))
	}
}

func TestScriptEntryAnswersNoOtherWorkerBeyondTheBound(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newRule(s.directory, time.Hour))
	s.stat(s.key)
	s.putDirectly(s.key)
	s.wait(defaultBound + time.Second)
	s.expectStoreRequests(0, s.key)
	s.expectCurrentForOtherWorker(s.key)
}

func TestScriptReplicaAnswersNoOtherWorkerBeyondTheBound(t *testing.T) {
	s := newLongReplicaScript(t)
	s.putDirectly(s.key)
	s.statFor(defaultBound+time.Second, s.key)
	s.expectCurrentForOtherWorker(s.key)
}

func TestScriptSyncReachesExtendedEntry(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newImmutableRule(s.directory))
	s.stat(s.key)
	s.wait(20 * defaultBound)
	s.expectStoreRequests(0, s.key)
	s.syncAndStat()
	s.expectBranchCount("immutable_file_changed", 1)
}

func TestScriptClosedViewRecallsExtendedReplicas(t *testing.T) {
	s := newLongReplicaScript(t)
	s.applyEffect(effectDrop, matchRequest("poll", s.viewServer))
	s.closeView()
	s.wait(time.Second)
	s.finish(s.startNestedSync(s.viewServer))
	s.stat(s.nested)
}

// The owner's replica would outlast the time for which the others remember its departed server.
func TestScriptExtensionEndsWithinTheBound(t *testing.T) {
	s := newLongReplicaScript(t)
	s.applyEffect(effectDrop, matchRequest("poll", s.viewServer))
	s.wait(defaultBound)
	if s.hasHit(s.owner, s.key) {
		t.Error("the owner serves a replica a staleness after its last renewal")
	}
}

func TestScriptLongRuleRevivesNoEarlierSource(t *testing.T) {
	s := newLongReplicaScript(t)
	cached := s.addObjects("entry", 1)[0]
	s.setRules(newRule(s.directory, time.Hour), newRule("entry", time.Hour))
	s.stat(cached)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.putDirectly(s.key, cached)
	s.statFor(defaultBound+time.Second, s.key, cached)
	s.setRules(newImmutableRule(s.directory), newImmutableRule("entry"))
	s.stat(s.key, cached)
}

func TestScriptExtensionUnderEarlierRulesIsIgnored(t *testing.T) {
	s := newLongReplicaScript(t)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.putDirectly(s.key)
	s.statFor(defaultBound+time.Second, s.key)
	isHeld := false
	release := s.hold(func(t *transit) bool {
		isRenewal := matchReply("poll", s.viewServer)(t) && t.to == s.owner && reflect.ValueOf(t.envelope.Body).Elem().FieldByName("Views").Len() > 0
		isHeld = isHeld || isRenewal
		return isRenewal
	})
	for !isHeld {
		s.statFor(time.Second, s.key)
	}
	s.setRules(newImmutableRule(s.directory))
	s.applyEffect(effectDrop, matchRequest("poll", s.viewServer))
	release()
	s.wait(100 * time.Millisecond)
	s.stat(s.key)
}

func TestScriptSkippedEpochChangesEveryRule(t *testing.T) {
	s := newLongReplicaScript(t)
	s.applyEffect(effectDrop, matchResponse(storeList))
	release := s.holdPolls(s.viewServer)
	s.startRuleChange(s.home)
	s.wait(settleTime)
	s.putDirectly(s.key)
	s.wait(time.Millisecond)
	change := s.startRuleChange(s.home, newRule(s.directory, time.Hour))
	s.wait(settleTime)
	release()
	s.finish(change)
	s.wait(time.Second)
	s.expectBranch("epoch_skipped")
	s.wait(defaultBound)
	s.stat(s.key)
}

// The version is older than the default bound, and can still be a later write than the extended replica's.
func TestScriptAttributesOfAnExtendedVersionSetWatermarks(t *testing.T) {
	s := newLongReplicaScript(t)
	engine, watermarks := s.owner.process.node.Coherence, new(call)
	result := &storescheduler.ObserveResult{Version: s.key.getLatest()}
	result.StartedAt, result.Date = s.owner.clock.read(s.now), s.getStoreDate()
	release := s.hold(matchRequest("floor", s.viewServer))
	s.schedule(s.owner.process, 0, func() { engine.SetWatermarks(s.key.path, result, func(err error) { *watermarks = call{true, err} }) })
	s.expectWaiting(watermarks, settleTime)
	release()
	s.finish(watermarks)
}

func TestScriptImmutableFileIsNotReplaced(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newImmutableRule(s.directory))
	start := func(content object.ETag, conditions object.WriteConditions) *call {
		return s.startAt(s.owner, s.newMutation(s.key, content, conditions, s.now+time.Minute))
	}
	for range 2 { // without and with a cached version
		s.waitForError(start(s.store.newETag(), object.WriteConditions{}), writethrough.ErrImmutable)
		s.stat(s.key)
	}
	s.waitForError(start(s.store.newETag(), object.WriteConditions{IfMatch: s.key.getLatest().ETag.Quoted()}), writethrough.ErrImmutable)
	s.waitForError(start(s.store.newETag(), object.WriteConditions{IfNoneMatch: "*"}), object.ErrPreconditionFailed)
	s.waitForError(start(object.ETag{}, object.WriteConditions{}), writethrough.ErrImmutable)
	s.deleteThrough(s.addKey(s.directory + "absent"))
	s.putThrough(s.addKey(s.directory + "new"))
	s.expectBranchCount("immutable_file_changed", 0)
}

func TestScriptEveryResponseRevealsABrokenPromiseOnce(t *testing.T) {
	reveal := map[string]func(*ruleScript){
		"listing":       func(s *ruleScript) { s.wait(defaultBound); s.list(s.query) },
		"other listing": func(s *ruleScript) { s.wait(defaultBound); s.list(newQuery(s.directory, "/")) },
		"strict stat":   func(s *ruleScript) { s.finish(s.start(s.newStrictStat(s.key))) },
		"sync":          func(s *ruleScript) { s.finish(s.start(s.newSync(s.key, true))) },
	}
	for name, run := range reveal {
		for _, isListed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isListed), func(t *testing.T) {
				s := newRuleScript(t)
				for _, name := range []string{"b", "c", "d"} {
					s.addStoredKey(name)
				}
				s.setRules(newImmutableRule(s.directory))
				if isListed {
					s.list(s.query)
				}
				s.stat(s.key)
				s.putDirectly(s.key, s.addKey(s.directory+"new"))
				run(s)
				s.stat(s.key)
				s.finish(s.start(s.newStrictStat(s.key)))
				s.expectBranchCount("immutable_file_changed", 1)
			})
		}
	}
}

func TestScriptLateAnswerOfViewServerRevealsNoBrokenPromise(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newImmutableRule(s.directory))
	s.list(s.query)
	s.putDirectly(s.key)
	release := s.hold(matchReply("fetch", s.viewServer))
	s.stat(s.key)
	s.finish(s.start(s.newSync(s.key, true)))
	release()
	s.wait(settleTime)
	s.expectBranch("miss_answered_by_holder")
	s.expectBranchCount("immutable_file_changed", 1)
}

func TestScriptEndOfImmutableRuleEndsFinalAttributes(t *testing.T) {
	s := newRuleScript(t)
	s.setRules(newImmutableRule(s.directory))
	s.wait(time.Second)
	startedAt := s.owner.clock.read(s.now)
	s.setRules(newImmutableRule(s.directory), newRule(s.directory+"nested/", time.Hour))
	if s.canServeFinalAttributes(s.owner, s.nested, startedAt) || !s.canServeFinalAttributes(s.owner, s.key, startedAt) {
		t.Error("expected that exactly the path that is still immutable keeps its final attributes")
	}
}

func TestScriptAuditFindsChangedImmutableFiles(t *testing.T) {
	skipIfShort(t)
	c := newProductionConfig(2)
	c.node.StalenessBound, c.node.StorePageSize, c.listLatency = time.Second, rulePageSize, 10*time.Millisecond
	s := startScript(t, 1, c)
	listed, cached := s.addObjects("listed/", 2*rulePageSize), s.addObjects("entry", 1)[0]
	s.setRules(newImmutableRule(""))
	s.list(newQuery("listed/", ""))
	s.stat(listed[0], cached)
	s.deleteDirectly(listed[1])
	s.putDirectly(cached)
	auditAge := freshness.ImmutableFactor * c.node.StalenessBound / 2
	s.wait(auditAge - 5*time.Minute)
	s.expectStoreRequests(0, listed[1], cached)
	s.wait(10 * time.Minute)
	s.stat(cached)
	s.wait(time.Second)
	s.expectBranchCount("immutable_file_changed", 2)
	for _, k := range []*keyHistory{listed[1], cached} {
		k.versions[len(k.versions)-1].requiredAt = s.now
		s.stat(k)
	}
}

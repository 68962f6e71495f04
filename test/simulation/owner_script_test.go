package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// Each script forces one interleaving that broke a draft of the rules for entries, views or writes. The oracle checks
// every reply.

// viewScript has one key, and the listing of its directory, whose view server is not the key's owner.
type viewScript struct {
	*script
	viewServer, owner, successor *worker
	directory                    string
	query                        object.ListRequest
	k                            *keyHistory
}

func wrapViewScript(base *script) *viewScript {
	s := &viewScript{script: base, viewServer: base.workers[0], owner: base.workers[1], successor: base.workers[2]}
	s.directory = s.findDirectoryServedBy(s.viewServer)
	s.query, s.k = newQuery(s.directory, ""), s.addKeyOwnedBy(s.directory, s.owner, s.successor)
	return s
}

func newViewScript(t *testing.T) *viewScript {
	t.Helper()
	return wrapViewScript(newScript(t, 4))
}

// settleTime is long enough for every message and store request that is not held.
const settleTime = 500 * time.Millisecond

// startHeld starts o, lets its first store request of the given kind read the store, and holds the response.
func (s *script) startHeld(o operation, kind storeOperation) (release func()) {
	s.t.Helper()
	releaseResponse, c := s.holdFirst(matchResponse(kind)), s.start(o)
	s.expectWaiting(c, settleTime)
	return func() {
		s.t.Helper()
		releaseResponse()
		s.finish(c)
	}
}

func TestScriptRefreshDoesNotRenewOmittedEntry(t *testing.T) {
	s := newViewScript(t)
	s.list(s.query)
	s.putThrough(s.k)
	s.stat(s.k)
	s.deleteDirectly(s.k)
	for range 70 {
		s.wait(time.Second)
		s.list(s.query)
		s.stat(s.k)
	}
	s.expectBranch("view_refreshed")
}

func TestScriptNewOwnerRevokesView(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	s.crash(false, s.owner)
	s.waitUntilSettledWithout(s.owner)
	s.deleteDirectly(s.k)
	s.finish(s.start(s.newSync(s.k, true)))
	s.list(s.query)
}

func TestScriptWiderViewRevokesViewAfterTakeover(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	s.crash(false, s.owner)
	s.waitUntilSettledWithout(s.owner)
	s.deleteDirectly(s.k)
	s.list(newQuery("", ""))
	s.list(s.query)
	s.expectBranch("view_superseded")
}

func TestScriptDelayedHeadDoesNotRestoreOmittedKey(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	release, stat := s.holdFirst(matchResponse(storeHead)), s.start(s.newStat(s.k, true))
	s.wait(2 * s.config.storeLatency)
	s.deleteDirectly(s.k)
	s.config.listLatency = time.Millisecond
	s.list(s.query)
	release()
	s.finish(stat)
	s.stat(s.k)
	s.expectBranch("conflict")
}

func TestScriptDelayedListDoesNotRestoreOmittedKey(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	release := s.startHeld(s.newFirstPage(newQuery("", "")), storeList)
	s.deleteDirectly(s.k)
	s.list(s.query)
	release()
	s.stat(s.k)
	s.expectBranch("conflict")
}

func TestScriptOldListDoesNotOverwriteWrite(t *testing.T) {
	s := newViewScript(t)
	release := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putThrough(s.k)
	release()
	s.list(s.query)
	s.stat(s.k)
	s.expectBranch("conflict")
}

func TestScriptRevocationOvertakesReplyToOpening(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.stat(s.k) // makes the owner a sharer
	release := s.holdFirst(matchReply("revoke", s.owner))
	repair := s.applyEffect(effectDrop, matchReply("revoke", s.owner))
	// A reply that is held for longer than the LIST took would be discarded, and the revocation repeated.
	s.addLinkFault(&linkFault{matches: matchResponse(storeList), effect: effectDelay, minDelay: time.Second})
	page := s.start(s.newFirstPage(s.query))
	s.expectWaiting(page, time.Second+settleTime)
	s.putThrough(s.k)
	release()
	s.finish(page)
	repair()
	s.list(s.query)
	s.expectBranch("page_resolved")
}

func TestScriptNothingIsServedDuringRevocation(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	s.putDirectly(s.k)
	release := s.hold(matchRequest("revoke", s.viewServer))
	page := s.start(s.newFirstPage(newQuery("", "")))
	s.expectWaiting(page, settleTime)
	// The old view may still answer, so the stat is kept from it, until it has read the new version from the store.
	s.hold(matchRequest("fetch", s.viewServer))
	stat, sync := s.start(s.newStat(s.k, false)), s.start(s.newPrefixSync(s.k.key))
	s.waitUntil("the stat reads the store", 2*time.Second, func() bool { return s.traffic.storeRequests[storeHead] > 0 })
	s.expectWaiting(stat, settleTime)
	s.expectWaiting(sync, 0)
	s.list(s.query)
	s.wait(10 * time.Second)
	release()
	s.finish(page, stat, sync)
	s.list(s.query)
}

// A stat that reaches the old view may return at once. The oracle rejects the new version, which that view would undo.
func TestScriptStatDuringRevocationAgreesWithOldView(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	s.putDirectly(s.k)
	release := s.hold(matchRequest("revoke", s.viewServer))
	page := s.start(s.newFirstPage(newQuery("", "")))
	s.expectWaiting(page, settleTime)
	stat, sync := s.start(s.newStat(s.k, false)), s.start(s.newPrefixSync(s.k.key))
	s.expectWaiting(sync, settleTime)
	s.list(s.query)
	s.expectWaiting(page, 10*time.Second)
	s.list(s.query)
	release()
	s.finish(page, stat, sync)
	s.list(s.query)
	s.stat(s.k)
}

func TestScriptRevocationOutlastsUnreachableViewServer(t *testing.T) {
	s := wrapViewScript(newScript(t, 5))
	s.list(s.query)
	s.isolate(s.viewServer, s.workers[4]) // the pair keeps its leases after it is removed
	write := s.startWrite(s.k, s.store.newETag())
	for !write.isDone {
		s.startAt(s.viewServer, s.newFirstPage(s.query))
		s.wait(250 * time.Millisecond)
	}
	s.finish(write)
	s.expectBranch("target_departed")
}

func TestScriptResolvedKeyIsNotCachedInView(t *testing.T) {
	s := newViewScript(t)
	s.putThrough(s.k)
	s.stat(s.k)
	s.putDirectly(s.k)
	s.wait(20 * time.Second)
	release := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putThrough(s.k)
	release()
	for range 3 {
		s.list(s.query)
		s.putThrough(s.k)
	}
	s.list(s.query)
	s.expectBranch("page_resolved")
}

func TestScriptReadThatConflictsStillRevokesOlderList(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	releaseList := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putDirectly(s.k)
	releaseGet, read := s.holdFirst(matchResponse(storeHead)), s.start(s.newStat(s.k, true))
	s.wait(2 * s.config.storeLatency)
	releaseList()
	releaseGet()
	s.finish(read)
	s.stat(s.k)
	s.expectBranch("conflict")
}

func TestScriptReadThatConflictsStillSetsWatermark(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	releaseRequest := s.holdFirst(func(t *transit) bool { return t.storeOperation == storeHead })
	early := s.start(s.newStat(s.k, true))
	s.wait(settleTime)
	s.finish(s.start(s.newSync(s.k, true)))
	s.wait(settleTime)
	// This LIST starts after the sync, and reads an older version than the GET, which started before it.
	releaseList := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putDirectly(s.k)
	releaseRequest()
	s.finish(early)
	releaseList()
	s.stat(s.k)
	s.expectBranch("conflict")
}

func TestScriptListThatConfirmsAbsenceSetsWatermark(t *testing.T) {
	s := newViewScript(t)
	s.stat(s.k)
	s.putDirectly(s.k)
	s.wait(27 * time.Second)
	releaseRequest := s.holdFirst(func(t *transit) bool { return t.storeOperation == storeList })
	confirming := s.start(s.newFirstPage(s.query))
	s.wait(settleTime)
	releaseOlder := s.startHeld(s.newFirstPage(newQuery("", "")), storeList)
	s.deleteDirectly(s.k)
	releaseRequest()
	s.finish(confirming)
	s.wait(3 * time.Second) // from here on, absence can only be the version after the delete
	s.stat(s.k)
	releaseOlder()
	s.stat(s.k)
	s.expectBranch("conflict")
}

func TestScriptSteadySyncsDoNotStarveReads(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	for index := range 1000 {
		s.schedule(nil, time.Duration(index)*2*time.Millisecond, func() { s.start(s.newSync(s.k, true)) })
	}
	for range 10 {
		if elapsed := s.finish(s.start(s.newStat(s.k, true))); elapsed > 4*s.config.storeLatency+5*time.Millisecond {
			t.Fatalf("a read took %v, expected at most two store round trips", elapsed)
		}
	}
	s.expectBranch("conflict")
}

// The owner has no watch yet, and its fast clock overstates the age of the write's watermark.
func TestScriptAgeOfWatermarkAllowsForDrift(t *testing.T) {
	base := newDriftingScript(t, 4)
	base.config.listLatency, base.config.storeLatency = time.Millisecond, time.Millisecond
	base.startWorkers(base.workers)
	base.waitUntilSettledWithout()
	s := wrapViewScript(base)
	s.stat(s.k)
	s.wait(time.Second)
	release, page := s.hold(matchRequest("revoke", s.owner)), s.start(s.newFirstPage(s.query))
	s.wait(10 * time.Millisecond)
	s.putThrough(s.k)
	s.wait(5 * time.Second)
	release()
	s.finish(page)
	s.list(s.query)
}

func TestScriptSlowResponsesAgeFromTheirRequests(t *testing.T) {
	s := newViewScript(t)
	unlisted := s.addKey("k")
	releaseHead := s.startHeld(s.newStat(unlisted, false), storeHead)
	releaseList := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putDirectly(s.k, unlisted)
	s.wait(2 * time.Second)
	releaseHead()
	releaseList()
	s.wait(28100 * time.Millisecond)
	s.list(s.query)
	s.stat(unlisted, s.k)
}

func TestScriptStaleViewIsNotServedAfterPause(t *testing.T) {
	s := newScript(t, 1)
	k := s.addKey("k")
	s.list(newQuery("", ""))
	s.putDirectly(k)
	s.wait(25 * time.Second)
	resume := s.pause(s.workers[0])
	s.wait(6 * time.Second)
	// The requests run before some of the timers that became due during the pause.
	var pages []*call
	for range 20 {
		pages = append(pages, s.startAt(s.workers[0], s.newFirstPage(newQuery("", ""))))
	}
	s.wait(10 * time.Millisecond)
	resume()
	s.finish(pages...)
}

func TestScriptAbandonedWriteDoesNotOverwriteLaterOne(t *testing.T) {
	s := newViewScript(t)
	s.putThrough(s.k)
	s.stat(s.k)
	release := s.holdFirst(func(t *transit) bool { return t.storeOperation == storeMutation })
	abandoned := s.startAt(s.owner, s.newMutation(s.k, s.store.newETag(), object.WriteConditions{}, s.now+time.Second))
	s.wait(2 * time.Second)
	s.putThrough(s.k)
	expected := s.k.getLatest()
	release()
	s.wait(settleTime)
	if !abandoned.isDone || abandoned.err == nil || s.k.getLatest() != expected {
		t.Fatalf("the abandoned write ended with %+v%s", abandoned, s.k.describe())
	}
}

func TestScriptWriteWithLostResponseIsNotResent(t *testing.T) {
	s := newViewScript(t)
	s.stat(s.k)
	repair := s.applyEffect(effectDrop, matchResponse(storeMutation))
	write := s.startWrite(s.k, s.store.newETag())
	s.waitUntil("the write lands", time.Second, func() bool { return s.k.getLatest().Exists() })
	repair()
	s.putThrough(s.k)
	s.wait(5 * time.Second)
	if !errors.Is(write.err, object.ErrInternal) || len(s.k.versions) != 3 {
		t.Fatalf("the write ended with %+v%s", write, s.k.describe())
	}
	s.stat(s.k)
}

func TestScriptDeleteOfCachedAbsenceReachesStore(t *testing.T) {
	s := newViewScript(t)
	s.stat(s.k)
	s.putDirectly(s.k)
	s.deleteThrough(s.k)
	if s.k.getLatest().Exists() {
		t.Fatal("the delete was skipped")
	}
}

func TestScriptSkippedDeleteSyncs(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	s.deleteDirectly(s.k)
	s.deleteThrough(s.k)
	s.list(s.query)
	s.stat(s.k)
	s.expectBranch("delete_skipped")
}

func TestScriptBrokenLinkToViewServerIsRelayed(t *testing.T) {
	s := newViewScript(t)
	s.applyEffect(effectDrop, func(t *transit) bool {
		return (t.from == s.owner && t.to == s.viewServer) || (t.from == s.viewServer && t.to == s.owner)
	})
	s.list(s.query)
	if elapsed := s.finish(s.startWrite(s.k, s.store.newETag())); elapsed > time.Second {
		t.Fatalf("the write took %v, expected under 1s", elapsed)
	}
	s.list(s.query)
	s.waitWithoutEpoch(10 * time.Second)
	s.expectBranch("call_relayed")
}

func TestScriptSuspendedOwnerKeepsOrder(t *testing.T) {
	s := newViewScript(t)
	s.list(newQuery(s.findDirectoryServedBy(s.viewServer), ""))
	resume := s.pause(s.owner)
	s.wait(700 * time.Millisecond)
	resume()
	release := s.startHeld(s.newFirstPage(s.query), storeList)
	s.store.wallClockOffset = -time.Hour
	s.putThrough(s.k)
	release()
	s.stat(s.k)
}

func TestScriptStatAtNewOwnerAgreesWithView(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	s.crash(false, s.owner)
	s.waitUntilSettledWithout(s.owner)
	s.deleteDirectly(s.k)
	s.stat(s.k)
	s.list(s.query)
}

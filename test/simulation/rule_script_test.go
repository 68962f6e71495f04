package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
)

// Each script forces an interleaving that seeds rarely reach, and in which one clause of the coherence rules is all that
// keeps a promise. The oracle checks every reply, and the command mutations checks that it objects without the clause.

// ruleScript has a directory whose view server and home are distinct from the owner of its keys and from that owner's
// successor. The key nested is in a subdirectory, which the owner does not share while its replica answers.
type ruleScript struct {
	*script
	viewServer, home, owner, successor *worker
	// joiner has not started, and would become the home.
	joiner      *worker
	directory   string
	query       object.ListRequest
	key, nested *keyHistory
}

const rulePageSize = 8

func newRuleScript(t *testing.T) *ruleScript {
	t.Helper()
	c := newProductionConfig(4)
	c.node.StorePageSize, c.listLatency = rulePageSize, 20*time.Millisecond
	base := startScript(t, 1, c)
	w := base.workers
	s := &ruleScript{script: base, viewServer: w[0], home: w[1], owner: w[2], successor: w[3], joiner: base.addWorker()}
	// The view server also coordinates range sync, which makes a worker a sharer.
	for index, isPlaced := 0, false; !isPlaced; index++ {
		s.directory = fmt.Sprintf("d%d/", index)
		s.query = newQuery(s.directory, "")
		isPlaced = findOwner(s.newFirstPage(s.query).hash, s.workers...) == s.viewServer && findOwner(s.query.Prefix.Hash(), s.workers...) == s.viewServer &&
			s.findHome(s.directory, w...) == s.home && s.findHome(s.directory, s.workers...) == s.joiner &&
			s.findHome(s.directory, s.viewServer, s.owner, s.successor) == s.successor
	}
	s.key, s.nested = s.addStoredKey("a", s.owner, s.successor), s.addStoredKey("nested/", s.owner, s.successor)
	// With these, the recall of one key does not drop the whole replica.
	for _, name := range []string{"x", "y", "z"} {
		s.addStoredKey(name, s.owner, s.successor)
	}
	return s
}

func (s *ruleScript) addStoredKey(name string, owners ...*worker) *keyHistory {
	k := s.addKeyOwnedBy(s.directory+name, owners...)
	s.putDirectly(k)
	k.versions[1].requiredAt = s.now
	return k
}

func (s *ruleScript) replicate() {
	s.t.Helper()
	s.list(s.query)
	s.expectStoreRequests(0, s.key)
}

// fetchAt makes w a sharer of the directory, and has it ask the view server about the view.
func (s *ruleScript) fetchAt(w *worker) {
	s.t.Helper()
	s.stat(s.addKeyOwnedBy(s.directory+"absent", w))
}

// startNestedSync changes the nested key directly, and has w sync its subdirectory.
func (s *ruleScript) startNestedSync(w *worker) *call {
	s.putDirectly(s.nested)
	return s.startAt(w, s.newPrefixSync(s.directory+"nested/"))
}

// statDuringNestedSync reads the nested key while the sync at w must still wait, and again after repair.
func (s *ruleScript) statDuringNestedSync(w *worker, repair func()) {
	s.t.Helper()
	sync := s.startNestedSync(w)
	s.wait(settleTime)
	s.stat(s.nested)
	s.expectWaiting(sync, 0)
	repair()
	s.finish(sync)
	s.stat(s.nested)
}

// syncAndStat checks that a prefix sync of the directory reaches the owner.
func (s *ruleScript) syncAndStat() {
	s.t.Helper()
	s.putDirectly(s.key)
	s.finish(s.startAt(s.viewServer, s.newPrefixSync(s.directory)))
	s.stat(s.key)
}

// dropRecalls also drops the owner's polls, whose replies carry the recalls.
func (s *ruleScript) dropRecalls() (repair func()) {
	return s.applyEffect(effectDrop, func(t *transit) bool {
		return matchRequest("recall", s.owner)(t) || matchRequest("poll", s.viewServer)(t)
	})
}

// crashViewServer keeps the view from being opened again.
func (s *ruleScript) crashViewServer() {
	s.t.Helper()
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.crashAndSettle(s.viewServer)
}

// closeView makes the view too dirty, without a revocation of any of the owner's paths.
func (s *ruleScript) closeView() {
	s.t.Helper()
	for index := range 6 * rulePageSize {
		s.start(s.newSync(s.addKeyOwnedBy(fmt.Sprintf("%sdirty%d-", s.directory, index), s.viewServer), true))
	}
	s.wait(10 * time.Millisecond)
	s.expectBranch("view_too_dirty")
}

// listFor keeps the view in demand.
func (s *ruleScript) listFor(duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.list(s.query) {
		s.wait(time.Second)
	}
}

func TestScriptStalenessAllowsForSlowClock(t *testing.T) {
	s := newDriftingScript(t, 1)
	s.startWorkers(s.workers)
	s.waitUntilSettledWithout()
	k := s.addObjects("k", 1)[0]
	s.stat(k)
	s.putDirectly(k)
	s.wait(s.config.node.StalenessBound)
	s.stat(k)
}

// The response is newer than the successor's entry, which the removed owner cannot revoke.
func TestScriptRemovedOwnerDoesNotServeLateResponse(t *testing.T) {
	s := newRuleScript(t)
	release := s.holdFirst(func(t *transit) bool { return t.storeOperation == storeHead })
	late := s.startAt(s.owner, s.newStat(s.key, false))
	s.wait(settleTime)
	s.isolate(s.owner)
	s.waitUntilSettledWithout(s.owner)
	s.stat(s.key)
	s.putDirectly(s.key)
	release()
	s.wait(settleTime)
	s.stat(s.key)
	s.expectWaiting(late, 0)
}

// The previous owner keeps its leases, because it does not hear of the joiner's epoch.
func TestScriptJoinerWaitsForSettlement(t *testing.T) {
	s := newRuleScript(t)
	owner := s.getOtherWorkers(s.findHome("", s.workers...))[0]
	k := s.addKeyOwnedBy("", s.joiner, owner)
	s.stat(k)
	s.holdPolls(owner)
	s.startProcess(s.joiner)
	s.waitUntil("the joiner is added", 5*time.Second, func() bool { return s.joiner.process.node.Network.Ring != nil })
	s.putThrough(k)
	s.expectWaiting(s.startAt(owner, s.newStat(k, false)), settleTime)
}

// A worker with the view server's ID removes it from the ring while it has its leases.
func TestScriptWriteWaitsForDepartureOfRemovedViewServer(t *testing.T) {
	s := newRuleScript(t)
	s.replicate()
	s.holdPolls(s.viewServer)
	s.applyEffect(effectDrop, func(t *transit) bool {
		return matchRequest("revoke", s.viewServer)(t) || (t.to == s.viewServer && matchKind(membership.KindAnnouncement)(t))
	})
	write := s.startWrite(s.key, s.store.newETag())
	s.startReplacement(s.viewServer)
	s.finish(write)
	s.expectWaiting(s.startAt(s.viewServer, s.newFirstPage(s.query)), settleTime)
}

func TestScriptRemovedViewServerServesNoPage(t *testing.T) {
	s := newRuleScript(t)
	s.list(s.query)
	s.isolate(s.viewServer)
	s.putThrough(s.key)
	s.expectWaiting(s.startAt(s.viewServer, s.newFirstPage(s.query)), settleTime)
}

// The view server's registration is idle, except for a view, when the home checks its record for the second time.
func TestScriptViewKeepsItsRegistration(t *testing.T) {
	s := newRuleScript(t)
	for _, idleTime := range []time.Duration{10 * time.Second, 28 * time.Second} {
		s.finish(s.startAt(s.viewServer, s.newPrefixSync(s.directory)))
		s.wait(idleTime)
	}
	s.finish(s.startOpen(s.viewServer, newOpenRequest(s.query)))
	s.expectStoreRequests(0, s.key)
	s.wait(25 * time.Second)
	s.finish(s.startNestedSync(s.successor))
	s.stat(s.nested)
}

func TestScriptDelayedReportCancelsNoLaterRegistration(t *testing.T) {
	s, isHeld := newRuleScript(t), false
	s.stat(s.key)
	release := s.holdFirst(func(t *transit) bool {
		isHeld = matchReply("report", s.owner)(t) && t.to == s.home && !strings.Contains(describeEnvelope(t.envelope), s.directory)
		return isHeld
	})
	s.waitUntil("the owner reports no registration", 2*time.Minute, func() bool { return isHeld })
	s.stat(s.key)
	release()
	s.wait(settleTime)
	s.syncAndStat()
}

// The owner registers after the publication, and caches its entry before the LIST starts.
func TestScriptNewViewRevokesAtLateSharer(t *testing.T) {
	s := newRuleScript(t)
	release, page := s.hold(matchReply("publish", s.home)), s.start(s.newFirstPage(s.query))
	s.expectWaiting(page, 10*time.Millisecond)
	s.stat(s.key)
	s.putDirectly(s.key)
	release()
	s.finish(page)
	s.stat(s.key)
}

func TestScriptViewDatesFromItsFirstPage(t *testing.T) {
	s := newRuleScript(t)
	s.addObjects(s.directory+"b", rulePageSize)
	release, opening := s.holdFirst(matchResponse(storeList)), s.startOpen(s.viewServer, newOpenRequest(s.query))
	s.wait(settleTime)
	s.putThrough(s.key)
	s.wait(settleTime)
	release()
	s.finish(opening)
	s.stat(s.key)
}

// The owner has no watch yet, so only its watermark tells the view server of the write.
func TestScriptDelayedRevocationFindsOldWatermark(t *testing.T) {
	s := newRuleScript(t)
	s.fetchAt(s.owner)
	release, page := s.hold(matchRequest("revoke", s.owner)), s.start(s.newFirstPage(s.query))
	s.expectWaiting(page, settleTime)
	s.putThrough(s.key)
	s.wait(time.Second)
	release()
	s.finish(page)
	s.list(s.query)
	s.expectBranch("revocation_repeated")
}

func TestScriptSyncWaitsForRecall(t *testing.T) {
	for _, isAtViewServer := range []bool{false, true} {
		s := newRuleScript(t)
		s.replicate()
		coordinator := s.successor
		if isAtViewServer {
			coordinator = s.viewServer
		}
		s.statDuringNestedSync(coordinator, s.dropRecalls())
	}
}

// A key exists only between two LISTs of a view, and a HEAD finds it. Only the view server knows of the second LIST.
func TestScriptDelayedHeadDoesNotUndoRefresh(t *testing.T) {
	for name, endView := range map[string]func(*ruleScript){
		"open":      func(*ruleScript) {},
		"departed":  (*ruleScript).crashViewServer,
		"withdrawn": func(s *ruleScript) { s.closeView(); s.fetchAt(s.owner) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newRuleScript(t)
			k := s.addKeyOwnedBy(s.directory+"transient", s.owner)
			s.list(s.query)
			s.putDirectly(k)
			s.listFor(13 * time.Second) // no refresh starts in the first half of a view's life
			release := s.holdFirst(matchResponse(storeHead))
			stat := s.startAt(s.owner, s.newStat(k, false))
			s.expectWaiting(stat, settleTime)
			s.deleteDirectly(k)
			s.listFor(18 * time.Second) // by then, absence can only be the version after the delete
			s.expectBranch("view_refreshed")
			endView(s)
			s.expectWaiting(stat, 0)
			release()
			s.finish(stat)
			s.stat(k)
		})
	}
}

func TestScriptRecallFollowsMovedPath(t *testing.T) {
	s := newRuleScript(t)
	s.list(s.query)
	s.fetchAt(s.successor)
	s.crashAndSettle(s.owner)
	s.expectStoreRequests(0, s.key)
	s.wait(20 * time.Second)
	s.stat(s.key) // keeps the successor's registration
	s.putDirectly(s.key)
	s.listFor(10 * time.Second)
	s.expectBranch("view_refreshed")
	s.expectStoreRequests(0, s.key)
}

// The owner fetches the path again while its revocation is lost.
func TestScriptWriteDropsReplicaFetchedDuringItsRound(t *testing.T) {
	s := newRuleScript(t)
	s.replicate()
	s.applyEffect(effectDrop, matchRequest("revoke", s.viewServer))
	write := s.startWrite(s.key, s.store.newETag())
	s.expectWaiting(write, settleTime)
	s.expectStoreRequests(0, s.key)
	s.crashViewServer()
	s.finish(write)
	s.stat(s.key)
}

// The home checks its record of the view server soon after the departure.
func TestScriptNewSharerWatchesViewOfDepartedViewServer(t *testing.T) {
	for _, hasNewHome := range []bool{false, true} {
		s := newRuleScript(t)
		s.fetchAt(s.viewServer)
		checkedAt := s.now + s.config.node.StalenessBound
		s.wait(20 * time.Second)
		s.replicate()
		s.crashViewServer()
		if hasNewHome {
			s.crashAndSettle(s.home)
		}
		s.wait(checkedAt + time.Second - s.now)
		s.finish(s.startNestedSync(s.successor))
		s.stat(s.nested)
		s.expectBranch("target_departed")
	}
}

// The coordinator has no watch of a subdirectory's view, and its departed view server is no sharer.
func TestScriptSyncOfParentDropsReplicaOfDepartedViewServer(t *testing.T) {
	s := newRuleScript(t)
	s.replicate()
	s.crashViewServer()
	s.putDirectly(s.key)
	s.finish(s.startAt(s.successor, s.newPrefixSync("")))
	s.stat(s.key)
}

func TestScriptNewHomeWaitsForEveryReport(t *testing.T) {
	s := newRuleScript(t)
	s.stat(s.key)
	repair := s.applyEffect(effectDrop, matchRequest("report", s.owner))
	s.crashAndSettle(s.home)
	s.putDirectly(s.key)
	sync := s.start(s.newPrefixSync(s.directory))
	s.wait(s.config.node.RequestTimeout + 4*time.Second)
	s.stat(s.key)
	s.expectWaiting(sync, 0)
	repair()
	s.finish(sync)
	s.stat(s.key)
}

func TestScriptNewHomeKnowsViews(t *testing.T) {
	s := newRuleScript(t)
	s.list(s.query)
	s.crashAndSettle(s.home)
	s.putThrough(s.key)
	s.list(s.query)
}

// The previous home's reply arrives after the owner has reported to the new one.
func TestScriptNewHomeKnowsUnansweredRegistration(t *testing.T) {
	s := newRuleScript(t)
	s.stat(s.addKeyOwnedBy("", s.owner)) // registers the owner at the bucket's root
	release := s.holdFirst(matchReply("register", s.home))
	stat := s.startAt(s.owner, s.newStat(s.key, false))
	s.expectWaiting(stat, 10*time.Millisecond)
	repair := s.applyEffect(effectDrop, matchRequest("register", s.home))
	s.startProcess(s.joiner)
	s.waitUntilSettledWithout()
	s.wait(settleTime)
	release()
	s.finish(stat)
	repair()
	s.syncAndStat()
}

func TestScriptMergedWatermarkConflictsWithSlowList(t *testing.T) {
	s := newRuleScript(t)
	s.fetchAt(s.owner) // its watermark starts the period after which the owner merges watermarks
	s.wait(10 * time.Second)
	release := s.startHeld(s.newFirstPage(s.query), storeList)
	s.putThrough(s.key)
	s.wait(20 * time.Second)
	release()
	s.stat(s.key)
}

func TestScriptClosingViewRecallsItsReplicas(t *testing.T) {
	s := newRuleScript(t)
	s.replicate()
	repair := s.dropRecalls()
	s.closeView()
	s.start(s.newStat(s.addKeyOwnedBy(s.directory+"absent", s.successor), false)) // asks whether the view is withdrawn
	s.wait(settleTime)
	s.statDuringNestedSync(s.successor, repair)
}

func TestScriptAbsenceInReplicaExpires(t *testing.T) {
	s := newRuleScript(t)
	k := s.addKeyOwnedBy(s.directory+"created", s.owner)
	s.replicate()
	s.stat(k)
	s.putDirectly(k)
	s.applyEffect(effectDrop, matchResponse(storeList))
	s.wait(20 * time.Second)
	s.expectStoreRequests(0, k)
	s.wait(10 * time.Second)
	s.stat(k)
}

// The previous owner would recall only its own replica in place of the departed view server.
func TestScriptSyncOfLostPathRunsAgainAtNewOwner(t *testing.T) {
	s := newRuleScript(t)
	moved := s.addStoredKey("moved", s.joiner, s.owner)
	s.replicate()
	s.applyEffect(effectDrop, matchRequest("revoke", s.viewServer))
	write := s.startWrite(moved, s.store.newETag())
	s.expectWaiting(write, settleTime)
	s.startProcess(s.joiner)
	s.waitUntilSettledWithout()
	s.expectStoreRequests(0, moved)
	s.crashViewServer()
	s.finish(write)
	s.stat(moved)
}

// The round that times out has consumed the view's record of the owner as a revoker.
func TestScriptViewClosesAfterFailedRound(t *testing.T) {
	s := newRuleScript(t)
	s.list(s.query)
	s.wait(26 * time.Second)
	s.putThrough(s.key)
	s.expectStoreRequests(1, s.key)
	repair, refresh := s.applyEffect(effectDrop, matchRequest("revoke", s.owner)), s.startOpen(s.viewServer, newOpenRequest(s.query))
	s.expectWaiting(refresh, s.config.node.RequestTimeout+2*time.Second)
	repair()
	s.putDirectly(s.key)
	s.wait(4 * time.Second)
	s.finish(s.startOpen(s.viewServer, newOpenRequest(s.query)))
	s.list(s.query)
	s.stat(s.key)
}

// The page arrives before a refresh, and waits for it only once that has left the empty subdirectory to its own view.
func TestScriptPartialRefreshAnswersNoPage(t *testing.T) {
	s := newRuleScript(t)
	s.finish(s.startOpen(s.home, newOpenRequest(newQuery("", ""))))
	s.listFor(21 * time.Second)
	nestedQuery := newQuery(s.directory+"nested/", "")
	s.list(nestedQuery)
	s.putThrough(s.key)
	s.deleteDirectly(s.nested)
	for index := range 12 { // too many dirty ranges to list one by one
		s.finish(s.start(s.newPrefixSync(fmt.Sprintf("%so%d/", s.directory, index))))
	}
	if s.branchCounts["view_refreshed"] > 0 {
		t.Fatal("the view was refreshed before the page arrived, so the script did not force its interleaving")
	}
	releaseSlice, releaseRound := s.hold(matchRequest("slice", s.home)), s.hold(matchRequest("revoke", s.owner))
	page := s.startAt(s.viewServer, s.newFirstPage(s.query))
	s.waitUntil("the view is refreshed", 10*time.Second, func() bool { return s.branchCounts["view_refreshed"] > 0 })
	s.expectWaiting(page, 100*time.Millisecond)
	releaseSlice()
	s.expectWaiting(page, 100*time.Millisecond)
	releaseRound()
	s.finish(page)
	s.list(nestedQuery)
}

// The owner shares the directory, but not yet the bucket's root, so a sync of the bucket does not reach it.
func TestScriptOwnerFetchesNoPartitionBeforeItSharesAncestors(t *testing.T) {
	s := newRuleScript(t)
	owner := s.getOtherWorkers(s.viewServer, s.findHome("", s.home, s.owner, s.successor))[0]
	k := s.addStoredKey("b", owner)
	repair := s.applyEffect(effectDrop, func(t *transit) bool {
		return t.from == owner && t.envelope != nil && t.envelope.Method == "register" && strings.Contains(describeEnvelope(t.envelope), bucket+`/"`)
	})
	first := s.startAt(owner, s.newStat(k, false))
	s.expectWaiting(first, 10*time.Millisecond)
	s.list(s.query)
	s.wait(10 * time.Millisecond)
	s.crashViewServer()
	s.putDirectly(k)
	s.finish(s.startAt(s.getOtherWorkers(s.viewServer, owner)[0], s.newPrefixSync("")))
	second := s.startAt(owner, s.newStat(k, false))
	s.expectWaiting(second, settleTime)
	repair()
	s.finish(first, second)
}

package simulation

import (
	"fmt"
	"testing"
	"time"
)

// Each script forces one interleaving, or one load, that broke a draft of the rules for common prefixes, sections or
// range sync.

func newPagedScript(t *testing.T, storePageSize int) *script {
	t.Helper()
	c := newProductionConfig(3)
	c.node.StorePageSize = storePageSize
	return startScript(t, 1, c)
}

// addObjects stores count objects under prefix.
func (s *script) addObjects(prefix string, count int) []*keyHistory {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("%s%06d", prefix, index)
	}
	s.addKeys(names...)
	keys := append([]*keyHistory(nil), s.store.getKeysUnder(prefix)...)
	s.putDirectly(keys...)
	for _, k := range keys {
		k.versions[1].requiredAt = s.now // no worker has seen the key absent
	}
	return keys
}

func TestScriptListedDirectoryDoesNotHideItsFiles(t *testing.T) {
	s := newScript(t, 3)
	keys := s.addObjects("d/", 4)
	s.list(newQuery("", "/"))
	s.stat(keys...)
}

func TestScriptSectionBoundaryDoesNotHideFiles(t *testing.T) {
	s := newPagedScript(t, 1)
	keys := s.addObjects("d/", 4)
	s.addObjects("e", 2)
	s.list(newQuery("", "/")) // the first section ends at "d/"
	request := newQuery("", "/")
	request.StartAfter = keys[1].key
	s.list(request)
	s.stat(keys...)
}

func TestScriptDeleteOfLastFileRemovesDirectory(t *testing.T) {
	s := newScript(t, 3)
	during, after := s.addObjects("d/", 1)[0], s.addObjects("e/", 1)[0]
	release := s.startHeld(s.newFirstPage(newQuery("", "/")), storeList)
	s.deleteThrough(during)
	release()
	s.list(newQuery("", "/"))
	s.deleteThrough(after)
	s.list(newQuery("", "/"))
	s.expectBranch("conflict")
}

func TestScriptOmittedDirectoryHidesItsFiles(t *testing.T) {
	s := newScript(t, 3)
	k := s.addObjects("d/e/", 1)[0]
	s.stat(k)
	s.deleteDirectly(k)
	s.list(newQuery("", "/"))
	s.stat(k)
	s.putThrough(k)
	s.list(newQuery("", "/"))
	s.expectBranch("common_prefix_resolved")
}

func TestScriptEmptySectionDoesNotHideDirectory(t *testing.T) {
	s := newPagedScript(t, 1)
	keys := s.addObjects("d/", 2)
	s.list(newQuery("", "/"))
	s.list(newQuery("d/", ""))
	s.deleteThrough(keys[0])
	s.list(newQuery("", "/"))
	s.list(newQuery("d/", ""))
}

func TestScriptPageSkipsEmptySectionsInOneList(t *testing.T) {
	s := newPagedScript(t, 1)
	first, emptied := s.addObjects("d/a", 1), s.addObjects("d/m", 40)
	s.addObjects("d/z", 3)
	s.list(newQuery("d/", ""))
	for _, k := range emptied {
		s.deleteDirectly(k)
	}
	s.finish(s.start(s.newPrefixSync("d/"))) // the views stay, wholly dirty
	s.stat(first...)
	position, startedAt := s.readPage(newListingPosition(newQuery("d/", ""))), s.now
	s.readPage(position)
	if s.now-startedAt > 2*s.config.listLatency+settleTime {
		t.Fatalf("the page after the emptied range took %v", s.now-startedAt)
	}
}

func TestScriptPageJumpsToKeyBeyondItsSection(t *testing.T) {
	s := newPagedScript(t, 2)
	last := s.addObjects("d/z", 2)
	request := newQuery("d/", "")
	s.list(request) // one view, whose watch covers every later start-after key
	s.addObjects("d/a", 60)
	s.finish(s.start(s.newPrefixSync("d/")))
	request.StartAfter = last[0].key
	if elapsed := s.finish(s.start(s.newFirstPage(request))); elapsed > 4*s.config.listLatency+settleTime {
		t.Fatalf("the page took %v, expected at most two LISTs", elapsed)
	}
}

func TestScriptTokenOutlivesItsSection(t *testing.T) {
	s := newPagedScript(t, 4)
	s.addObjects("d/m", 8)
	position := listingPosition{request: newQuery("d/", "")}
	position.request.MaxKeys = 3
	position = s.readPage(position)
	s.addObjects("d/a", 8) // the first section will end before the token's last key
	s.wait(31 * time.Second)
	s.finishListing(position)
}

func TestScriptSectionsGrowAcrossRefreshes(t *testing.T) {
	s := newPagedScript(t, 1)
	s.config.listLatency = 10 * time.Millisecond
	keys := s.addObjects("d/", 24)
	for round := range 12 {
		// Every fourth section grows, until a refresh ends early and its view is replaced.
		for index := 0; index < len(keys); index += 4 {
			s.putDirectly(s.addKey(fmt.Sprintf("%s-%02d", keys[index].key, round)))
		}
		for range 8 {
			s.list(newQuery("d/", ""))
			s.wait(4 * time.Second)
		}
	}
	s.stat(s.store.keys...)
	s.expectBranch("view_refreshed")
}

func TestScriptPrefixSyncRevealsUnknownKeys(t *testing.T) {
	s := newScript(t, 3)
	s.addObjects("d/a", 2)
	added := s.addKey("d/b1")
	queries := []string{"", "d/", "d/b"}
	for _, syncedPrefix := range []string{"d/", "d/b", "d", ""} {
		for _, prefix := range queries {
			s.list(newQuery(prefix, "/"))
			s.list(newQuery(prefix, ""))
		}
		s.putDirectly(added)
		s.finish(s.start(s.newPrefixSync(syncedPrefix)))
		s.stat(added)
	}
}

func TestScriptViewOpensDuringPrefixSync(t *testing.T) {
	s := newViewScript(t)
	s.putDirectly(s.k)
	s.list(s.query)
	release := s.hold(matchRequest("revoke", s.viewServer))
	sync := s.start(s.newPrefixSync(s.directory))
	s.expectWaiting(sync, settleTime)
	page := s.start(s.newFirstPage(newQuery("", "")))
	s.wait(settleTime)
	release()
	s.finish(sync, page)
	s.stat(s.k)
}

func TestScriptSyncsOfSubdirectoriesDoNotStarveParent(t *testing.T) {
	s := newScript(t, 3)
	s.config.listLatency = 2 * time.Second
	s.addObjects("d/", 2)
	s.addObjects("e/", 2)
	s.addObjects("f", 2)
	for index := range 100 {
		s.schedule(nil, time.Duration(index)*settleTime, func() { s.start(s.newPrefixSync([]string{"d/", "e/"}[index%2])) })
	}
	s.wait(time.Second)
	s.config.listLatency = 300 * time.Millisecond
	if elapsed := s.finish(s.start(s.newFirstPage(newQuery("", "/")))); elapsed > 5*time.Second {
		t.Fatalf("the listing took %v under steady syncs", elapsed)
	}
}

func TestScriptPageDoesNotWaitForLongRefresh(t *testing.T) {
	c := newProductionConfig(12)
	c.node.StorePageSize = 1
	s := startScript(t, 1, c)
	s.addObjects("d/a", 1)
	for range 3 {
		s.list(newQuery("d/", ""))
	}
	// The refresh of the grown section takes several seconds, and each sync conflicts with it.
	s.addObjects("d/b", 60)
	s.finish(s.start(s.newPrefixSync("d/")))
	for index := range 60 {
		s.schedule(nil, time.Duration(index)*time.Second, func() { s.start(s.newPrefixSync("d/")) })
	}
	if elapsed := s.finish(s.start(s.newFirstPage(newQuery("d/", "")))); elapsed > 4*time.Second {
		t.Fatalf("the first page took %v, expected at most 4s", elapsed)
	}
}

func TestScriptManyJobsSyncAndListOneDirectory(t *testing.T) {
	s := newScript(t, 5)
	s.addObjects("d/", 3)
	const jobCount = 3000
	var slowest time.Duration
	finishedCount := 0
	for index := range jobCount {
		s.schedule(nil, time.Duration(index)*10*time.Second/jobCount, func() {
			r, startedAt := &router{s: s.simulation, ring: s.getRing()}, s.now
			r.route(s.newPrefixSync("d/"), s.now+time.Minute, func(error) {
				r.route(s.newFirstPage(newQuery("d/", "")), s.now+time.Minute, func(error) {
					slowest, finishedCount = max(slowest, s.now-startedAt), finishedCount+1
				})
			})
		})
	}
	s.waitUntil("every job has finished", 15*time.Second, func() bool { return finishedCount == jobCount })
	if listCount := s.traffic.storeRequests[storeList]; listCount > 60 || slowest > time.Second {
		t.Fatalf("the jobs took %d LISTs and up to %v, expected one LIST at a time, which is at most 60, and 1s", listCount, slowest)
	}
}

func TestScriptWriteHeavyDirectoryIsListed(t *testing.T) {
	s := newScript(t, 3)
	keys := s.addObjects("d/", 500)
	for index := range 3000 {
		s.schedule(nil, time.Duration(index)*time.Millisecond, func() { s.startWrite(keys[index%len(keys)], s.store.newETag()) })
	}
	for end := s.now + 3*time.Second; s.now < end; s.wait(100 * time.Millisecond) {
		if elapsed := s.finish(s.start(s.newFirstPage(newQuery("d/", "")))); elapsed > time.Second {
			t.Fatalf("a page took %v under 1,000 writes per second", elapsed)
		}
	}
}

func TestScriptFirstPageCostsOneList(t *testing.T) {
	s := newPagedScript(t, 10)
	s.addObjects("d/", 1000)
	s.finish(s.start(s.newFirstPage(newQuery("d/", ""))))
	s.wait(time.Minute)
	if s.traffic.storeRequests[storeList] != 1 {
		t.Fatalf("one page cost %d LISTs", s.traffic.storeRequests[storeList])
	}
}

func TestScriptListingOfSlowStoreFinishes(t *testing.T) {
	s := newPagedScript(t, 2)
	s.addObjects("d/", 16)
	s.config.listLatency = 6 * time.Second // up to 12 s per page
	s.list(newQuery("d/", ""))
	s.list(newQuery("d/", ""))
}

// readShuffled reads random keys at a fixed rate, and returns the number of HEADs and LISTs that this took.
func (s *script) readShuffled(keys []*keyHistory, interval, duration time.Duration) (headCount, listCount int) {
	before := s.traffic.storeRequests
	for end := s.now + duration; s.now < end; s.wait(interval) {
		k := pick(s.random, keys...)
		s.startAt(s.workersByAddress[s.workers[0].process.node.Network.Ring.GetOwner(k.path.Hash()).Address], s.newStat(k, false))
	}
	return s.traffic.storeRequests[storeHead] - before[storeHead], s.traffic.storeRequests[storeList] - before[storeList]
}

func TestScriptRangeSyncReplacesHeadsAndSurvivesCrash(t *testing.T) {
	s := newPagedScript(t, 50)
	keys := s.addObjects("d/", 3000)
	const pageCount = 60
	s.readShuffled(keys, 5*time.Millisecond, time.Minute)
	expectSteadyState := func() {
		t.Helper()
		if headCount, listCount := s.readShuffled(keys, 5*time.Millisecond, time.Minute); headCount > 120 || listCount > 5*pageCount {
			t.Fatalf("12,000 reads of %d pages took %d HEADs and %d LISTs", pageCount, headCount, listCount)
		}
	}
	expectSteadyState()
	s.crash(false, s.workers[1])
	s.readShuffled(keys, 5*time.Millisecond, 30*time.Second)
	expectSteadyState()
}

func TestScriptHotFileRefreshesNoRange(t *testing.T) {
	s := newPagedScript(t, 50)
	keys := s.addObjects("d/", 3000)
	if headCount, listCount := s.readShuffled(keys[1500:1501], 20*time.Millisecond, 3*time.Minute); headCount+listCount > 10 {
		t.Fatalf("one hot file took %d HEADs and %d LISTs in 3 minutes", headCount, listCount)
	}
}

func TestScriptViewsLeaveMemoryForMisses(t *testing.T) {
	skipIfShort(t)
	c := newProductionConfig(1)
	c.node.MemoryLimit, c.node.StorePageSize = 1<<20, 200
	s := startScript(t, 1, c)
	keys, others := s.addObjects("d/", 30_000), s.addObjects("e/", 20)
	position := listingPosition{request: newQuery("d/", "")}
	for s.branchCounts["view_evicted"] == 0 && position.lastName != keys[len(keys)-1].key {
		o := s.newPageRead(position)
		page := s.start(o)
		s.waitUntil("the page is read or refused", time.Minute, func() bool { return page.isDone || s.branchCounts["view_evicted"] > 0 })
		position = o.reply.next
	}
	s.expectBranch("view_evicted")
	for _, k := range others {
		if elapsed := s.finish(s.start(s.newStat(k, false))); elapsed > 100*time.Millisecond {
			t.Fatalf("a miss took %v while a listing filled the memory", elapsed)
		}
	}
	// This listing needs the memory that the read-ahead of the abandoned one has taken.
	s.list(newQuery("d/01", ""))
	s.stat(keys[0], keys[15_000], keys[19_999])
	s.checkIdleState()
	s.wait(0)
}

func TestScriptPageDoesNotFailWithAnEarlierList(t *testing.T) {
	s := newScript(t, 1)
	s.addObjects("d/", 3)
	position := newListingPosition(newQuery("d/", ""))
	release := s.hold(func(t *transit) bool { return t.storeOperation == storeList && t.from != nil })
	first := s.startAt(s.workers[0], s.newPageRead(position))
	s.wait(storeTimeout - time.Second)
	second := s.startAt(s.workers[0], s.newPageRead(position))
	s.wait(1500 * time.Millisecond)
	// The LIST fails after its last retry, and the store is healthy from then on.
	repair := s.applyEffect(effectRefuse, matchResponse(storeList))
	s.applyEffect(effectDrop, func(t *transit) bool {
		if t.storeOperation == storeList && t.from != nil {
			repair()
		}
		return false
	})
	release()
	s.finish(second)
	if first.err == nil {
		t.Error("the first page request succeeded, so the script did not make its LIST fail")
	}
}

func TestScriptSyncsOfOtherPrefixesDoNotStarveListing(t *testing.T) {
	c := newProductionConfig(20)
	c.networkLatency = 20 * time.Millisecond
	s := startScript(t, 1, c)
	s.putDirectly(s.addKey("d/k"))
	for index := range 1500 {
		s.schedule(nil, time.Duration(index)*2*time.Millisecond, func() { s.start(s.newPrefixSync(fmt.Sprintf("other%d/", index))) })
	}
	s.wait(200 * time.Millisecond)
	if elapsed := s.finish(s.start(s.newFirstPage(newQuery("d/", "")))); elapsed > time.Second {
		t.Fatalf("a cold page took %v during syncs of other prefixes, expected at most 1s", elapsed)
	}
}

// The range of the prefix ends at "d/\xc3\xc0", and S3 accepts only UTF-8 in start-after.
func TestScriptListAfterDirtyRangeStartsAtUTF8(t *testing.T) {
	s := newScript(t, 3)
	s.config.acceptsOnlyUTF8 = true
	s.putDirectly(s.addKey("d/a"), s.addKey("d/ÿ1"), s.addKey("d/ω"))
	query := newQuery("d/", "")
	s.list(query)
	s.finish(s.start(s.newPrefixSync("d/ÿ")))
	query.MaxKeys = 1
	s.list(query)
}

// The sync and the second view leave one dirty range in the first view. It starts inside the common prefix d/e/, after
// the only file there, and ends after that prefix.
func TestScriptDirtyRangeThatStartsInsideCommonPrefix(t *testing.T) {
	s := newScript(t, 3)
	s.addObjects("d/a", 20)
	s.putDirectly(s.addKey("d/f"), s.addKey("d/g"))
	s.putThrough(s.addKey("d/e/a"))
	s.list(newQuery("d/", "/"))
	s.finish(s.start(s.newPrefixSync("d/e/\xff")))
	s.wait(time.Second) // Otherwise the sync conflicts with the second view.
	second := newOpenRequest(newQuery("d/", ""))
	second.Start, second.End = "d/e/a", "d/f"
	s.finish(s.startOpen(s.workers[0], second))
	s.list(newQuery("d/", "/"))
}

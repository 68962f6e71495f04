package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// successorScript has a range-sync view of a table with one file in each directory. Its ring is so large that listings wait for a
// reopening.
type successorScript struct {
	*script
	directories []string
	// servers are all workers in the order in which they own the hash of the view. The first has it.
	servers []*worker
}

const tablePrefix = "table/"

func newSuccessorScript(t *testing.T) *successorScript {
	t.Helper()
	t.Parallel()
	s := &successorScript{script: newScript(t, 24)}
	for index := range 40 {
		s.directories = append(s.directories, fmt.Sprintf("%s%02d/", tablePrefix, index))
		s.addOldFile(s.directories[index] + "file")
	}
	current := s.getRing()
	for _, index := range current.RankMembers(s.newFirstPage(newQuery(tablePrefix, "")).hash) {
		s.servers = append(s.servers, s.workersByAddress[current.Members[index].Address])
	}
	s.openRangeSyncView(s.servers[0], tablePrefix, false)
	return s
}

// addOldFile adds a file that a view may show to a first listing (R13).
func (s *script) addOldFile(key string) {
	s.addKey(key).versions[0] = version{Fingerprint: object.Fingerprint{ETag: s.store.newETag()}}
}

func (s *script) openRangeSyncView(viewServer *worker, prefix string, isPrefetched bool) {
	s.t.Helper()
	request := newOpenRequest(newQuery(prefix, ""))
	request.Kind, request.IsPrefetched = policy.RangeSyncView, isPrefetched
	s.finish(s.startOpen(viewServer, request))
}

// listWithHints sends every listing to the view server, so that no other worker learns of any.
func (s *successorScript) listWithHints(duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.wait(time.Second) {
		for _, directory := range s.directories[:4] {
			s.finish(s.startAt(s.servers[0], s.newFirstPage(newQuery(directory, "/")).withRouting(object.ViaViewServer)))
		}
	}
}

// startListings sends a listing of each directory to its owner.
func (s *successorScript) startListings() (calls []*call) {
	for _, directory := range s.directories {
		calls = append(calls, s.start(s.newFirstPage(newQuery(directory, "/"))))
	}
	return calls
}

// expectOneReopening lists each directory. Only the replacement of the view may ask the store for that.
func (s *successorScript) expectOneReopening(calls ...*call) {
	s.t.Helper()
	s.finish(append(calls, s.startListings()...)...)
	s.expectBranchCount("ring_recalled", 0)
	s.expectBranchCount("page_hedged", 0)
	before := s.traffic.storeRequests[storeList]
	s.finish(s.startListings()...)
	if count := s.traffic.storeRequests[storeList] - before; count > 0 {
		s.t.Errorf("the repeated listings took %d LISTs, expected 0", count)
	}
}

func (w *worker) countViews() int { return w.process.node.Coherence.GetStats().ViewCount }

func matchMethod(method string) func(*transit) bool {
	return func(t *transit) bool { return t.envelope != nil && t.envelope.Method == method }
}

// Any other registration of the successor would have expired.
func TestScriptSuccessorReopensAViewThatOnlyHintsHaveReached(t *testing.T) {
	s := newSuccessorScript(t)
	s.listWithHints(3 * s.config.node.StalenessBound)
	s.crashAndSettle(s.servers[0])
	s.wait(time.Second)
	if count := s.servers[1].countViews(); count != 1 {
		t.Fatalf("the successor has %d views before any listing, expected 1", count)
	}
	s.expectOneReopening()
}

func TestScriptSuccessorReleasesTheDirectoryOfAClosedView(t *testing.T) {
	s := newSuccessorScript(t)
	s.listWithHints(10 * time.Second)
	getWatchCount := func() int { return s.servers[1].process.node.Coherence.GetStats().WatchCount }
	if count := getWatchCount(); count != 1 {
		t.Fatalf("the successor has %d watches, expected 1", count)
	}
	s.wait(10 * s.config.node.StalenessBound)
	if stats := s.servers[1].process.node.Coherence.GetStats(); stats.DirectoryCount+stats.WatchCount > 0 {
		t.Errorf("the successor has %+v, expected no directory and no watch", stats)
	}
}

// The second view server is a member at the first settlement, and has crashed before it opens the view.
func TestScriptViewIsReopenedAfterItsSuccessorHasLeftToo(t *testing.T) {
	s := newSuccessorScript(t)
	s.listWithHints(10 * time.Second)
	s.applyEffect(effectDrop, matchStoreOperation(storeList, s.servers[1]))
	s.crashAndSettle(s.servers[0])
	s.crash(false, s.servers[1])
	s.waitUntilSettledWithout(s.servers[:2]...)
	s.wait(time.Second)
	if count := s.servers[2].countViews(); count != 1 {
		t.Fatalf("the second successor has %d views before any listing, expected 1", count)
	}
	s.expectOneReopening()
}

func matchStoreOperation(operation storeOperation, from *worker) func(*transit) bool {
	return func(t *transit) bool { return t.storeOperation == operation && t.from == from }
}

func TestScriptListingHasAViewReopenedThatItsSuccessorDoesNotWatch(t *testing.T) {
	s := newSuccessorScript(t)
	successor := s.servers[1]
	s.applyEffect(effectDrop, matchMethod("standby"))
	s.directories = slices.DeleteFunc(s.directories, func(directory string) bool {
		return s.findHome(directory, s.servers[1:]...) == successor
	})
	s.finish(s.startListings()...)
	s.wait(5 * time.Second)
	if stats := successor.process.node.Coherence.GetStats(); stats.WatchCount > 0 {
		t.Fatalf("the successor has %+v, expected no watch", stats)
	}
	s.crashAndSettle(s.servers[0])
	s.expectOneReopening()
	s.expectBranchCount("view_reopened", 1)
}

// The first listings wait for longer than MaxWait, because each silent worker is removed by itself.
func TestScriptListingsWaitForAReopeningThroughTwoRemovals(t *testing.T) {
	s := newSuccessorScript(t)
	s.finish(s.startListings()...)
	s.listWithHints(10 * time.Second)
	s.crash(true, s.servers[0])
	calls, epoch := s.startListings(), s.getEpoch()
	s.applyEffect(effectDrop, matchStoreOperation(storeList, s.servers[1]))
	s.waitUntil("the view server is removed", time.Minute, func() bool { return s.getEpoch() > epoch })
	s.wait(500 * time.Millisecond)
	s.crash(true, s.servers[1])
	s.addLinkFault(&linkFault{matches: matchResponse(storeList), effect: effectDelay, minDelay: 500 * time.Millisecond})
	s.expectOneReopening(calls...)
}

// The replacement's first round waits for a sharer that departs, so all of it conflicts (R9).
func TestScriptReplacementIsListedAgainAfterADepartureDuringItsRound(t *testing.T) {
	s := newSuccessorScript(t)
	s.finish(s.startListings()...)
	s.listWithHints(10 * time.Second)
	successor := s.servers[1]
	release := s.holdFirst(matchResponse(storeList))
	s.crashAndSettle(s.servers[0])
	s.wait(time.Second)
	s.crash(false, s.servers[2])
	s.waitUntilSettledWithout(s.servers[0], s.servers[2])
	release()
	s.wait(time.Second)
	s.finish(s.startAt(successor, s.newFirstPage(newQuery(s.directories[0], "/")).withRouting(object.ViaViewServer)))
}

// Range sync opens no view where one is being replaced, so the misses there would only cost its coordinator's time.
func TestScriptMissesInAnOrphanedViewAreNotReported(t *testing.T) {
	s := newSuccessorScript(t)
	s.finish(s.startListings()...)
	s.wait(5 * time.Second)
	s.applyEffect(effectDrop, matchStoreOperation(storeList, s.servers[1]))
	s.crashAndSettle(s.servers[0])
	reportCount := 0
	s.applyEffect(effectDrop, func(message *transit) bool {
		if matchMethod("misses")(message) {
			reportCount++
		}
		return false
	})
	headCount := s.traffic.storeRequests[storeHead]
	s.stat(s.store.getKeysUnder(tablePrefix)...)
	s.wait(time.Second)
	if headCount = s.traffic.storeRequests[storeHead] - headCount; headCount == 0 || reportCount > 0 {
		t.Errorf("%d HEADs caused %d reports of misses, expected some HEADs and no report", headCount, reportCount)
	}
}

// The view server is silent and still a member while the removal of another worker is not settled.
func TestScriptListingsOfASilentViewServerGetNoHedge(t *testing.T) {
	s := newSuccessorScript(t)
	s.finish(s.startListings()...)
	s.listWithHints(10 * time.Second)
	s.crash(true, s.servers[len(s.servers)-1])
	s.wait(800 * time.Millisecond)
	s.crash(true, s.servers[0])
	s.expectOneReopening(s.startListings()...)
}

// The rounds of prefetched views start together, every half of a poll interval.
func TestScriptReopeningOfAListedViewJoinsNoBatchOfRounds(t *testing.T) {
	s := newSuccessorScript(t)
	s.listWithHints(10 * time.Second)
	s.config.listLatency = time.Millisecond
	successor := s.servers[1]
	release := s.holdFirst(matchStoreOperation(storeList, successor))
	s.crashAndSettle(s.servers[0])
	s.wait(time.Second)
	s.openRangeSyncView(successor, "first/", true)
	request := newOpenRequest(newQuery("second/", ""))
	request.Kind, request.IsPrefetched = policy.RangeSyncView, true
	batched := s.startOpen(successor, request)
	s.wait(30 * time.Millisecond)
	release()
	s.finish(s.start(s.newFirstPage(newQuery(s.directories[0], "/"))))
	if batched.isDone {
		t.Error("a listing has waited for the next batch of rounds")
	}
}

// The successor's registrations cannot be evicted, so they take only the directories' share of its memory.
func TestScriptSmallSuccessorStaysWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryLimit, viewCount = 256 << 10, 400
	s := startScriptWithSmallWorker(t, memoryLimit, 100)
	for index := range viewCount {
		prefix := fmt.Sprintf("t%d/%s", index, strings.Repeat(strings.Repeat("p", 64)+"/", 4))
		if viewServer := findOwner(s.newFirstPage(newQuery(prefix, "")).hash, s.workers...); viewServer != s.workers[0] {
			s.addOldFile(prefix + "d/file")
			s.openRangeSyncView(viewServer, prefix, false)
			s.finish(s.startAt(viewServer, s.newFirstPage(newQuery(prefix+"d/", "/")).withRouting(object.ViaViewServer)))
		}
	}
	s.wait(5 * time.Second)
	if stats := s.workers[0].process.node.Coherence.GetStats(); stats.WatchCount == 0 || stats.EntryBytes > memoryLimit {
		t.Errorf("the small worker has %+v, expected some watches and at most %d bytes", stats, memoryLimit)
	}
}

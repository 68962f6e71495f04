package simulation

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
)

var (
	peakWorkerCount = flag.Int("peak-workers", 30, "the number of workers in the peak tests")
	peakPageCount   = flag.Int("peak-pages", 100, "the number of store pages per worker in the peak tests")
)

// The peak tests keep the proportions of `bench peak`, with smaller pages. Workers have unlimited CPU time here, so the
// tests count messages and waits.
const (
	peakPageSize          = 40
	peakRequestsPerPage   = 0.6 // a second
	peakPagesPerPartition = 2
	peakPagesPerPrefix    = 5000
)

// peakScript is a cluster under an open loop of stats of many files, and of skewed listings of small directories.
type peakScript struct {
	*script
	router     *router
	files      []*keyHistory
	partitions []string
	// sentPercent is the part of the load that is sent. Callers that wait send less.
	sentPercent int
	// The counts and latencies cover the requests that have ended, and the messages, since the last reset.
	requestCount, failedCount int
	latency                   time.Duration
	messageCounts             map[string]int
}

func startPeakScript(t *testing.T) *peakScript {
	t.Helper()
	s := startColdPeakScript(t)
	s.measureRequests("cold start", 90*time.Second)
	return s
}

func startColdPeakScript(t *testing.T) *peakScript {
	t.Helper()
	return startSizedPeakScript(t, *peakWorkerCount, *peakPageCount)
}

func startSizedPeakScript(t *testing.T, workerCount, pagesPerWorker int) *peakScript {
	t.Helper()
	skipIfShort(t)
	t.Parallel()
	c := newProductionConfig(workerCount)
	c.node.StorePageSize, c.zoneCount, c.storeLatency = peakPageSize, testZoneCount, 20*time.Millisecond
	s := &peakScript{script: startScript(t, *loadSeed, c), sentPercent: 100, messageCounts: map[string]int{}}
	pageCount := workerCount * pagesPerWorker
	prefixCount := pageCount/peakPagesPerPrefix + 1
	addFile := func(key string) {
		path, stored := object.NewPath(bucket, key), version{Fingerprint: object.Fingerprint{ETag: s.store.newETag()}}
		s.store.keys = append(s.store.keys, &keyHistory{key: path.Key(), path: path, versions: []version{stored}})
	}
	for index := range pageCount * peakPageSize {
		page := index / peakPageSize
		addFile(fmt.Sprintf("f%03d/%06d/%02d", page*prefixCount/pageCount, page, index%peakPageSize))
	}
	s.files = s.store.keys
	for page := 0; page < pageCount; page += peakPagesPerPartition {
		partition := fmt.Sprintf("t%03d/%06d/", page*prefixCount/pageCount, page)
		s.partitions = append(s.partitions, partition)
		addFile(partition + "file")
	}
	s.random.Shuffle(len(s.partitions), func(i, j int) { s.partitions[i], s.partitions[j] = s.partitions[j], s.partitions[i] })
	s.router = &router{s: s.simulation}
	s.applyEffect(effectDrop, func(message *transit) bool {
		if message.envelope != nil {
			s.messageCounts[message.envelope.Method]++
		}
		return false
	})
	s.sendRequests(time.Duration(float64(time.Second) / (peakRequestsPerPage * float64(pageCount))))
	return s
}

func (s *peakScript) sendRequests(interval time.Duration) {
	s.schedule(nil, interval, func() { s.sendRequests(interval) })
	if s.random.IntN(100) >= s.sentPercent {
		return
	}
	o, startedAt := s.newStat(pick(s.random, s.files...), false), s.now
	if s.drawChance(0.1) {
		rank := int(math.Pow(float64(len(s.partitions)), s.random.Float64()))
		o = s.newFirstPage(newQuery(s.partitions[rank-1], "/"))
	}
	s.router.route(o, s.now+routerRetryTimeout, func(err error) {
		s.requestCount, s.latency = s.requestCount+1, s.latency+s.now-startedAt
		if err != nil {
			s.failedCount++
		}
	})
}

// peakCost has the mean cost of the requests of an interval.
type peakCost struct {
	headCount float64
	// messageCounts is by method, and includes the replies.
	messageCounts map[string]float64
}

// measureRequests applies the load for duration, and logs its cost.
func (s *peakScript) measureRequests(name string, duration time.Duration) peakCost {
	s.t.Helper()
	first, requestCount, latency := s.traffic, 0, time.Duration(0)
	cost := peakCost{messageCounts: map[string]float64{}}
	for elapsed := time.Second; elapsed <= duration; elapsed += time.Second {
		before := s.traffic
		s.requestCount, s.latency = 0, 0
		clear(s.messageCounts)
		s.wait(time.Second)
		requestCount, latency = requestCount+s.requestCount, latency+s.latency
		for method, count := range s.messageCounts {
			cost.messageCounts[method] += float64(count)
		}
		if *printsTimeline {
			s.t.Logf("%3.0f s: mean latency %v, %d HEADs, %d LISTs, messages %v", elapsed.Seconds(), s.latency/time.Duration(max(s.requestCount, 1)),
				s.traffic.storeRequests[storeHead]-before.storeRequests[storeHead],
				s.traffic.storeRequests[storeList]-before.storeRequests[storeList], s.messageCounts)
		}
	}
	requestCount = max(requestCount, 1)
	cost.headCount = float64(s.traffic.storeRequests[storeHead]-first.storeRequests[storeHead]) / float64(requestCount)
	for method := range cost.messageCounts {
		cost.messageCounts[method] /= float64(requestCount)
	}
	s.t.Logf("%s: mean latency %v; per request %.3f HEADs, and %.3f fetch, %.3f poll, %.3f relay and %.3f recall messages", name,
		latency/time.Duration(requestCount), cost.headCount, cost.messageCounts["fetch"], cost.messageCounts["poll"],
		cost.messageCounts["relay"], cost.messageCounts["recall"])
	if s.failedCount > 0 {
		s.t.Errorf("%s: %d requests failed, expected 0", name, s.failedCount)
	}
	return cost
}

// expectHits applies the whole load for a few seconds.
func (s *peakScript) expectHits(name string) {
	s.t.Helper()
	s.sentPercent = 100
	if cost := s.measureRequests(name, 3*time.Second); cost.headCount > 0.03 || cost.messageCounts["fetch"] > 0.06 {
		s.t.Errorf("%s: expected at most 0.03 HEADs and 0.06 fetch messages per request", name)
	}
}

func TestPeakColdStartListsEachPageAboutOnce(t *testing.T) {
	s := startColdPeakScript(t)
	pageCount, first, seconds := float64(len(s.files)/peakPageSize), s.traffic, 0
	revocationCount := 0
	for headShare := 1.0; headShare > 0.05 && seconds < 30; seconds++ {
		headShare = s.measureRequests("cold start", time.Second).headCount
		revocationCount += (s.messageCounts["revoke"] + s.messageCounts["revoke_batch"]) / 2
	}
	viewCount := 0
	for _, w := range s.workers {
		viewCount += w.process.node.Coherence.GetStats().ViewCount
	}
	listCount := float64(s.traffic.storeRequests[storeList]-first.storeRequests[storeList]) / pageCount
	t.Logf("after %d s: %d views; per page %.2f LISTs and %.2f HEADs, and %.3f revocations at each worker", seconds, viewCount, listCount,
		float64(s.traffic.storeRequests[storeHead]-first.storeRequests[storeHead])/pageCount, float64(revocationCount)/pageCount/float64(len(s.workers)))
	if seconds > 10 || listCount > 1.4 {
		t.Error("expected at most 10 s and 1.4 LISTs per page")
	}
}

// The callers of an overloaded cluster are stalled, so a recovery that their misses drove would be slow when it matters.
func TestPeakRecoveryNeedsNoMisses(t *testing.T) {
	s := startPeakScript(t)
	s.expectHits("steady")
	s.sentPercent = 0
	s.crash(false, s.getZone(1)...)
	s.wait(8 * time.Second)
	s.expectHits("after a zone has crashed")
	s.startWorkers(s.getZone(1))
	s.measureRequests("it restarts", 2*time.Second)
	s.sentPercent = 0
	s.wait(4 * time.Second)
	s.expectHits("after it has restarted")
}

func TestPeakStatsOfARestartingWorkerAreRedirected(t *testing.T) {
	s := startPeakScript(t)
	restarted, original := s.workers[1], s.getRing()
	moved := slices.DeleteFunc(slices.Clone(s.files), func(k *keyHistory) bool {
		return original.GetOwner(k.path.Hash()).Address != restarted.address
	})
	expectRedirects := func(name string, minPercent, maxPercent int) {
		t.Helper()
		count, current := 0, s.getRing()
		for _, k := range moved {
			owner := s.workersByAddress[current.GetOwner(k.path.Hash()).Address]
			if owner.process.node.Coherence.IsAwaitingReplica(k.path, owner.clock.read(s.now)) {
				count++
			}
		}
		if percent := 100 * count / len(moved); percent < minPercent || percent > maxPercent {
			t.Errorf("%s, %d%% of the moved paths are redirected, expected %d to %d", name, percent, minPercent, maxPercent)
		}
	}
	s.sentPercent = 0
	expectRedirects("before the crash", 0, 0)
	s.crashAndSettle(restarted)
	expectRedirects("after the crash", 80, 100)
	s.startProcess(restarted)
	s.wait(5 * time.Second)
	expectRedirects("after the restart", 0, 0)
	s.expectBranchCount("replica_extended", s.branchCounts["replica_restored"])
}

func TestPeakViewsOutlastStalledCallers(t *testing.T) {
	s := startPeakScript(t)
	s.measureRequests("steady", time.Minute)
	s.sentPercent = 32
	s.crash(false, s.getZone(1)...)
	s.measureRequests("the callers are stalled", 100*time.Second)
	s.expectHits("they resume")
}

// findTableServer returns a worker to which listings are forwarded.
func (s *peakScript) findTableServer() (viewServer *worker) {
	s.applyEffect(effectDrop, func(message *transit) bool {
		if message.envelope != nil && message.envelope.Method == "slice" && message.envelope.Kind == peer.KindRequest {
			viewServer = message.to
		}
		return false
	})
	s.wait(time.Second)
	return viewServer
}

func TestPeakListingsWaitForReopenedViews(t *testing.T) {
	s := startPeakScript(t)
	s.crash(false, s.findTableServer())
	if cost := s.measureRequests("the view server of a table crashes", 5*time.Second); cost.messageCounts["recall"] > 0.05 {
		t.Error("expected at most 0.05 recall messages per request")
	}
	s.expectBranch("reopening_awaited")
}

func TestPeakListingsDoNotWaitForADrain(t *testing.T) {
	s := startPeakScript(t)
	drained := s.findTableServer()
	drained.process.drain()
	s.measureRequests("the view server of a table drains", 5*time.Second)
	if count := s.branchCounts["reopening_awaited"]; count > 0 || s.isMember(drained) {
		t.Errorf("%d listings waited for a reopening, and the server is a member: %t, expected 0 and false", count, s.isMember(drained))
	}
}

func TestPeakViewsMoveAfterJoinersHaveTheirPartitions(t *testing.T) {
	s := startPeakScript(t)
	s.crash(false, s.getZone(1)...)
	s.measureRequests("a zone crashes", 10*time.Second)
	s.measureRequests("afterwards", 20*time.Second)
	s.startWorkers(s.getZone(1))
	s.measureRequests("it restarts", 20*time.Second)
	if count := s.branchCounts["view_moved"]; count > 0 {
		t.Errorf("%d views moved to joiners within a staleness, expected 0 while those fetch their partitions", count)
	}
	s.measureRequests("views move", 50*time.Second)
	s.expectBranch("view_moved")
}

package simulation

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

var ringSizes = flag.String("ring-sizes", "8,300", "the comma-separated numbers of workers in the scale tests")

func runAtScale(t *testing.T, test func(t *testing.T, workerCount int)) {
	t.Helper()
	t.Parallel()
	for text := range strings.SplitSeq(*ringSizes, ",") {
		workerCount, err := strconv.Atoi(text)
		if err != nil || workerCount < 8 {
			t.Fatalf("-ring-sizes has %q, expected a number from 8 on", text)
		}
		t.Run(text, func(t *testing.T) { test(t, workerCount) })
	}
}

// cost is what the cluster sent during one step.
type cost struct {
	elapsed                                time.Duration
	epochCount, linkCount                  int
	membershipCount, peerCount             int
	getCount, putCount, objectRequestCount int
}

func (c cost) String() string {
	return fmt.Sprintf("%v, %d epochs, %d ring puts, %d ring gets, %d membership messages over %d links",
		c.elapsed, c.epochCount, c.putCount, c.getCount, c.membershipCount, c.linkCount)
}

func (s *script) measure(step func()) cost {
	startedAt, epochCount := s.now, len(s.store.epochTimes)
	s.traffic = traffic{links: map[[2]int]bool{}}
	step()
	requests := s.traffic.storeRequests
	c := cost{
		elapsed: s.now - startedAt, epochCount: len(s.store.epochTimes) - epochCount, linkCount: len(s.traffic.links),
		peerCount: s.traffic.peerMessages, getCount: requests[storeGetDocument], putCount: requests[storePutDocument],
		objectRequestCount: requests[storeHead] + requests[storeList] + requests[storeMutation],
	}
	for _, count := range s.traffic.membershipMessages {
		c.membershipCount += count
	}
	return c
}

// expectSyncAnnouncements requires exactly one call per other worker for each of the syncCount prefix syncs in the last
// measure, and returns the number of their messages.
func (s *script) expectSyncAnnouncements(syncCount int) (messageCount int) {
	s.t.Helper()
	messageCount = 2 * (len(s.workers) - 1) * syncCount
	if s.traffic.syncAnnouncements != messageCount {
		s.t.Errorf("%d prefix syncs took %d announcement messages, expected %d", syncCount, s.traffic.syncAnnouncements, messageCount)
	}
	return messageCount
}

func TestScaleOfRingChanges(t *testing.T) {
	skipIfShort(t)
	runAtScale(t, func(t *testing.T, workerCount int) {
		s := newStoppedScript(t, 1, newProductionConfig(workerCount))
		tenth := s.workers[:max(workerCount/10, 2)]
		startWithin := func(workers []*worker, window time.Duration) func() {
			return func() {
				for _, w := range workers[1:] {
					s.schedule(nil, s.drawDuration(0, window), func() { s.startProcess(w) })
				}
				s.startProcess(workers[0])
				s.wait(window)
			}
		}
		for _, step := range []struct {
			name                          string
			action                        func()
			timeout                       time.Duration
			maxEpochCount, linksPerWorker int
		}{
			{"all start", startWithin(s.workers, 0), 15 * time.Second, 6, 30},
			{"idle for 10 s", func() { s.wait(10 * time.Second) }, 0, 0, 12},
			{"one crashes", func() { s.crash(false, s.workers[0]) }, 1200 * time.Millisecond, 1, 18},
			{"one joins", startWithin(s.workers[:1], 0), time.Second, 1, 12},
			{"one loses power", func() { s.crash(true, s.workers[1]) }, 2500 * time.Millisecond, 1, 18},
			{"one drains", func() { s.workers[0].process.drain() }, time.Second, 1, 12},
			{"two join", startWithin(s.workers[:2], 0), 2 * time.Second, 2, 21},
			{"a tenth loses power", func() { s.crash(true, tenth...) }, 2500 * time.Millisecond, 1, 25},
			{"a tenth joins within 5 s", startWithin(tenth, 5*time.Second), 2 * time.Second, 20, 60},
			{"a tenth crashes", func() { s.crash(false, tenth...) }, 1200 * time.Millisecond, 1, 25},
			{"a tenth joins", startWithin(tenth, 0), 3 * time.Second, 3, 20},
			{"all restart", func() { s.crash(false, s.workers...); s.startWorkers(s.workers) }, 15 * time.Second, 6, 60},
		} {
			c := s.measure(func() {
				step.action()
				s.wait(time.Millisecond)
				s.waitUntil("the ring converges after: "+step.name, step.timeout, s.isConverged)
			})
			t.Logf("%-25s %v", step.name, c)
			if c.epochCount > step.maxEpochCount || c.linkCount > step.linksPerWorker*workerCount {
				t.Errorf("%s: expected at most %d epochs and %d links per worker", step.name, step.maxEpochCount, step.linksPerWorker)
			}
			s.wait(3 * time.Second)
		}
	})
}

func TestScaleOfMessagesPerOperation(t *testing.T) {
	longtest.Require(t)
	runAtScale(t, func(t *testing.T, workerCount int) {
		s := newScript(t, workerCount)
		keys, query := s.addObjects("d/", 900), newQuery("d/", "")
		unlisted := s.addKey("e/k")
		for _, step := range []struct {
			name     string
			action   func()
			maxCount int
		}{
			{"stat, miss", func() { s.stat(unlisted) }, 9},
			{"stat, hit", func() { s.stat(unlisted) }, 0},
			{"write outside any view", func() { s.putThrough(unlisted) }, 0},
			{"listing page, cold", func() {
				s.list(query)
				s.wait(time.Duration(workerCount) * 2 * time.Millisecond) // counts its second report too
			}, 15},
			{"listing page, cached", func() { s.list(query) }, 0},
			{"stat answered by a view", func() { s.stat(keys[0]) }, 8},
			{"write inside a view", func() { s.putThrough(keys[1]) }, 10},
			{"page with one dirty key", func() { s.list(query) }, 8},
			{"sync of a path", func() { s.finish(s.start(s.newSync(keys[2], true))) }, 8},
			{"prefix sync with 5 sharers", func() { s.finish(s.start(s.newPrefixSync("d/"))) }, 24},
			{"prefix sync without views", func() { s.finish(s.start(s.newPrefixSync("e/"))) }, 10},
		} {
			var elapsed time.Duration
			c := s.measure(func() {
				startedAt := s.now
				step.action()
				elapsed = s.now - startedAt
				s.wait(settleTime + time.Duration(workerCount)*2*time.Millisecond) // includes the demand report of a miss
			})
			t.Logf("%-26s %5d peer messages, %d store requests, %v", step.name, c.peerCount, c.objectRequestCount, elapsed)
			syncCount := 0
			if strings.HasPrefix(step.name, "prefix sync") {
				syncCount = 1
			}
			if c.peerCount-s.expectSyncAnnouncements(syncCount) > step.maxCount {
				t.Errorf("%s: expected at most %d peer messages besides announcements", step.name, step.maxCount)
			}
		}
	})
}

func TestScaleOfPlacement(t *testing.T) {
	runAtScale(t, func(t *testing.T, workerCount int) {
		const pathsPerWeight = 2000
		var document ring.Document
		totalWeight := 0
		for index := range workerCount {
			weight := 1 + index%10/9 // every tenth worker is twice as large
			document.Members = append(document.Members, ring.Member{ID: fmt.Sprintf("ringcache-%d", index), Weight: weight})
			totalWeight += weight
		}
		before := ring.New(document)
		document.Members = append(slices.Clone(document.Members), ring.Member{ID: "joiner", Weight: 1})
		after, pathCount := ring.New(document), pathsPerWeight*totalWeight
		counts, movedCount := make([]int, workerCount), 0
		for index := range pathCount {
			hash := object.Path(bucket + "/train/" + strconv.Itoa(index) + ".jpg").Hash()
			owner := before.GetOwnerIndex(hash)
			counts[owner]++
			if after.GetOwnerIndex(hash) != owner {
				movedCount++
			}
		}
		var largestShare float64
		for index, count := range counts {
			largestShare = max(largestShare, float64(count)/float64(pathsPerWeight*document.Members[index].Weight))
		}
		movedShare := float64(movedCount*workerCount) / float64(pathCount)
		t.Logf("%d paths: the largest share is %.3f times its weight, and a join moves %.3f/N", pathCount, largestShare, movedShare)
		if largestShare > 1.15 || movedShare > 1.2 {
			t.Error("expected at most 1.15 and 1.2/N")
		}
	})
}

package simulation

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// The defaults are small enough for every test run. The overload of the store needs 40 pages per worker, of 100 keys or more.
var (
	loadWorkerCount = flag.Int("load-workers", 20, "the number of workers in the load tests")
	loadPageCount   = flag.Int("load-pages", 400, "the number of store pages in use in the load tests")
	loadPageSize    = flag.Int("load-page-size", 15, "the number of keys in a store page in the load tests")
	loadSeed        = flag.Uint64("load-seed", 1, "the seed of the load tests")
	printsTimeline  = flag.Bool("load-timeline", false, "log every second of the load tests")
)

// The load tests keep the proportions of 12,000 pages in use, 15,000 clients in a closed loop, a store limit of 3,500
// requests/s, and one read of each file in 12 s.
const (
	clientsPerPage     = 15000.0 / 12000
	requestRatePerPage = 3500.0 / 12000
	fileReadInterval   = 12 * time.Second
	// routerRetryTimeout is how long a client repeats a request whose worker is unreachable or is not the owner.
	routerRetryTimeout = 30 * time.Second
)

// loadScript is a cluster whose clients stat random files of one prefix, which the store throttles.
type loadScript struct {
	*script
	ring      *ring.Ring
	thinkTime time.Duration
	// slowestRead and the counts cover the reads that have ended since the last reset.
	slowestRead            time.Duration
	readCount, failedCount int
}

func startLoadScript(t *testing.T) *loadScript {
	t.Helper()
	c := newProductionConfig(*loadWorkerCount)
	c.node.StorePageSize, c.networkLatency, c.storeLatency = *loadPageSize, 5*time.Millisecond, 20*time.Millisecond
	s := &loadScript{script: startScript(t, *loadSeed, c)}
	for index := range *loadPageCount * *loadPageSize {
		path := object.NewPath(bucket, fmt.Sprintf("d/%05d/%03d", index/1000, index%1000))
		stored := version{Fingerprint: object.Fingerprint{ETag: s.store.newETag()}}
		s.store.keys = append(s.store.keys, &keyHistory{key: path.Key(), path: path, versions: []version{stored}})
	}
	requestRate, clientCount := requestRatePerPage*float64(*loadPageCount), int(clientsPerPage*float64(*loadPageCount))
	s.store.rateLimit = rate.NewLimiter(rate.Limit(requestRate), int(requestRate))
	s.ring, s.thinkTime = s.getRing(), fileReadInterval*time.Duration(clientCount)/time.Duration(len(s.store.keys))
	for range clientCount {
		s.startClient()
	}
	s.expectRecovery("cold start", 100*time.Second)
	return s
}

func (s *loadScript) startClient() {
	var k *keyHistory
	var startedAt time.Duration
	var attemptCount int
	var startRead, sendRead func()
	finishRead := func(served object.Fingerprint, err error) {
		if err != nil {
			s.failedCount++
		} else {
			s.checkServed(k, served, startedAt, "stat")
		}
		s.readCount, s.slowestRead = s.readCount+1, max(s.slowestRead, s.now-startedAt)
		s.schedule(nil, s.drawDuration(s.thinkTime/2, s.thinkTime*3/2), startRead)
	}
	retryRead := func(err error) {
		if s.now-startedAt > routerRetryTimeout {
			finishRead(object.Fingerprint{}, err)
			return
		}
		if s.ring.Epoch != s.getEpoch() {
			s.ring = s.getRing()
		}
		attemptCount++
		s.schedule(nil, minRetryDelay<<min(attemptCount/2, 3), sendRead)
	}
	startRead = func() {
		k, startedAt, attemptCount = pick(s.random, s.store.keys...), s.now, 0
		sendRead()
	}
	sendRead = func() {
		w := s.workersByAddress[s.ring.GetOwner(k.path.Hash()).Address]
		// A removed worker holds requests until it has joined again. A router sends them to the new owner instead.
		if w.process == nil || w.process.node.Network.Ring == nil {
			retryRead(errConnection)
			return
		}
		if served, _, ok := w.process.node.Coherence.TryLookup(k.path, w.clock.read(s.now)); ok {
			finishRead(served, nil)
			return
		}
		var served object.Fingerprint
		s.callWorker(w, operation{name: "stat", path: k.path, serve: func(p *process, reply func(error, func(time.Duration))) {
			p.node.Coherence.Lookup(k.path, nil, storescheduler.Priority{}, func(version object.Fingerprint, _ object.StorageClass, _ storescheduler.Payload, err error) {
				reply(err, func(time.Duration) { served = version })
			})
		}}, func(err error) {
			if errors.Is(err, errConnection) || errors.Is(err, object.ErrNotOwner) {
				retryRead(err)
			} else {
				finishRead(served, err)
			}
		})
	}
	s.schedule(nil, s.drawDuration(0, time.Second), startRead)
}

// measureReads applies the load for duration and logs the figures. It returns the number of failed reads, and whether
// the last second had 90% of the full throughput.
func (s *loadScript) measureReads(name string, duration time.Duration) (failedCount int, hasRecovered bool) {
	s.t.Helper()
	fullReadCount, first := len(s.store.keys)/int(fileReadInterval.Seconds()), s.traffic
	describeTraffic := func(before traffic) string {
		return fmt.Sprintf("%d HEADs, %d LISTs, %d throttled", s.traffic.storeRequests[storeHead]-before.storeRequests[storeHead],
			s.traffic.storeRequests[storeList]-before.storeRequests[storeList], s.traffic.throttledRequests-before.throttledRequests)
	}
	var slowestRead, recoveryTime time.Duration
	for elapsed := time.Second; elapsed <= duration; elapsed += time.Second {
		before := s.traffic
		s.slowestRead, s.readCount, s.failedCount = 0, 0, 0
		s.wait(time.Second)
		if s.readCount < fullReadCount*9/10 {
			recoveryTime = elapsed
		}
		slowestRead, failedCount = max(slowestRead, s.slowestRead), failedCount+s.failedCount
		if *printsTimeline {
			s.t.Logf("%4.0f s: %3d%% of the reads, slowest %4.1f s, %s", elapsed.Seconds(), 100*s.readCount/fullReadCount, s.slowestRead.Seconds(), describeTraffic(before))
		}
	}
	s.t.Logf("%s: slowest read %.1f s, %d failed, recovered after %v, %s", name, slowestRead.Seconds(), failedCount, recoveryTime, describeTraffic(first))
	return failedCount, recoveryTime < duration
}

func (s *loadScript) expectRecovery(name string, duration time.Duration) {
	s.t.Helper()
	if failedCount, hasRecovered := s.measureReads(name, duration); failedCount > 0 || !hasRecovered {
		s.t.Errorf("%s: expected no failed read, and the full throughput within %v", name, duration)
	}
}

func TestLoadWithSimultaneousFailures(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	s := startLoadScript(t)
	tenth := s.workers[:len(s.workers)/10]
	s.crash(false, tenth...)
	s.expectRecovery("a tenth crashes", 45*time.Second)
	s.startWorkers(tenth)
	s.expectRecovery("they restart", 60*time.Second)

	isolated := s.workers[len(s.workers)-max(len(s.workers)/60, 2):]
	repair := s.applyEffect(effectDrop, matchCut(isolated...))
	if failedCount, _ := s.measureReads("a partition", 15*time.Second); failedCount > 0 {
		t.Errorf("%d reads failed during the partition, expected none", failedCount)
	}
	repair()
	for index, w := range s.workers[len(tenth):][:10] {
		s.schedule(nil, time.Duration(index)*4*time.Second, func() { w.process.drain() })
		s.schedule(nil, time.Duration(index)*4*time.Second+2*time.Second, func() {
			if w.process != nil {
				w.process.exit()
			}
			s.startProcess(w)
		})
	}
	s.expectRecovery("it heals, and 10 workers restart in turn", 70*time.Second)
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// limitMessageRate has each worker handle at most one message of coherence in each interval, in their order of arrival.
// That stands for a worker that is short of CPU time, whose heartbeats still run first.
func (s *script) limitMessageRate(interval time.Duration) {
	for _, w := range s.workers {
		queue := s.addLinkFault(&linkFault{effect: effectHold, matches: func(t *transit) bool { return t.envelope != nil && t.to == w }})
		var deliverNext func()
		deliverNext = func() {
			s.schedule(nil, interval, deliverNext)
			if len(queue.held) > 0 {
				deliver := queue.held[0]
				queue.held = queue.held[1:]
				deliver()
			}
		}
		deliverNext()
	}
}

// callerPool sends requests at a fixed rate, and omits those for which all of its callers are busy.
type callerPool struct {
	busyCount, successCount, failureCount int
}

func (s *script) startCallerPool(rate, callerCount int, newOperation func() operation) *callerPool {
	pool, placement := new(callerPool), s.getRing()
	var sendNext func()
	sendNext = func() {
		s.schedule(nil, time.Second/time.Duration(rate), sendNext)
		if pool.busyCount == callerCount {
			return
		}
		pool.busyCount++
		o := newOperation()
		s.callWorker(s.workersByAddress[placement.GetOwner(o.hash).Address], o, func(err error) {
			pool.busyCount--
			if err == nil {
				pool.successCount++
			} else {
				pool.failureCount++
			}
		})
	}
	sendNext()
	return pool
}

// The workers have time for the messages of this load while they are warm, but not for those of its misses.
func TestCongestedRingRecoversFromColdStartAndPrefixSync(t *testing.T) {
	skipIfShort(t)
	for _, listingRate := range []int{1, 30} {
		t.Run(fmt.Sprintf("%d listings a second", listingRate), func(t *testing.T) {
			t.Parallel()
			checkCongestionRecovery(t, listingRate)
		})
	}
}

func checkCongestionRecovery(t *testing.T, listingRate int) {
	const (
		workerCount, directoryCount, fileCount = 12, 100, 300
		statRate, callerCount                  = 2000, 1000
		messageInterval                        = 4 * time.Millisecond
		recoverySeconds, measuredSeconds       = 30, 15
	)
	c := newProductionConfig(workerCount)
	c.node.StorePageSize, c.storeLatency = fileCount, 20*time.Millisecond
	s := startScript(t, *loadSeed, c)
	for index := range directoryCount * fileCount {
		path := object.NewPath(bucket, fmt.Sprintf("d/%03d/%03d", index/fileCount, index%fileCount))
		stored := version{Fingerprint: object.Fingerprint{ETag: s.store.newETag()}}
		s.store.keys = append(s.store.keys, &keyHistory{key: path.Key(), path: path, versions: []version{stored}})
	}
	s.limitMessageRate(messageInterval)
	stats := s.startCallerPool(statRate, callerCount, func() operation { return s.newStat(pick(s.random, s.store.keys...), false) })
	listings := s.startCallerPool(listingRate, callerCount, func() operation {
		return s.newFirstPage(newQuery(fmt.Sprintf("d/%03d/", s.random.IntN(directoryCount)), "/"))
	})
	expectRecovery := func(trigger string) {
		s.wait(recoverySeconds * time.Second)
		stats.successCount = 0
		s.wait(measuredSeconds * time.Second)
		servedPercent, failureCount := 100*stats.successCount/(statRate*measuredSeconds), stats.failureCount+listings.failureCount
		if servedPercent < 80 || failureCount > 0 {
			t.Fatalf("after %s: %d%% of the stats were served and %d requests failed, expected at least 80%% and 0", trigger, servedPercent, failureCount)
		}
	}
	expectRecovery("a cold start")
	s.finish(s.start(s.newPrefixSync("d/")))
	expectRecovery("a prefix sync")
}

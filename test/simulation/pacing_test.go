package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// limitEventRate has w handle *rate peer messages and store responses a second. As in package nodehost, polls and bulletins
// have their own queue, which gets half of the turns.
func (s *script) limitEventRate(w *worker, rate *int) {
	addQueue := func(matches func(*transit) bool) *linkFault {
		return s.addLinkFault(&linkFault{effect: effectHold, matches: func(t *transit) bool { return t.to == w && matches(t) }})
	}
	queues := []*linkFault{
		addQueue(func(t *transit) bool {
			return t.envelope != nil && (t.envelope.Method == "poll" || t.envelope.Method == "relay")
		}),
		addQueue(func(t *transit) bool {
			return t.envelope != nil || (t.from == nil && t.path != "" && (t.storeOperation == storeList || t.storeOperation == storeHead))
		}),
	}
	var deliverNext func()
	deliverNext = func() {
		s.schedule(nil, time.Second/time.Duration(*rate), deliverNext)
		queues[0], queues[1] = queues[1], queues[0]
		for _, queue := range queues {
			if len(queue.held) > 0 {
				deliver := queue.held[0]
				queue.held = queue.held[1:]
				deliver()
				return
			}
		}
	}
	deliverNext()
}

// One worker is so slow for a period that its views expire. Afterwards it has time for many times its warm load, but not for
// the misses in those views.
func TestRingRecoversFromOneSaturatedViewServer(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	const (
		workerCount, directoryCount, fileCount = 30, 600, 100
		statRate, callerCount, normalEventRate = 10000, 3000, 150
	)
	c := newProductionConfig(workerCount)
	c.node.StorePageSize, c.storeLatency = 20, 20*time.Millisecond
	s := startScript(t, *loadSeed, c)
	for index := range directoryCount * fileCount {
		path := object.NewPath(bucket, fmt.Sprintf("d/%03d/%03d", index/fileCount, index%fileCount))
		stored := version{Fingerprint: object.Fingerprint{ETag: s.store.newETag()}}
		s.store.keys = append(s.store.keys, &keyHistory{key: path.Key(), path: path, versions: []version{stored}})
	}
	stats := s.startCallerPool(statRate, callerCount, func() operation { return s.newStat(pick(s.random, s.store.keys...), false) })
	s.wait(40 * time.Second)
	eventRate := normalEventRate
	s.limitEventRate(s.workers[3], &eventRate)
	s.wait(20 * time.Second)
	eventRate = normalEventRate / 10
	s.wait(30 * time.Second)
	eventRate = normalEventRate
	var percents []int
	totalFailureCount := 0
	for range 12 {
		stats.successCount, stats.failureCount = 0, 0
		s.wait(10 * time.Second)
		percents, totalFailureCount = append(percents, 10*stats.successCount/statRate), totalFailureCount+stats.failureCount
	}
	t.Logf("%d failed stats, and these percents of the rate in each 10 s: %v", totalFailureCount, percents)
	if last := percents[len(percents)-1]; last < 95 || stats.failureCount > 0 {
		t.Errorf("the last 10 s served %d%% of the stats and %d failed, expected at least 95%% and 0", last, stats.failureCount)
	}
}

// missScript has an owner whose misses all fall in one view of another worker.
type missScript struct {
	*script
	owner, server *worker
	directory     string
	// sentCalls has the fetches and revocations from the owner to the server, in order of their first transmission.
	sentCalls []*peer.Envelope
}

func startMissScript(t *testing.T) *missScript {
	t.Helper()
	s := &missScript{script: newScript(t, 3)}
	s.owner, s.server = s.workers[0], s.workers[1]
	s.directory = s.findDirectoryServedBy(s.server)
	listed := s.addKeyOwnedBy(s.directory, s.owner)
	s.putDirectly(listed)
	s.list(newQuery(s.directory, ""))
	s.stat(listed)
	s.applyEffect(effectDrop, func(t *transit) bool {
		if e := t.envelope; e != nil && t.from == s.owner && e.Kind == peer.KindRequest && !e.IsRepeated && (e.Method == "fetch" || e.Method == "revoke") {
			s.sentCalls = append(s.sentCalls, e)
		}
		return false
	})
	return s
}

// startMisses stats ten new keys a second, and returns the last.
func (s *missScript) startMisses(count int) (last *keyHistory, calls []*call) {
	for index := range count {
		last = s.addKeyOwnedBy(fmt.Sprintf("%snew-%03d-", s.directory, index), s.owner)
		s.putDirectly(last)
		calls = append(calls, s.startAt(s.owner, s.newStat(last, false)))
		s.wait(100 * time.Millisecond)
	}
	return last, calls
}

// The first calls reach their deadlines meanwhile, which does not take them out of the server's queue.
func TestScriptMissesWaitAtTheirOwnerForABackloggedServer(t *testing.T) {
	s := startMissScript(t)
	s.wait(20 * time.Second) // The later misses find the replica expired, and also fetch.
	release := s.hold(func(t *transit) bool { return t.envelope != nil && t.to == s.server })
	last, calls := s.startMisses(250)
	s.wait(3 * time.Second)
	sentCount := len(s.sentCalls)
	if sentCount > 15 {
		t.Fatalf("%d calls were sent to a server that reads none, expected at most the 15 of the first second", sentCount)
	}
	s.expectBranch("call_paced")
	release()
	s.finish(calls[len(calls)-100:]...)
	if first := fmt.Sprint(s.sentCalls[sentCount].Body); !strings.Contains(first, last.key) {
		t.Errorf("the first call after the backlog is %s, expected the revocation of the newest miss, %q", first, last.key)
	}
}

func TestScriptWaitingHandlersAreNoBacklog(t *testing.T) {
	const missCount = 50
	s := startMissScript(t)
	release := s.hold(func(t *transit) bool { return t.envelope != nil && t.from == s.server && t.envelope.Method != "ping" })
	_, calls := s.startMisses(missCount)
	s.wait(3 * time.Second)
	if len(s.sentCalls) < missCount {
		t.Errorf("%d calls were sent for %d misses, expected at least one each while the server answers pings", len(s.sentCalls), missCount)
	}
	release()
	s.finish(calls...)
}

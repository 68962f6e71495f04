package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// overlapScript runs the workload of `ringcache verify`: stats, writes, prefix syncs, and listings with many prefixes,
// starts and page sizes, all under one directory.
type overlapScript struct {
	*script
	keysByClass map[string][]*keyHistory
	overlapResult
}

type overlapResult struct {
	readCount int
	// slowestStableStat is among the keys that never change.
	slowestRead, slowestStableStat time.Duration
}

func startOverlapScript(t *testing.T, seed uint64) *overlapScript {
	c := newProductionConfig(5)
	c.networkLatency, c.listLatency = 5*time.Millisecond, 100*time.Millisecond
	s := &overlapScript{script: startScript(t, seed, c), keysByClass: map[string][]*keyHistory{}}
	for _, class := range []struct {
		name     string
		keyCount int
	}{{"hot", 12}, {"quiet", 48}, {"stable", 64}, {"wide", 1200}} {
		for index := range class.keyCount {
			key := fmt.Sprintf("v/%s/%04d", class.name, index)
			if index%8 == 0 {
				key += "/file"
			}
			s.keysByClass[class.name] = append(s.keysByClass[class.name], s.addKey(key))
		}
		s.putDirectly(s.keysByClass[class.name]...)
	}
	for range 48 {
		s.runClient(40*time.Millisecond, s.readRandomKey)
	}
	for range 6 {
		s.runClient(10*time.Millisecond, func(done func()) { s.statRandomKey("stable", done) })
	}
	for range 12 {
		s.runClient(160*time.Millisecond, s.writeRandomKey)
	}
	s.measure("warm-up", func() { s.wait(4 * time.Second) })
	return s
}

func (s *overlapScript) measure(name string, run func()) overlapResult {
	s.overlapResult = overlapResult{}
	before := s.traffic.storeRequests
	run()
	after := s.traffic.storeRequests
	s.t.Logf("%s: %d reads, slowest %v, slowest stable stat %v, %d HEADs, %d LISTs", name, s.readCount, s.slowestRead,
		s.slowestStableStat, after[storeHead]-before[storeHead], after[storeList]-before[storeList])
	return s.overlapResult
}

func (s *overlapScript) measureStorePause() overlapResult {
	return s.measure("store pause", func() {
		release := s.hold(matchStore())
		s.wait(5 * time.Second)
		release()
		s.wait(6 * time.Second)
	})
}

func (s *overlapScript) runClient(maxPause time.Duration, runStep func(done func())) {
	s.schedule(nil, s.drawDuration(0, maxPause), func() { runStep(func() { s.runClient(maxPause, runStep) }) })
}

func (s *overlapScript) sendRead(o operation, done func(elapsed time.Duration)) {
	startedAt := s.now
	(&router{s: s.simulation, ring: s.getRing()}).route(o, s.now+time.Minute, func(err error) {
		if err != nil {
			s.failf("a %s of %s failed: %v", o.name, o.path, err)
			return
		}
		s.readCount, s.slowestRead = s.readCount+1, max(s.slowestRead, s.now-startedAt)
		done(s.now - startedAt)
	})
}

func (s *overlapScript) statRandomKey(class string, done func()) {
	s.sendRead(s.newStat(pick(s.random, s.keysByClass[class]...), false), func(elapsed time.Duration) {
		if class == "stable" {
			s.slowestStableStat = max(s.slowestStableStat, elapsed)
		}
		done()
	})
}

func (s *overlapScript) readRandomKey(done func()) {
	class := pick(s.random, "hot", "wide", "wide", "quiet", "quiet", "stable", "stable", "stable")
	if !s.drawChance(0.04) {
		s.statRandomKey(class, done)
		return
	}
	directory := "v/" + class + "/"
	request := newQuery(pick(s.random, directory, directory, directory, directory+"0", "v/"), pick(s.random, "", "/"))
	request.MaxKeys = pick(s.random, 1, 3, 7, 100, object.StorePageSize)
	if class != "wide" && s.drawChance(0.25) {
		request.StartAfter = pick(s.random, s.keysByClass[class]...).key
	}
	s.readPages(newListingPosition(request), 8, done)
}

func (s *overlapScript) readPages(position listingPosition, maxPageCount int, done func()) {
	o := s.newPageRead(position)
	s.sendRead(o, func(time.Duration) {
		if maxPageCount == 1 || o.reply.next.request.Token == "" {
			done()
		} else {
			s.readPages(o.reply.next, maxPageCount-1, done)
		}
	})
}

// writeRandomKey ignores errors, which a crash causes.
func (s *overlapScript) writeRandomKey(done func()) {
	k := pick(s.random, s.keysByClass[pick(s.random, "hot", "hot", "wide")]...)
	o := s.newMutation(k, pick(s.random, s.store.newETag(), object.ETag{}), object.WriteConditions{}, s.now+time.Minute)
	if s.drawChance(0.005) {
		o = s.newPrefixSync(k.key[:len(k.key)-1-s.random.IntN(4)])
	}
	s.callWorker(s.workersByAddress[s.getRing().GetOwner(o.hash).Address], o, func(error) { done() })
}

// The limits are those of the fault suite's long run, less the allowance for a busy machine.
func TestLoadOfOverlappingListingsWithFaults(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	s := startOverlapScript(t, 1)
	for range 4 {
		if result := s.measureStorePause(); result.slowestStableStat > 500*time.Millisecond {
			t.Errorf("a stat of an unchanged key took %v in a store pause, expected at most 500ms", result.slowestStableStat)
		}
	}
	result := s.measure("crash", func() {
		s.crash(false, s.workers[1])
		s.wait(4 * time.Second)
	})
	if result.slowestRead > 1500*time.Millisecond {
		t.Errorf("a read took %v in a crash, expected at most 1.5s", result.slowestRead)
	}
}

// A view that is superseded at once still has a watermark, with which the LISTs in progress compare their responses.
func TestOverlappingListingsLeaveNoKeyUncached(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed := uint64(1); seed <= 20; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if slowest := startOverlapScript(t, seed).measureStorePause().slowestStableStat; slowest > 500*time.Millisecond {
				t.Errorf("a stat of an unchanged key took %v in a store pause, expected at most 500ms", slowest)
			}
		})
	}
}

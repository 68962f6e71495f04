package simulation

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	storescheduler "github.com/loxbridge/ringcache/internal/store/scheduler"
)

// runClosedLoop keeps callerCount callers busy with the operations that newOperation returns, until isDone.
func (s *costScript) runClosedLoop(callerCount int, isDone func() bool, newOperation func(index int) operation) storeCost {
	s.t.Helper()
	before, members, firstIndex, startedAt := s.traffic.storeRequests, s.getRing(), s.startedCount, s.now
	runningCount := callerCount
	var startNext func(error)
	startNext = func(err error) {
		if err != nil {
			s.failf("an operation failed: %v", err)
		}
		if isDone() {
			runningCount--
			return
		}
		o := newOperation(s.startedCount)
		s.startedCount++
		s.callWorker(s.workersByAddress[members.GetOwner(o.hash).Address], o, startNext)
	}
	for range callerCount {
		startNext(nil)
	}
	s.runUntil(s.now+time.Hour, func() bool { return runningCount == 0 })
	s.wait(0)
	after := s.traffic.storeRequests
	cost := storeCost{s.startedCount - firstIndex, after[storeHead] - before[storeHead], after[storeList] - before[storeList]}
	s.t.Logf("%+v in %v", cost, s.now-startedAt)
	return cost
}

// statInClosedLoop has 8 callers stat random files.
func (s *costScript) statInClosedLoop(duration time.Duration, hint storescheduler.ObserveHint) storeCost {
	s.t.Helper()
	endAt := s.now + duration
	return s.runClosedLoop(8, func() bool { return s.now >= endAt }, func(int) operation { return s.newHintedStat(hint) })
}

// newHintedStat returns the stat of a random file.
func (s *costScript) newHintedStat(hint storescheduler.ObserveHint) operation {
	k := pick(s.random, s.keys...)
	return operation{name: "stat", path: k.path, hash: k.path.Hash(), serve: func(p *process, reply func(error, func(time.Duration))) {
		p.node.Coherence.Lookup(k.path, &hint, storescheduler.Priority{}, func(served object.Fingerprint, _ object.StorageClass, _ storescheduler.Payload, err error) {
			reply(err, func(arrivedAt time.Duration) { s.checkServed(k, served, arrivedAt, "stat") })
		})
	}}
}

func TestCostOfClosedLoop(t *testing.T) {
	for _, hint := range []storescheduler.ObserveHint{{IsLatencyBound: true}, {IsLatencyBound: true, IsCold: true}, {}} {
		t.Run(fmt.Sprintf("%+v", hint), func(t *testing.T) {
			// The misses alone are about one per page and period.
			s := newCostScriptWithPageSize(t, 3, 30, "count=300000,naming=sequential")
			s.statInClosedLoop(12*time.Second, hint)
			cost := s.statInClosedLoop(time.Second, hint)
			if hint.IsLatencyBound && !hint.IsCold {
				if cost.getPerThousand() > 50 {
					t.Errorf("%+v, expected at most 50 requests per 1,000", cost)
				}
			} else if cost.getRelativePrice() > 1.1 {
				t.Errorf("%+v costs %.2f times no cache, expected at most 1.1", cost, cost.getRelativePrice())
			}
		})
	}
}

func TestCostOfClosedLoopAfterAPause(t *testing.T) {
	s, hint := newCostScriptWithPageSize(t, 3, 30, "count=300000,naming=sequential"), storescheduler.ObserveHint{IsLatencyBound: true}
	s.statInClosedLoop(12*time.Second, hint)
	s.wait(35 * time.Second) // The views have expired, and are still published.
	s.statInClosedLoop(12*time.Second, hint)
	if cost := s.statInClosedLoop(time.Second, hint); cost.getPerThousand() > 50 {
		t.Errorf("%+v, expected at most 50 requests per 1,000", cost)
	}
}

// One prefix of a cold start on 300 workers has 5,000 pages and 75 callers. Their misses wait for busy workers from the third second.
func TestCostOfClosedLoopWhoseMissesSlowDown(t *testing.T) {
	const callerCount, firstMissTime, laterMissTime, hitTime = 75, 330 * time.Millisecond, 2 * time.Second, 100 * time.Millisecond
	s, hint := newCostScriptWithPageSize(t, 30, 30, "count=150000,naming=sequential"), storescheduler.ObserveHint{IsLatencyBound: true}
	s.config.listLatency = 600 * time.Millisecond
	slowFrom, endAt := s.now+2*time.Second, s.now+30*time.Second
	var startNext func()
	startNext = func() {
		o, startedAt := s.newHintedStat(hint), s.now
		s.callWorker(s.workersByAddress[s.getRing().GetOwner(o.hash).Address], o, func(err error) {
			if err != nil {
				s.failf("a stat failed: %v", err)
			}
			meanDelay := laterMissTime
			if s.now-startedAt < s.config.storeLatency/2 {
				meanDelay = hitTime
			} else if s.now < slowFrom {
				meanDelay = firstMissTime
			}
			if s.now < endAt {
				s.schedule(nil, time.Duration(s.random.Int64N(int64(2*meanDelay))), startNext)
			}
		})
	}
	for range callerCount {
		startNext()
	}
	s.wait(endAt - s.now)
	t.Logf("%d LISTs", s.traffic.storeRequests[storeList])
	if cost := s.statInClosedLoop(time.Second, hint); cost.getPerThousand() > 50 {
		t.Errorf("%+v, expected at most 50 requests per 1,000", cost)
	}
}

// planWalk returns the directories below prefix that a depth-first walk of keys lists. With checksFirst, it lists the
// subdirectories of each in descending order before it enters them, as Python's os.walk does on a mount.
func planWalk(prefix string, keys []*keyHistory, checksFirst bool) (directories []string) {
	var checked []string
	for len(keys) > 0 {
		name, _, isDirectory := strings.Cut(keys[0].key[len(prefix):], "/")
		if !isDirectory {
			break
		}
		child := prefix + name + "/"
		count := sort.Search(len(keys), func(index int) bool { return !strings.HasPrefix(keys[index].key, child) })
		directories = append(append(directories, child), planWalk(child, keys[:count], checksFirst)...)
		keys = keys[count:]
		if checksFirst {
			checked = append(checked, child)
		}
	}
	slices.Reverse(checked)
	return append(checked, directories...)
}

func TestCostOfColdWalk(t *testing.T) {
	for _, test := range []struct {
		layout                    string
		checksFirst               bool
		callerCount, maxListCount int
	}{
		{"count=24000,fanout=24,files=10", false, 1, 49},
		{"count=24000,fanout=10", false, 1, 49},
		{"count=24000,fanout=600,files=40", false, 1, 49},
		{"count=24000,fanout=600,files=40", false, 16, 75},
		{"count=24000,fanout=24,files=10", true, 1, 75},
		{"count=24000,fanout=10", true, 1, 75},
		{"count=300000,fanout=10,files=100", false, 1, 600},
	} {
		for _, workerCount := range []int{3, 30} {
			t.Run(fmt.Sprint(test, workerCount), func(t *testing.T) {
				s := newCostScript(t, workerCount, test.layout)
				directories := planWalk("d/", s.keys, test.checksFirst)
				s.list(newQuery("d/", "/"))
				cost := s.runClosedLoop(test.callerCount, func() bool { return s.startedCount == len(directories) }, func(index int) operation {
					return s.newFirstPage(newQuery(directories[index], "/"))
				})
				if cost.listCount > test.maxListCount {
					t.Errorf("%+v, expected at most %d LISTs", cost, test.maxListCount)
				}
			})
		}
	}
}

// Each rank reads its own slice in order, through a shuffle buffer of half a page.
func TestCostOfSlowReadersInManySlices(t *testing.T) {
	const rankCount, pageSize, bufferLength = 128, 500, 250
	s := newCostScriptWithPageSize(t, 3, pageSize, "count=2000000,naming=sequential")
	statNext := func(index int) operation {
		rank, step := index%rankCount, index/rankCount
		return s.newStat(s.keys[rank*len(s.keys)/rankCount+step/bufferLength*bufferLength+(step+rank)*77%bufferLength], false)
	}
	s.runOpenLoop(1000, 35*time.Second, statNext)
	if cost := s.runOpenLoop(1000, 2*time.Minute, statNext); cost.getPerThousand() > 28 {
		t.Errorf("%+v, expected at most 28 requests per 1,000", cost)
	}
}

// The stats are so many that the whole view would justify a LIST several times per second.
func TestCostOfSmallDirtyRangesInABusyView(t *testing.T) {
	const pageCount = 20
	s := newCostScript(t, 3, "count=20000,fanout=2000,files=10")
	s.runOpenLoop(2000, 30*time.Second, s.statUniformly)
	cost := s.runOpenLoop(2000, 20*time.Second, func(index int) operation {
		if index%1000 > 0 {
			return s.statUniformly(index)
		}
		key := pick(s.random, s.keys...).key
		return s.newPrefixSync(key[:strings.LastIndexByte(key, '/')+1])
	})
	if cost.listCount > 5*pageCount {
		t.Errorf("%+v, expected at most %d LISTs", cost, 5*pageCount)
	}
}

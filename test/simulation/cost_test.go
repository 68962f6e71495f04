package simulation

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// These tests count the store requests of access patterns, with S3's page size and request rate.

type costScript struct {
	*script
	keys []*keyHistory
	// startedCount is the number of operations so far.
	startedCount int
}

// newCostScript returns a cluster in front of a procedural dataset of old files.
func newCostScript(t *testing.T, workerCount int, specText string) *costScript {
	t.Helper()
	return newCostScriptWithPageSize(t, workerCount, object.StorePageSize, specText)
}

func newCostScriptWithPageSize(t *testing.T, workerCount, pageSize int, specText string) *costScript {
	t.Helper()
	c := newProductionConfig(workerCount)
	c.node.StorePageSize = pageSize
	return newCostScriptWithConfig(t, c, specText)
}

func newCostScriptWithConfig(t *testing.T, c config, specText string) *costScript {
	t.Helper()
	if !longtest.IsFullSize() {
		t.Skip("the dataset is large: set -tags long, without -short, to run it")
	}
	t.Parallel()
	c.storeLatency = 20 * time.Millisecond
	s := &costScript{script: startScript(t, 1, c)}
	s.store.rateLimit = rate.NewLimiter(3500, 3500)
	spec, err := dataset.ParseSpec("prefix=d/,size=1," + specText)
	if err != nil {
		t.Fatal(err)
	}
	spec.Bucket = bucket
	files, err := dataset.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	for index := range files.Count {
		path, stored := files.Path(index), object.Fingerprint{ETag: s.store.newETag(), LastModified: 1}
		s.keys = append(s.keys, &keyHistory{key: path.Key(), path: path, versions: []version{{Fingerprint: stored}}})
	}
	s.store.keys = s.keys
	return s
}

type storeCost struct {
	operationCount, headCount, listCount int
}

func (c storeCost) getPerThousand() float64 {
	return 1000 * float64(c.headCount+c.listCount) / float64(c.operationCount)
}

// getRelativePrice compares the price at S3 with that of one HEAD per operation.
func (c storeCost) getRelativePrice() float64 {
	return (float64(c.headCount) + 12.5*float64(c.listCount)) / float64(c.operationCount)
}

// runOpenLoop starts the operations that newOperation returns, at a fixed rate per second.
func (s *costScript) runOpenLoop(operationRate int, duration time.Duration, newOperation func(index int) operation) storeCost {
	s.t.Helper()
	before, members, count := s.traffic.storeRequests, s.getRing(), int(duration.Seconds()*float64(operationRate))
	for range count {
		o := newOperation(s.startedCount)
		s.callWorker(s.workersByAddress[members.GetOwner(o.hash).Address], o, func(err error) {
			if err != nil {
				s.failf("a %s of %s failed: %v", o.name, o.path, err)
			}
		})
		s.startedCount++
		s.runUntil(s.now+time.Second/time.Duration(operationRate), nil)
	}
	s.wait(0)
	after := s.traffic.storeRequests
	cost := storeCost{count, after[storeHead] - before[storeHead], after[storeList] - before[storeList]}
	viewCount := 0
	for _, w := range s.workers {
		viewCount += w.process.node.Coherence.GetStats().ViewCount
	}
	s.t.Logf("%+v, %.1f per 1,000, %d views", cost, cost.getPerThousand(), viewCount)
	return cost
}

func (s *costScript) statUniformly(int) operation { return s.newStat(pick(s.random, s.keys...), false) }

func TestCostOfRefreshesIsNearItsLowerBound(t *testing.T) {
	for _, workerCount := range []int{3, 30} {
		for _, naming := range []string{"fanout=1000", "naming=hashed"} {
			t.Run(fmt.Sprint(workerCount, ",", naming), func(t *testing.T) {
				const pageCount, periodCount = 200, 10
				s := newCostScript(t, workerCount, fmt.Sprint("count=", pageCount*1000, ",", naming))
				s.runOpenLoop(2000, 10*time.Second, s.statUniformly)
				cost := s.runOpenLoop(300, periodCount*30*time.Second, s.statUniformly)
				if limit := pageCount * periodCount * 5 / 4; cost.headCount+cost.listCount > limit {
					t.Errorf("%+v, expected at most %d requests", cost, limit)
				}
			})
		}
	}
}

func TestCostOfSparseStatsIsNearThatOfNoCache(t *testing.T) {
	for density, maxPrice := range map[int]float64{1: 1.1, 3: 1.1, 6: 2, 9: 2, 30: 0.6} {
		t.Run(fmt.Sprint(density, " per page"), func(t *testing.T) {
			s := newCostScript(t, 3, "count=300000,fanout=1000")
			cost := s.runOpenLoop(10*density, 5*time.Minute, s.statUniformly)
			if cost.getPerThousand() > 1020 || cost.getRelativePrice() > maxPrice {
				t.Errorf("%+v costs %.2f times no cache, expected at most 1,020 per 1,000 and %v times", cost, cost.getRelativePrice(), maxPrice)
			}
		})
	}
}

func TestCostOfOrderedScans(t *testing.T) {
	for _, naming := range []string{"naming=sequential", "fanout=1000", "naming=hashed"} {
		for _, stride := range []int{1, 20, -1, -20} {
			t.Run(fmt.Sprint(naming, ",", stride), func(t *testing.T) {
				const operationCount = 24_000
				s := newCostScript(t, 3, fmt.Sprint("count=", operationCount*max(stride, -stride)*3/2, ",", naming))
				statNext := func(index int) operation { return s.newStat(s.keys[(len(s.keys)+(index+1)*stride)%len(s.keys)], false) }
				s.runOpenLoop(2000, 3*time.Second, statNext)
				cost := s.runOpenLoop(2000, 9*time.Second, statNext)
				if cost.getPerThousand() > 50 {
					t.Errorf("%+v after the first 3 s, expected at most 50 requests per 1,000", cost)
				}
			})
		}
	}
}

func TestCostOfSkewedDirectoryListings(t *testing.T) {
	s := newCostScript(t, 10, "count=200000,fanout=10")
	listSkewed := func(int) operation {
		rank := int(math.Pow(float64(len(s.keys)/10), s.random.Float64()))
		key := s.keys[rank*7919*10%len(s.keys)].key
		return s.newFirstPage(newQuery(key[:strings.LastIndexByte(key, '/')+1], "/"))
	}
	s.runOpenLoop(1000, 30*time.Second, listSkewed)
	if cost := s.runOpenLoop(1000, time.Minute, listSkewed); cost.getPerThousand() > 10 {
		t.Errorf("%+v, expected at most 10 requests per 1,000", cost)
	}
}

func TestCostOfColdStartEndsInSeconds(t *testing.T) {
	s := newCostScript(t, 3, "count=1000000,fanout=1000")
	for range 2 {
		for range 6 {
			s.runOpenLoop(10_000, time.Second/2, s.statUniformly)
		}
		if cost := s.runOpenLoop(10_000, time.Second, s.statUniformly); cost.getPerThousand() > 50 {
			t.Errorf("%+v in the fourth second, expected at most 50 requests per 1,000", cost)
		}
		s.runOpenLoop(10_000, 6*time.Second, s.statUniformly)
		s.wait(75 * time.Second)
	}
}

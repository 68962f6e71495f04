package readahead

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// The model lists keys that each stand for 50 real ones, so 100,000 of them take the LISTs of 5 million.
const (
	modelKeyCount = 100_000
	modelPageSize = 20
	pageLatency   = 200 * time.Millisecond
	emptyLatency  = 30 * time.Millisecond
)

type modelEvent struct {
	time clock.Time
	run  func()
}

// listingModel is one client, the view servers and the store, in virtual time.
type listingModel struct {
	keys      []string
	planner   *Planner
	now       clock.Time
	events    []modelEvent
	views     map[string]*modelView
	listCount int
	// slowdown multiplies the store's latency.
	slowdown time.Duration
}

type modelView struct {
	result      Result
	isInstalled bool
	waiters     []func()
}

func (m *listingModel) schedule(delay time.Duration, run func()) {
	event := modelEvent{m.now.Add(delay), run}
	index := sort.Search(len(m.events), func(i int) bool { return m.events[i].time > event.time })
	m.events = slices.Insert(m.events, index, event)
}

func (m *listingModel) open(task Task, done func(Result)) {
	view := m.views[task.Start]
	if view == nil {
		view = &modelView{}
		m.views[task.Start] = view
		latency := m.list(task, &view.result)
		view.result.Age = latency * m.slowdown
		m.schedule(view.result.Age, func() {
			view.isInstalled = true
			for _, waiter := range view.waiters {
				waiter()
			}
		})
	}
	if view.isInstalled {
		m.schedule(0, func() { done(view.result) })
	} else {
		view.waiters = append(view.waiters, func() { done(view.result) })
	}
}

func (m *listingModel) list(task Task, result *Result) (latency time.Duration) {
	rest := m.keys[sort.SearchStrings(m.keys, task.Start+"\x00"):]
	var keys []string
	for range task.PageLimit {
		page := rest[:min(modelPageSize, len(rest))]
		m.listCount++
		latency += emptyLatency + (pageLatency-emptyLatency)*time.Duration(len(page))/modelPageSize
		keys, rest, result.End = append(keys, page...), rest[len(page):], ""
		if len(rest) > 0 {
			result.End = page[len(page)-1]
		}
		if !object.IsEarlierEnd(result.End, task.End) {
			result.End = task.End
			break
		}
	}
	result.SampleKeys = slices.DeleteFunc(keys, func(key string) bool { return object.IsEarlierEnd(result.End, key) })
	result.PageCount = max(1, (len(result.SampleKeys)+modelPageSize-1)/modelPageSize)
	result.SampledPages = float64(len(result.SampleKeys)-1) / modelPageSize
	return latency
}

func (m *listingModel) runTasks() {
	for _, task := range m.planner.PlanTasks(m.now) {
		m.open(task, func(result Result) {
			if keys := result.SampleKeys; len(keys) > 16 {
				result.SampleKeys = make([]string, 16)
				for i := range result.SampleKeys {
					result.SampleKeys[i] = keys[i*(len(keys)-1)/15]
				}
			}
			m.planner.RecordResult(task, result, m.now)
			m.runTasks()
		})
	}
}

// read pages until the client has maxKeyCount keys, taking pageTime for each page. It returns the keys and the time.
func (m *listingModel) read(maxKeyCount int, pageTime time.Duration) (keys []string, elapsed time.Duration) {
	var readSection func(start string)
	readSection = func(start string) {
		view := m.views[start]
		isStalled := view == nil || !view.isInstalled
		m.open(Task{Start: start, PageLimit: 1}, func(result Result) {
			keys, elapsed = append(keys, result.SampleKeys...), time.Duration(m.now)-time.Hour
			if result.End != "" && len(keys) < maxKeyCount {
				m.schedule(pageTime*time.Duration(result.PageCount), func() { readSection(result.End) })
			}
		})
		if start != "" {
			m.planner.RecordProgress(start, isStalled, m.now)
			m.runTasks()
		}
	}
	for readSection(""); len(m.events) > 0; {
		event := m.events[0]
		m.events, m.now = m.events[1:], event.time
		event.run()
	}
	return keys, elapsed
}

func newListingModel(makeKey func(index int, random *rand.Rand) string) *listingModel {
	random := rand.New(rand.NewPCG(1, 2))
	keys := make([]string, modelKeyCount)
	for i := range keys {
		keys[i] = makeKey(i, random)
	}
	slices.Sort(keys)
	planner := NewPlanner(Config{Lifetime: time.Hour, Lead: 3 * time.Second, SectionPages: 4})
	return &listingModel{keys: slices.Compact(keys), planner: planner, now: clock.Time(time.Hour), views: map[string]*modelView{}, slowdown: 1}
}

func makeClusteredNaming(clusterCount int) func(int, *rand.Rand) string {
	return func(index int, _ *rand.Rand) string {
		cluster := rand.New(rand.NewPCG(uint64(index%clusterCount), 7))
		return fmt.Sprintf("data/%08x-%08d.bin", cluster.Uint32(), index/clusterCount*50)
	}
}

func makeDatasetNaming(naming dataset.Naming) func(int, *rand.Rand) string {
	files, err := dataset.New(dataset.Spec{Prefix: "data/", Count: modelKeyCount * 50, Naming: naming, KeyLength: 60})
	if err != nil {
		panic(err)
	}
	return func(index int, _ *rand.Rand) string { return files.Key(int64(index) * 50) }
}

var namings = map[string]func(int, *rand.Rand) string{
	"growing clusters": makeDatasetNaming(dataset.Clustered),
	"spread":           makeDatasetNaming(dataset.Hashed),
	"sequential":       func(i int, _ *rand.Rand) string { return fmt.Sprintf("data/part-%012d.parquet", i*50) },
	"unpadded":         func(i int, _ *rand.Rand) string { return fmt.Sprintf("data/image_%d.jpg", i) },
	"hashed":           func(_ int, r *rand.Rand) string { return fmt.Sprintf("data/%016x", r.Uint64()) },
	"dates": func(i int, r *rand.Rand) string {
		return "data/" + time.Unix(1.6e9+int64(i)*900, 0).UTC().Format("2006-01-02T15") + fmt.Sprintf("-%08x", r.Uint32())
	},
	"words": func(_ int, r *rand.Rand) string {
		return fmt.Sprintf("data/%s_%06d", []string{"cat", "dog", "Horse", "train", "validation", "zèbre"}[r.IntN(6)], r.IntN(1e6))
	},
	"5 clusters":    makeClusteredNaming(5),
	"50 clusters":   makeClusteredNaming(50),
	"250 clusters":  makeClusteredNaming(250),
	"1000 clusters": makeClusteredNaming(1000),
}

func TestFastClientGetsParallelListing(t *testing.T) {
	for name, naming := range namings {
		t.Run(name, func(t *testing.T) {
			m := newListingModel(naming)
			keys, elapsed := m.read(modelKeyCount, 200*time.Microsecond)
			t.Logf("%s: %d LISTs, %d views, %v of virtual time", name, m.listCount, len(m.views), elapsed)
			if !slices.Equal(keys, m.keys) {
				t.Fatalf("the client read %d keys, expected the %d in the store", len(keys), len(m.keys))
			}
			if m.listCount > 7500 || elapsed > 20*time.Second {
				t.Errorf("the listing took %d LISTs and %v, expected at most 7,500 and 20 s", m.listCount, elapsed)
			}
		})
	}
}

func TestReadAheadIsBoundedByUse(t *testing.T) {
	for _, test := range []struct {
		pageCount, maxListCount int
		pageTime                time.Duration
	}{{1, 1, 0}, {2, 3, 0}, {10, 60, 0}, {100, 200, 300 * time.Millisecond}} {
		m := newListingModel(namings["sequential"])
		m.read(test.pageCount*modelPageSize, cmp.Or(test.pageTime, time.Millisecond))
		if m.listCount > test.maxListCount {
			t.Errorf("%d pages at %v each took %d LISTs, expected at most %d", test.pageCount, test.pageTime, m.listCount, test.maxListCount)
		}
	}
}

func TestShortSpansBecomeOneView(t *testing.T) {
	const pageCount = 100
	for _, name := range []string{"sequential", "hashed"} {
		m := newListingModel(namings[name])
		m.keys = m.keys[:pageCount*modelPageSize]
		if m.read(modelKeyCount, time.Millisecond); len(m.views) > pageCount*2/3 {
			t.Errorf("%s: %d pages took %d views, expected at most %d", name, pageCount, len(m.views), pageCount*2/3)
		}
	}
}

func TestWindowGrowsWhenTheStoreIsSlow(t *testing.T) {
	m := newListingModel(namings["growing clusters"])
	m.slowdown = 10
	if _, elapsed := m.read(modelKeyCount, time.Millisecond); elapsed > 150*time.Second {
		t.Errorf("the listing took %v at ten times the latency, expected at most 150 s", elapsed)
	}
}

func TestLeadCoversTheLatencyOfASlowStore(t *testing.T) {
	const pageCount, pageTime = 1000, 100 * time.Millisecond
	m := newListingModel(namings["sequential"])
	m.slowdown = 5
	if _, elapsed := m.read(pageCount*modelPageSize, pageTime); elapsed > pageCount*pageTime*3/2 {
		t.Errorf("%d pages at %v each took %v at five times the latency, expected at most half as long again", pageCount, pageTime, elapsed)
	}
}

func TestSmallDirectoriesAreNotSplitOneByOne(t *testing.T) {
	const pageCount = 625
	for _, directorySize := range []int{modelPageSize / 2, modelPageSize, modelPageSize * 3 / 2, modelPageSize * 3} {
		m := newListingModel(func(i int, _ *rand.Rand) string { return fmt.Sprintf("data/%04d/%08d.bin", i/directorySize, i*50) })
		m.keys = m.keys[:pageCount*modelPageSize]
		_, elapsed := m.read(modelKeyCount, 10*time.Millisecond)
		t.Logf("directories of %d keys: %d LISTs, %v of virtual time", directorySize, m.listCount, elapsed)
		if m.listCount > pageCount*3/2 || elapsed > 15*time.Second {
			t.Errorf("expected at most %d LISTs and 15 s", pageCount*3/2)
		}
	}
}

func TestTaskLimitFollowsTheQueueDelay(t *testing.T) {
	for queueDelay, expected := range map[time.Duration]int{0: initialTaskLimit + 1, time.Second: 1} {
		p, now := NewPlanner(Config{Lifetime: time.Hour, Lead: 3 * time.Second, SectionPages: 4}), clock.Time(time.Hour)
		p.RecordProgress("a", true, now)
		p.RecordResult(p.PlanTasks(now)[0], Result{End: "b", PageCount: 1, Age: pageLatency}, now.Add(queueDelay+pageLatency))
		if p.taskLimit != expected {
			t.Errorf("taskLimit is %d after the only task has waited %v, expected %d", p.taskLimit, queueDelay, expected)
		}
	}
}

func TestShortViewHasNoJump(t *testing.T) {
	var s splitter
	s.keys.learnKey("0000")
	s.keys.learnKey("9999")
	// A page spans 100, so the gap of 90 after the start key is ordinary.
	expected := run{firstKey: "0000", pageFirstKey: "0000", pageLastKey: "0100", pageCount: 1}
	s.learnResult(expected, "1000", Result{PageCount: 1, SampledPages: 0.125, SampleKeys: []string{"1090", "1091"}})
	if len(s.jumps) > 0 {
		t.Errorf("a view of two keys showed the jumps %v, expected none", s.jumps)
	}
}

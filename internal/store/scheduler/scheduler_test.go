package scheduler

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// queueFixture is one worker of 300 whose prefix has no tokens. It records the admissions and rejections by name.
type queueFixture struct {
	*model
	*Scheduler
	admitted []string
	rejected map[string]error
}

func newQueueFixture() *queueFixture {
	m := newModel(1)
	f := &queueFixture{model: m, Scheduler: m.workers[0].Scheduler, rejected: map[string]error{}}
	f.SetMemberCount(300)
	limit := f.limits.findOrCreate("b/p/", m.Now())
	limit.controller.tokens, limit.controller.listTokens = 0, 0
	return f
}

func (f *queueFixture) enqueue(name string, kind Kind, priority Priority) *Request {
	r := &Request{Path: "b/p/key", Kind: kind, Priority: priority}
	r.OnAdmit = func(err error) {
		if err != nil {
			f.rejected[name] = err
			return
		}
		f.admitted = append(f.admitted, name)
		f.AfterFunc(0, func() { f.Release(r) })
	}
	f.Submit(r)
	return r
}

func (f *queueFixture) expectOrder(t *testing.T, expected ...string) {
	t.Helper()
	f.runFor(time.Minute)
	if !slices.Equal(f.admitted, expected) {
		t.Errorf("admitted %q, expected %q", f.admitted, expected)
	}
}

// throttle sends one request, reports a 503 for it, and returns it.
func (f *queueFixture) throttle() *Request {
	r := f.enqueue("retry", KindHead, Priority{})
	f.runFor(100 * time.Millisecond)
	f.RecordResponse(r, Response{Outcome: OutcomeThrottled})
	f.admitted = nil
	return r
}

func TestClassesShareTheRateByWeight(t *testing.T) {
	f := newQueueFixture()
	for range 200 {
		f.enqueue("r", KindList, Priority{Class: ClassRefresh, Weight: 1000})
		f.enqueue("f", KindHead, Priority{})
		f.enqueue("s", KindGet, Priority{Class: ClassSpeculative})
	}
	f.runFor(time.Minute)
	const shareSum = 4*maxWeight + 4 + 1
	order := strings.Join(f.admitted[:2*shareSum], "")
	if foreground, speculative := strings.Count(order, "f"), strings.Count(order, "s"); foreground != 8 || speculative != 2 {
		t.Errorf("the order is %s, expected 8 foreground and 2 speculative requests", order)
	}
}

func TestRefreshesAreOrderedByDeadline(t *testing.T) {
	f := newQueueFixture()
	for _, seconds := range []time.Duration{3, 1, 2} {
		f.enqueue(fmt.Sprint(int(seconds)), KindList, Priority{Class: ClassRefresh, Deadline: f.Now().Add(seconds * time.Second)})
	}
	f.expectOrder(t, "1", "2", "3")
}

func TestSetPriorityReordersAWaitingRequest(t *testing.T) {
	f, speculative := newQueueFixture(), Priority{Class: ClassSpeculative}
	f.enqueue("first", KindList, speculative)
	f.enqueue("second", KindList, speculative)
	f.SetPriority(f.enqueue("heavier", KindList, speculative), Priority{Class: ClassSpeculative, Weight: 2})
	f.SetPriority(f.enqueue("awaited", KindList, speculative), Priority{})
	f.expectOrder(t, "heavier", "awaited", "first", "second")
}

func TestRetryPrecedesQueuedRequests(t *testing.T) {
	f := newQueueFixture()
	retry := f.throttle()
	f.enqueue("first", KindHead, Priority{})
	f.enqueue("second", KindHead, Priority{})
	f.Submit(retry)
	f.expectOrder(t, "retry", "first", "second")
}

func TestCancelledRequestIsNeverSent(t *testing.T) {
	f := newQueueFixture()
	cancelled := f.enqueue("cancelled", KindHead, Priority{})
	f.Cancel(cancelled)
	if err := f.rejected["cancelled"]; !errors.Is(err, ErrCancelled) || f.GetStats().QueuedCount != 0 {
		t.Errorf("the error is %v and %d requests wait, expected ErrCancelled and none", err, f.GetStats().QueuedCount)
	}
	f.Submit(cancelled)
	f.enqueue("other", KindHead, Priority{})
	f.expectOrder(t, "other")
}

func TestFullQueueShedsItsOldestRequest(t *testing.T) {
	f := newQueueFixture()
	f.maxQueueLength = 2
	for _, name := range []string{"oldest", "second", "third"} {
		f.enqueue(name, KindHead, Priority{})
	}
	if err := f.rejected["oldest"]; !errors.Is(err, object.ErrThrottled) || !IsShed(err) || f.GetStats().ShedCount != 1 {
		t.Errorf("the oldest request got %v, and the stats are %+v, expected ErrThrottled and 1 shed", err, f.GetStats())
	}
	f.expectOrder(t, "second", "third")
}

func TestRateFollowsDemandAfterThrottle(t *testing.T) {
	// An idle worker keeps its share of 11.7 requests/s, and a backlog raises that.
	for requestCount, duration := range map[int]time.Duration{10: time.Second, 2000: 15 * time.Second} {
		f := newQueueFixture()
		f.throttle()
		for range requestCount {
			f.enqueue("", KindHead, Priority{})
		}
		f.runFor(duration)
		if len(f.admitted) != requestCount {
			t.Errorf("%d requests were admitted in %v without another 503, expected %d", len(f.admitted), duration, requestCount)
		}
	}
}

func TestTransfersLeaveConnectionsForOtherRequests(t *testing.T) {
	m, admittedCounts := newModel(1), map[Kind]int{}
	submit := func(kind Kind) {
		m.workers[0].Submit(&Request{Path: "b/p/key", Kind: kind, OnAdmit: func(error) { admittedCounts[kind]++ }})
	}
	for range 2 * MaxConnections {
		submit(KindTransfer)
	}
	m.runFor(5 * time.Second)
	submit(KindHead)
	if admittedCounts[KindTransfer] != MaxConnections/2 || admittedCounts[KindHead] != 1 {
		t.Errorf("admitted %v by kind, expected %d transfers and 1 HEAD", admittedCounts, MaxConnections/2)
	}
}

func TestGetIsSentOnlyWithMemoryForItsBody(t *testing.T) {
	const bufferSize = 1000
	s, sent := newModel(1).workers[0], []*Request(nil)
	s.LimitBodyMemory(3*bufferSize, bufferSize)
	for _, size := range []int64{8 * bufferSize, bufferSize, bufferSize / 2, bufferSize / 2, bufferSize, 1} {
		r := &Request{Path: "b/p/key", Kind: KindGet, BodySize: size}
		r.OnAdmit = func(error) { sent = append(sent, r) }
		s.Submit(r)
	}
	initialCount := len(sent)
	s.Release(sent[0])
	if initialCount != 4 || len(sent) != 5 {
		t.Errorf("%d GETs were sent at once and %d after the first ended, expected 4 and 5", initialCount, len(sent))
	}
}

func TestLimitStateIsBounded(t *testing.T) {
	var table limitTable
	busy := table.findOrCreate("b/busy/", 0)
	for i := range 5 * maxLimitCount {
		table.findOrCreate(object.Path(fmt.Sprintf("b/%d/", i)), 0)
		if i%100 == 0 && table.findOrCreate("b/busy/", 0) != busy {
			t.Fatal("the state of a busy prefix was dropped")
		}
	}
	if count := len(table.current) + len(table.previous); count > maxLimitCount {
		t.Errorf("%d prefixes have state, expected at most %d", count, maxLimitCount)
	}
}

func TestEveryRequestEndsOnceAndReleasesItsResources(t *testing.T) {
	const requestCount = 20_000
	m := newModel(2)
	m.limitRate(800, 0.1, getSharedName)
	m.maxConcurrency, m.maxConnections, m.workers[0].maxQueueLength = 60, 100, 500
	m.workers[1].LimitBodyMemory(8*modelBodySize, modelBodySize)
	endedCount := 0
	for range requestCount {
		load := m.newLoad("").spreadOver("b/%d/d/key", 30)
		load.kind, load.clientTimeout = Kind(m.random.IntN(int(kindCount))), time.Duration(m.random.IntN(4))*time.Second
		load.priority = Priority{Class: Class(m.random.IntN(3)), Weight: 4 * m.random.ExpFloat64(), AccessKeyID: fmt.Sprint(m.random.IntN(3))}
		load.submit(m.workers[m.random.IntN(2)], func() { endedCount++ })
		m.runFor(500 * time.Microsecond)
	}
	m.runFor(10 * time.Minute)
	for _, w := range m.workers {
		c := &w.concurrency
		if stats := w.GetStats(); endedCount != requestCount || stats.QueuedCount != 0 || c.connectionCount != 0 || c.awaitingCount != 0 ||
			w.transfers.used+w.memory.used != 0 || len(c.flows.childByName) != 0 {
			t.Errorf("%d of %d requests ended, leaving %+v, %d awaiting and %d transfers", endedCount, requestCount, stats, c.awaitingCount, w.transfers.used)
		}
	}
}

func TestRequestsBehindAProbeAreSentWithoutAResponse(t *testing.T) {
	m, admittedCount := newModel(1), 0
	m.runFor(probePeriod - m.now%probePeriod)
	m.workers[0].concurrency.owedProbeCount = 2
	for range minRingWindow {
		m.workers[0].Submit(&Request{Path: "b/p/key", Kind: KindHead, OnAdmit: func(error) { admittedCount++ }})
	}
	if admittedCount != minRingWindow/2 {
		t.Fatalf("admitted %d requests in the probe, expected %d", admittedCount, minRingWindow/2)
	}
	m.runFor(probeTimerPhase)
	if admittedCount != minRingWindow {
		t.Errorf("admitted %d requests after the probe with no response, expected %d", admittedCount, minRingWindow)
	}
}

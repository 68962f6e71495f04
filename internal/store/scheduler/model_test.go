package scheduler

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// modelTimeout is the store client's timeout of an attempt.
const modelTimeout = 2 * time.Second

const modelBodySize = 4096

// model runs the schedulers of a ring against one store, in virtual time. It is their Host.
type model struct {
	now       time.Duration
	timers    flow // a heap of leaves, whose tag is the due time
	callbacks map[*flow]func()
	random    *rand.Rand
	workers   []*modelWorker

	// The store. A zero limit is disabled, and a LIST takes ten times the latency.
	latency                        time.Duration
	getLimiter                     func(object.Path) *rate.Limiter
	maxConcurrency, maxConnections int
	servingCount, connectionCount  int
	backlog                        []func()
	// The store never answers for hangingPrefix. isDown refuses every request, and refusesDials those that need a dial.
	hangingPrefix        object.Path
	isDown, refusesDials bool
	// Nor does it answer for a path with hangingSuffix.
	hangingSuffix string
	// A request for slowPrefix takes slowPrefixDelay longer.
	slowPrefix      object.Path
	slowPrefixDelay time.Duration
	// shard, unless it is nil, precedes the latency of its prefixes.
	shard *modelShard
	// pendingDials are the connections that the store has not accepted.
	pendingDials []func()

	sentCount, throttledCount, timeoutCount, peakConnectionCount int
}

type modelWorker struct {
	*Scheduler
	idleConnectionCount int
}

func newModel(memberCount int) *model {
	m := &model{now: time.Second, callbacks: map[*flow]func(){}, random: rand.New(rand.NewPCG(1, 2)), latency: 20 * time.Millisecond}
	for range memberCount {
		w := &modelWorker{Scheduler: New(m, 0)}
		w.SetMemberCount(memberCount)
		m.workers = append(m.workers, w)
	}
	return m
}

// limitRate gives each partition of the paths a token bucket that holds burstSeconds of limit.
func (m *model) limitRate(limit, burstSeconds float64, getPartition func(object.Path) object.Path) {
	limiters := map[object.Path]*rate.Limiter{}
	m.getLimiter = func(path object.Path) *rate.Limiter {
		partition := getPartition(path)
		if limiters[partition] == nil {
			limiters[partition] = rate.NewLimiter(rate.Limit(limit), int(limit*burstSeconds))
		}
		return limiters[partition]
	}
}

func (m *model) Now() clock.Time        { return clock.Time(m.now) }
func (m *model) GetWallTime() time.Time { return time.Unix(0, int64(m.now)) }

func (m *model) AfterFunc(delay time.Duration, callback func()) {
	timer := &flow{tag: float64(m.now + delay)}
	m.callbacks[timer] = callback
	m.timers.addChild(timer)
}

func (m *model) runFor(duration time.Duration) {
	end := m.now + duration
	for len(m.timers.children) > 0 && m.timers.children[0].tag <= float64(end) {
		timer := heap.Pop(&m.timers.children).(*flow)
		callback := m.callbacks[timer]
		delete(m.callbacks, timer)
		m.now = time.Duration(timer.tag)
		callback()
	}
	m.now = end
}

// serve calls respond once the store has worked on r, which it does even if the sender has timed out.
func (m *model) serve(r *Request, respond func(Outcome)) {
	if m.hangingPrefix != "" && r.Path.HasPrefix(m.hangingPrefix) {
		return
	}
	if m.hangingSuffix != "" && strings.HasSuffix(string(r.Path), m.hangingSuffix) {
		return
	}
	if m.getLimiter != nil && !m.getLimiter(r.Path).AllowN(m.GetWallTime(), 1) {
		m.throttledCount++
		m.AfterFunc(m.latency, func() { respond(OutcomeThrottled) })
		return
	}
	latency := time.Duration(float64(m.latency) * math.Exp(m.random.NormFloat64()/4))
	if r.Kind == KindList {
		latency *= 10
	} else if m.random.IntN(100) == 0 {
		latency *= 6
	}
	if r.Path.HasPrefix(m.slowPrefix) {
		latency += m.slowPrefixDelay
	}
	if m.shard != nil && r.Path.HasPrefix(m.shard.prefix) {
		m.shard.enqueue(func(outcome Outcome) { m.AfterFunc(latency, func() { respond(outcome) }) })
		return
	}
	m.backlog = append(m.backlog, func() {
		m.AfterFunc(latency, func() {
			m.servingCount--
			m.startBacklog()
			respond(OutcomeAnswered)
		})
	})
	m.startBacklog()
}

func (m *model) startBacklog() {
	for len(m.backlog) > 0 && (m.maxConcurrency == 0 || m.servingCount < m.maxConcurrency) {
		m.servingCount++
		m.backlog[0]()
		m.backlog = m.backlog[1:]
	}
}

// sendAttempt calls done with the outcome of one attempt. A connection beyond the store's limit waits for another to close.
func (m *model) sendAttempt(w *modelWorker, r *Request, timeout time.Duration, done func(Outcome)) {
	m.sentCount++
	if m.isDown {
		m.closeConnections(w.idleConnectionCount)
		w.idleConnectionCount = 0
	}
	isNew, isFinished := w.idleConnectionCount == 0, false
	isConnected, isRefused := !isNew, isNew && (m.isDown || m.refusesDials)
	finish := func(outcome Outcome) {
		if isFinished {
			return
		}
		isFinished = true
		if outcome != OutcomeUnanswered {
			w.idleConnectionCount++
		} else if isConnected {
			m.closeConnections(1)
		}
		if w.RecordResponse(r, Response{Outcome: outcome, IsNewConnection: isNew, IsRefused: isRefused, IsFullPage: true, BodySize: modelBodySize}) {
			m.AfterFunc(0, func() {
				m.closeConnections(w.idleConnectionCount)
				w.idleConnectionCount = 0
			})
		}
		w.Release(r)
		done(outcome)
	}
	if isRefused {
		m.AfterFunc(time.Millisecond, func() { finish(OutcomeUnanswered) })
		return
	}
	m.AfterFunc(max(timeout, r.MinTimeout), func() {
		if !isFinished {
			m.timeoutCount++
			finish(OutcomeUnanswered)
		}
	})
	if !isNew {
		w.idleConnectionCount--
		m.serve(r, finish)
		return
	}
	m.pendingDials = append(m.pendingDials, func() {
		if !isFinished {
			isConnected = true
			m.connectionCount++
			m.peakConnectionCount = max(m.peakConnectionCount, m.connectionCount)
			m.serve(r, finish)
		}
	})
	m.closeConnections(0)
}

// closeConnections frees count connections, and accepts pending ones up to the store's limit.
func (m *model) closeConnections(count int) {
	m.connectionCount -= count
	for len(m.pendingDials) > 0 && (m.maxConnections == 0 || m.connectionCount < m.maxConnections) {
		m.pendingDials[0]()
		m.pendingDials = m.pendingDials[1:]
	}
}

// modelLoad is a source of requests, with its results since the last reset.
type modelLoad struct {
	*model
	kind     Kind
	priority Priority
	drawPath func() object.Path
	// clientTimeout, if it is not 0, is when a client leaves.
	clientTimeout time.Duration
	// doublesTimeout doubles the timeout of each retry, as the store client does for reads.
	doublesTimeout bool

	latencies   []time.Duration
	failedCount int
}

func (m *model) newLoad(path object.Path) *modelLoad {
	return &modelLoad{model: m, drawPath: func() object.Path { return path }}
}

func (l *modelLoad) spreadOver(format string, count int) *modelLoad {
	l.drawPath = func() object.Path { return object.Path(fmt.Sprintf(format, l.random.IntN(count))) }
	return l
}

// submit runs one request with the store client's limit on attempts, and then calls done.
func (l *modelLoad) submit(w *modelWorker, done func()) {
	const maxAttempts = 12
	r := &Request{Path: l.drawPath(), Kind: l.kind, Priority: l.priority}
	startedAt, attemptCount, timeout := l.now, 0, modelTimeout
	finish := func(isSuccess bool) {
		if isSuccess && !r.isCancelled {
			l.latencies = append(l.latencies, l.now-startedAt)
		} else {
			l.failedCount++
		}
		l.AfterFunc(0, done)
	}
	handleOutcome := func(outcome Outcome) {
		attemptCount++
		if l.doublesTimeout && outcome == OutcomeUnanswered {
			timeout = min(2*timeout, 8*modelTimeout)
		}
		if outcome == OutcomeAnswered || attemptCount == maxAttempts {
			finish(outcome == OutcomeAnswered)
		} else {
			l.AfterFunc(min(10*time.Millisecond<<attemptCount, time.Second), func() { w.Submit(r) })
		}
	}
	r.OnAdmit = func(err error) {
		if err != nil {
			finish(false)
		} else {
			l.sendAttempt(w, r, timeout, handleOutcome)
		}
	}
	w.Submit(r)
	if l.clientTimeout != 0 {
		l.AfterFunc(l.clientTimeout, func() { w.Cancel(r) })
	}
}

// startClosedLoop sends each request to a random worker, so the clients accumulate at the slowest one.
func (l *modelLoad) startClosedLoop(clientCount int) {
	for range clientCount {
		var submitNext func()
		submitNext = func() { l.submit(l.workers[l.random.IntN(len(l.workers))], submitNext) }
		l.AfterFunc(time.Duration(l.random.Int64N(int64(100*time.Millisecond))), submitNext)
	}
}

func (l *modelLoad) startOpenLoop(requestRate float64, duration time.Duration) {
	end := l.now + duration
	var submitNext func()
	submitNext = func() {
		if l.now < end {
			l.submit(l.workers[l.random.IntN(len(l.workers))], func() {})
			l.AfterFunc(time.Duration(l.random.ExpFloat64()/requestRate*float64(time.Second)), submitNext)
		}
	}
	submitNext()
}

// measureRate resets the results, and returns the successes per second during duration.
func (l *modelLoad) measureRate(duration time.Duration) float64 {
	l.latencies, l.failedCount = nil, 0
	l.runFor(duration)
	return float64(len(l.latencies)) / duration.Seconds()
}

func (l *modelLoad) getQuantile(quantile float64) time.Duration {
	slices.Sort(l.latencies)
	return l.latencies[int(quantile*float64(len(l.latencies)-1))]
}

// modelShard is a part of the store that is bound by its CPU. It serves its queue in random order, abandoned requests
// included. Its capacity, in requests per second, falls by half as the queue grows to collapseLength.
type modelShard struct {
	*model
	prefix                   object.Path
	capacity, collapseLength float64
	// maxQueueDuration, unless it is 0, is the backlog beyond which the answer is a 503.
	maxQueueDuration time.Duration
	queue            []func(Outcome)
	isBusy           bool
}

func (s *modelShard) enqueue(respond func(Outcome)) {
	if s.maxQueueDuration > 0 && float64(len(s.queue)) >= s.capacity*s.maxQueueDuration.Seconds() {
		respond(OutcomeThrottled)
		return
	}
	s.queue = append(s.queue, respond)
	if !s.isBusy {
		s.serveNext()
	}
}

func (s *modelShard) serveNext() {
	if s.isBusy = len(s.queue) > 0; !s.isBusy {
		return
	}
	slowdown, index := 1+min(float64(len(s.queue))/s.collapseLength, 1), s.random.IntN(len(s.queue))
	respond := s.queue[index]
	s.queue[index] = s.queue[0]
	s.queue = s.queue[1:]
	s.AfterFunc(time.Duration(slowdown/s.capacity*float64(time.Second)), func() {
		respond(OutcomeAnswered)
		s.serveNext()
	})
}

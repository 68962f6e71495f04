package store

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// Priority orders the requests that wait for one prefix's rate limit.
type Priority int

// Overdue requests go first. While the other three wait, views get half of the requests, and prefetch one in 16, since a
// read can be waiting for it.
const (
	PriorityView Priority = iota
	PriorityForeground
	PriorityPrefetch
	PriorityOverdue
	priorityCount
)

const (
	prefetchInterval = 16
	// maxQueueLength is per prefix and priority. A further request fails with object.ErrThrottled.
	maxQueueLength = 1 << 16
	// maxPrefixCount bounds the prefixes with state, apart from those with queued requests.
	maxPrefixCount = 8192
	// maxTimerDelay lets queued requests see a rate that has grown.
	maxTimerDelay = 50 * time.Millisecond
	// A worker whose requests wait longer than maxQueueDelay raises its rate at the fastest pace, so that the shares
	// follow demand. In a ring of 300 the usual cycle is half a minute.
	maxQueueDelay = time.Second
)

type priorityKey struct{}

// WithPriority returns a context whose store requests have the given priority. The default is PriorityForeground.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

// GetPriority returns the priority of the store requests of ctx.
func GetPriority(ctx context.Context) Priority {
	if priority, ok := ctx.Value(priorityKey{}).(Priority); ok {
		return priority
	}
	return PriorityForeground
}

// limiter holds a PrefixLimiter for each recently used prefix.
type limiter struct {
	createdAt   time.Time
	memberCount atomic.Int64
	queuedCount atomic.Int64

	mutex sync.Mutex
	// current and previous are two generations: a prefix that is unused for a whole generation is dropped.
	current, previous map[object.Path]*PrefixLimiter
}

func newLimiter() *limiter {
	return &limiter{createdAt: time.Now(), current: map[object.Path]*PrefixLimiter{}}
}

func (l *limiter) setMemberCount(count int) { l.memberCount.Store(int64(count)) }

// GetMemberCount implements LimiterHost.
func (l *limiter) GetMemberCount() int { return int(l.memberCount.Load()) }

// Now implements LimiterHost.
func (l *limiter) Now() clock.Time { return clock.Time(time.Since(l.createdAt)) }

// AfterFunc implements LimiterHost.
func (l *limiter) AfterFunc(delay time.Duration, callback func()) { time.AfterFunc(delay, callback) }

func (l *limiter) getPrefix(prefix object.Path) *PrefixLimiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.current[prefix]
	if state != nil {
		return state
	}
	if state = l.previous[prefix]; state == nil {
		state = NewPrefixLimiter(l)
	}
	if len(l.current) >= maxPrefixCount/2 {
		l.previous, l.current = l.current, map[object.Path]*PrefixLimiter{}
	}
	l.current[prefix.Clone()] = state
	return state
}

// acquire waits until prefix admits a request.
func (l *limiter) acquire(ctx context.Context, prefix *PrefixLimiter, priority Priority, isRetry bool) error {
	if prefix.TryAcquire(priority) {
		return nil
	}
	admitted := make(chan struct{})
	cancel, err := prefix.Enqueue(priority, isRetry, func() { close(admitted) })
	if err != nil {
		return err
	}
	l.queuedCount.Add(1)
	defer l.queuedCount.Add(-1)
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		cancel()
		return ctx.Err()
	}
}

// LimiterHost gives a PrefixLimiter its clock and its timers, which are real in a worker and virtual in the simulator.
type LimiterHost interface {
	Now() clock.Time
	AfterFunc(delay time.Duration, callback func())
	// GetMemberCount returns the number of workers that share the store's limit.
	GetMemberCount() int
}

// PrefixLimiter queues the requests for one prefix that its pacer does not admit yet. No method blocks.
type PrefixLimiter struct {
	host LimiterHost

	mutex sync.Mutex
	pacer pacer
	// queues hold a queuedRequest for each request.
	queues [priorityCount]list.List
	// isDispatching is true while a timer will call dispatch. It is true whenever a queue is not empty.
	isDispatching bool
	dispatchCount uint
}

type queuedRequest struct {
	admit    func()
	queuedAt float64
}

// NewPrefixLimiter returns a PrefixLimiter that starts at the worker's share of S3's documented limit.
func NewPrefixLimiter(host LimiterHost) *PrefixLimiter {
	p := &PrefixLimiter{host: host}
	p.pacer = newPacer(p.getSeconds(), p.getShare())
	return p
}

func (p *PrefixLimiter) getSeconds() float64 { return time.Duration(p.host.Now()).Seconds() }

func (p *PrefixLimiter) getShare() float64 {
	return AssumedPrefixLimit / float64(max(p.host.GetMemberCount(), 1))
}

// TryAcquire reports whether a request may be sent at once. Otherwise the caller calls Enqueue.
func (p *PrefixLimiter) TryAcquire(priority Priority) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pacer.share = p.getShare()
	now := p.getSeconds()
	return priority == PriorityView && p.pacer.takeViewToken(now) || !p.isDispatching && p.pacer.takeToken(now) == 0
}

// Enqueue has a timer call admit when the request may be sent. admit must not block or call p. A retry has
// already waited its turn, and goes to the front of its queue.
func (p *PrefixLimiter) Enqueue(priority Priority, isRetry bool, admit func()) (cancel func(), err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queue := &p.queues[priority]
	if queue.Len() == maxQueueLength {
		return nil, object.ErrThrottled.Withf("%d requests already wait for the store's rate limit", maxQueueLength)
	}
	if !p.isDispatching {
		p.scheduleDispatch(0)
	}
	queued := queue.PushBack(queuedRequest{admit, p.getSeconds()})
	if isRetry {
		queue.MoveToFront(queued)
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		queue.Remove(queued)
	}, nil
}

func (p *PrefixLimiter) scheduleDispatch(delaySeconds float64) {
	p.isDispatching = true
	p.host.AfterFunc(min(time.Duration(delaySeconds*float64(time.Second))+time.Microsecond, maxTimerDelay), p.dispatch)
}

func (p *PrefixLimiter) dispatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for queue := p.selectQueue(); queue != nil; queue = p.selectQueue() {
		now := p.getSeconds()
		if now-queue.Front().Value.(queuedRequest).queuedAt > maxQueueDelay.Seconds() {
			p.pacer.shortenCycle(queue.Len())
		}
		p.pacer.isBoosted = queue == &p.queues[PriorityOverdue]
		if delay := p.pacer.takeToken(now); delay > 0 {
			p.scheduleDispatch(delay)
			return
		}
		queue.Remove(queue.Front()).(queuedRequest).admit()
		p.dispatchCount++
	}
	p.isDispatching, p.pacer.isBoosted = false, false
}

// selectQueue returns the queue that gets the next token, or nil if all are empty.
func (p *PrefixLimiter) selectQueue() *list.List {
	order := [...]Priority{PriorityView, PriorityForeground, PriorityPrefetch}
	switch {
	case p.queues[PriorityOverdue].Len() > 0:
		return &p.queues[PriorityOverdue]
	case p.dispatchCount%prefetchInterval == prefetchInterval-1:
		order = [...]Priority{PriorityPrefetch, PriorityForeground, PriorityView}
	case p.dispatchCount%2 == 1:
		order = [...]Priority{PriorityForeground, PriorityView, PriorityPrefetch}
	}
	for _, priority := range order {
		if p.queues[priority].Len() > 0 {
			return &p.queues[priority]
		}
	}
	return nil
}

// RecordThrottle lowers the rate after a 503.
func (p *PrefixLimiter) RecordThrottle(priority Priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if priority == PriorityView {
		p.pacer.viewTokens *= 1 - viewDecreaseFraction
	}
	p.pacer.recordThrottle(p.getSeconds())
}

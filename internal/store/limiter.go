package store

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// Priority orders the requests that wait for one prefix's rate limit.
type Priority int

// While all three wait, views get half of the requests, and prefetch one in 16, since a read can be waiting for it.
const (
	PriorityView Priority = iota
	PriorityForeground
	PriorityPrefetch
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
)

type priorityKey struct{}

// WithPriority returns a context whose store requests have the given priority. The default is PriorityForeground.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

func getPriority(ctx context.Context) Priority {
	if priority, ok := ctx.Value(priorityKey{}).(Priority); ok {
		return priority
	}
	return PriorityForeground
}

// limiter holds a prefixLimiter for each recently used prefix.
type limiter struct {
	createdAt   time.Time
	memberCount atomic.Int64
	queuedCount atomic.Int64

	mutex sync.Mutex
	// current and previous are two generations: a prefix that is unused for a whole generation is dropped.
	current, previous map[object.Path]*prefixLimiter
}

func newLimiter() *limiter {
	return &limiter{createdAt: time.Now(), current: map[object.Path]*prefixLimiter{}}
}

func (l *limiter) setMemberCount(count int) { l.memberCount.Store(int64(count)) }

func (l *limiter) getShare() float64 {
	return assumedPrefixLimit / float64(max(l.memberCount.Load(), 1))
}

func (l *limiter) getSeconds() float64 { return time.Since(l.createdAt).Seconds() }

func (l *limiter) getPrefix(prefix object.Path) *prefixLimiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.current[prefix]
	if state != nil {
		return state
	}
	if state = l.previous[prefix]; state == nil {
		state = &prefixLimiter{parent: l, pacer: newPacer(l.getSeconds(), l.getShare())}
	}
	if len(l.current) >= maxPrefixCount/2 {
		l.previous, l.current = l.current, map[object.Path]*prefixLimiter{}
	}
	l.current[prefix.Clone()] = state
	return state
}

// prefixLimiter queues the requests that its pacer does not admit yet.
type prefixLimiter struct {
	parent *limiter

	mutex sync.Mutex
	pacer pacer
	// queues hold a chan struct{} for each request, which dispatch closes.
	queues [priorityCount]list.List
	// isDispatching is true while a timer will call dispatch. It is true whenever a queue is not empty.
	isDispatching bool
	dispatchCount uint
}

func (p *prefixLimiter) acquire(ctx context.Context, priority Priority) error {
	p.mutex.Lock()
	p.pacer.share = p.parent.getShare()
	if priority == PriorityView && p.pacer.takeViewToken(p.parent.getSeconds()) {
		p.mutex.Unlock()
		return nil
	}
	if !p.isDispatching {
		delay := p.pacer.takeToken(p.parent.getSeconds())
		if delay == 0 {
			p.mutex.Unlock()
			return nil
		}
		p.scheduleDispatch(delay)
	}
	queue := &p.queues[priority]
	if queue.Len() == maxQueueLength {
		p.mutex.Unlock()
		return object.ErrThrottled.Withf("%d requests already wait for the store's rate limit", maxQueueLength)
	}
	admitted := make(chan struct{})
	queued := queue.PushBack(admitted)
	p.mutex.Unlock()

	p.parent.queuedCount.Add(1)
	defer p.parent.queuedCount.Add(-1)
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		queue.Remove(queued)
		return ctx.Err()
	}
}

func (p *prefixLimiter) scheduleDispatch(delaySeconds float64) {
	p.isDispatching = true
	time.AfterFunc(min(time.Duration(delaySeconds*float64(time.Second))+time.Microsecond, maxTimerDelay), p.dispatch)
}

func (p *prefixLimiter) dispatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for queue := p.selectQueue(); queue != nil; queue = p.selectQueue() {
		if delay := p.pacer.takeToken(p.parent.getSeconds()); delay > 0 {
			p.scheduleDispatch(delay)
			return
		}
		close(queue.Remove(queue.Front()).(chan struct{}))
		p.dispatchCount++
	}
	p.isDispatching = false
}

// selectQueue returns the queue that gets the next token, or nil if all are empty.
func (p *prefixLimiter) selectQueue() *list.List {
	order := [...]Priority{PriorityView, PriorityForeground, PriorityPrefetch}
	switch {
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

func (p *prefixLimiter) recordThrottle(priority Priority) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if priority == PriorityView {
		p.pacer.viewTokens *= 1 - viewDecreaseFraction
	}
	p.pacer.recordThrottle(p.parent.getSeconds())
}

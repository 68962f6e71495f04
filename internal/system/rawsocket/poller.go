package rawsocket

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// The poller is saturated once it has worked maxExcessWork longer than it has waited. One read counts as at most
	// maxReadWork, so that a preemption of the thread is not taken for load.
	maxExcessWork, maxReadWork = 500 * time.Microsecond, 125 * time.Microsecond
	// saturationPeriod is how long a saturated poller takes no further connection.
	saturationPeriod = 20 * time.Millisecond
	maxEventCount    = 64
)

// Poller runs the consumers of mostly idle connections on one goroutine. When several goroutines become ready together, the
// Go scheduler wakes a thread for each, which costs more than a small request does (journal/one-poller.md).
//
// A connection waits here only within Conn.ReadWhile, which reads on its own goroutine again once the poller has released it.
// The poller releases connections for as long as it is saturated, so a busy server uses all of its processors.
type Poller struct {
	events    *eventSet
	startedAt time.Time
	// saturatedUntil is a duration since startedAt.
	saturatedUntil atomic.Int64
	goroutines     sync.WaitGroup

	mutex   sync.Mutex
	waiters []*waiter // by descriptor
	// current is the waiter of the latest event, or nil. hasWaited means that Leave was called since that event.
	current   *waiter
	hasWaited bool

	// The goroutine that polls owns these fields. pending is the rest of the latest events.
	pending    []event
	excessWork time.Duration
	workedAt   time.Duration
}

// event means that a descriptor has new input, and with hasEnded also its end or an error.
type event struct {
	descriptor int
	hasEnded   bool
}

// waiter is the part of a Conn that it shares with its poller.
type waiter struct {
	poller *Poller
	socket *Conn
	// released has an element once the connection's goroutine is to continue.
	released chan struct{}
	// isPolled is true while the goroutine that polls is in the consumer. Whoever clears it goes on polling.
	isPolled atomic.Bool
	// isSlow means that LeavePoller was called since the latest read of ReadWhile.
	isSlow atomic.Bool

	mutex sync.Mutex // is held during the poller's read and its consumption
	// consumer is nil unless the poller may read. hasDeclined is its latest result.
	consumer    Consumer
	hasDeclined bool
}

// NewPoller returns a poller that runs until Close. It returns nil, which is a valid Poller that takes no connection, if the
// system has no epoll or no free descriptor.
func NewPoller() *Poller {
	events := newEventSet()
	if events == nil {
		return nil
	}
	p := &Poller{events: events, startedAt: time.Now()}
	p.goroutines.Go(p.run)
	return p
}

// Close follows the return of ReadWhile on all connections of p.
func (p *Poller) Close() {
	if p != nil {
		p.mutex.Lock() // A concurrent Leave starts its goroutine before the wait.
		p.events.close()
		p.mutex.Unlock()
		p.goroutines.Wait()
	}
}

// Leave precedes a short wait of code that does not know on which goroutine it runs. From its second call during one read, it
// is Conn.LeavePoller for that connection. A single wait costs less than a new goroutine, and counts toward saturation.
func (p *Poller) Leave() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if w := p.current; p.hasWaited && w != nil && w.isPolled.Load() {
		w.leave()
	}
	p.hasWaited = true
}

func (p *Poller) setWaiter(descriptor int, w *waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters = append(p.waiters, make([]*waiter, max(descriptor+1-len(p.waiters), 0))...)
	p.waiters[descriptor] = w
}

func (p *Poller) run() {
	for {
		if len(p.pending) == 0 {
			if p.pending = p.events.wait(); p.pending == nil {
				return
			}
			now := time.Since(p.startedAt)
			p.excessWork, p.workedAt = max(p.excessWork-(now-p.workedAt), 0), now
		}
		next := p.pending[0]
		p.pending = p.pending[1:]
		if !p.handleEvent(next) {
			return
		}
	}
}

// handleEvent returns false if another goroutine has taken over the polling.
func (p *Poller) handleEvent(ready event) (isPolling bool) {
	p.mutex.Lock()
	w := p.waiters[ready.descriptor]
	p.current, p.hasWaited = w, false
	p.mutex.Unlock()
	// If the mutex is held or there is no consumer, the connection's goroutine reads next.
	if w == nil || !w.mutex.TryLock() {
		return true
	}
	defer w.mutex.Unlock()
	if w.consumer == nil {
		return true
	}
	isSaturated := p.excessWork > maxExcessWork
	if isSaturated {
		p.saturatedUntil.Store(int64(p.workedAt + saturationPeriod))
	}
	if isSaturated || ready.hasEnded {
		w.release()
		return true
	}
	w.isPolled.Store(true)
	isDrained := w.readOnce(ready.descriptor)
	if isPolling = w.isPolled.Swap(false); !isPolling || !isDrained {
		w.release()
	}
	if isPolling {
		now := time.Since(p.startedAt)
		p.excessWork, p.workedAt = p.excessWork+min(now-p.workedAt, maxReadWork), now
	}
	return isPolling
}

// readOnce reports whether the consumer has taken all input.
func (w *waiter) readOnce(descriptor int) (isDrained bool) {
	count, isDrained, errno := w.socket.receive(descriptor, w.consumer.GetSpace())
	if count == 0 {
		return errno == syscall.EAGAIN
	}
	w.hasDeclined = !w.consumer.Consume(count)
	return !w.hasDeclined && isDrained
}

// release requires w.mutex.
func (w *waiter) release() {
	w.consumer = nil
	w.wake()
}

func (w *waiter) wake() {
	select {
	case w.released <- struct{}{}:
	default:
	}
}

// canWait reports whether the next input is better read by the poller.
func (w *waiter) canWait() bool {
	return w.poller != nil && !w.isSlow.Load() && int64(time.Since(w.poller.startedAt)) >= w.poller.saturatedUntil.Load()
}

// wait passes the input of descriptor to consumer until the poller releases the connection, or Close is called.
func (w *waiter) wait(descriptor int, consumer Consumer) (hasDeclined bool) {
	p := w.poller
	w.mutex.Lock()
	w.consumer, w.hasDeclined = consumer, false
	w.mutex.Unlock()
	p.setWaiter(descriptor, w)
	if p.events.add(descriptor) == nil {
		<-w.released
		p.events.remove(descriptor)
	} else { // such as the limit on a user's watches
		w.isSlow.Store(true)
	}
	p.setWaiter(descriptor, nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.consumer = nil
	return w.hasDeclined
}

// UsePoller lets poller run the consumer of ReadWhile, which must then call LeavePoller before it blocks or takes long.
// It precedes every other use of c.
func (c *Conn) UsePoller(poller *Poller) {
	c.waiter.poller, c.waiter.socket, c.waiter.released = poller, c, make(chan struct{}, 1)
}

// IsPolled reports whether the poller is in the consumer of c.
func (c *Conn) IsPolled() bool { return c.waiter.isPolled.Load() }

// LeavePoller keeps the other connections from waiting for the consumer of c, and has c read its next input on its own
// goroutine. Any goroutine may call it.
func (c *Conn) LeavePoller() { c.waiter.leave() }

func (w *waiter) leave() {
	w.isSlow.Store(true)
	if w.isPolled.Swap(false) {
		w.poller.goroutines.Go(w.poller.run)
	}
}

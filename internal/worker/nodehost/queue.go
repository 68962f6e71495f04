package nodehost

import (
	"sync"
	"sync/atomic"
	"time"
)

// priority orders the events that wait for the node.
type priority int

const (
	// heartbeat events are the messages, timers and store responses of membership, which no backlog of the other levels delays.
	heartbeat priority = iota
	// urgent events are the other timers, and inspections.
	urgent
	// shared events continue work that has begun: peer messages, store responses and the sync after a write.
	shared
	// routine events start a client's request.
	routine
	// background events are the bulk messages for which no request waits.
	background
	priorityCount
)

// eventQueue has any number of producers, which never block, and one consumer at a time.
type eventQueue struct {
	mutex  sync.Mutex
	events [priorityCount][]func()
	// ready has an element if an event was pushed since the consumer last received from it.
	ready chan struct{}
	// isInline is true while a goroutine other than the event goroutine runs a batch. A push then wakes nobody.
	isInline bool
	// deferred has routine events that wait for the next batch, and do not cause one.
	deferred []func()
	// routineCredit is how much longer shared events have run than routine ones, within maxCredit. The two share time,
	// not turns: installing a partition takes a thousand times as long as a lookup. Only the consumer uses it.
	routineCredit time.Duration
	// backgroundCredit is how much longer those two have run than background events, within maxCredit either way. So
	// a miss waits for few partitions, and a flood of misses leaves half of the time to the partitions that end it.
	backgroundCredit time.Duration
	// envelopeBytes is the size of the peer envelopes among the events.
	envelopeBytes atomic.Int64
	// busySince is when the consumer took an event after it had found none, or zero. busyTime is the sum of the earlier
	// such intervals.
	busySince time.Time
	busyTime  time.Duration
}

func (q *eventQueue) push(level priority, events ...func()) {
	q.mutex.Lock()
	q.events[level] = append(q.events[level], events...)
	isInline := q.isInline
	q.mutex.Unlock()
	if !isInline {
		q.signal()
	}
}

func (q *eventQueue) signal() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// maxDeferredCount deferred events are worth a wake-up.
const maxDeferredCount = 16

// pushDeferred queues a routine event that can wait for the next tick of membership.
func (q *eventQueue) pushDeferred(event func()) {
	q.mutex.Lock()
	q.deferred = append(q.deferred, event)
	isFull := len(q.deferred) == maxDeferredCount
	q.mutex.Unlock()
	if isFull {
		q.signal()
	}
}

// startInline queues events and returns true, unless others are waiting. finishInline follows the caller's batch.
func (q *eventQueue) startInline(level priority, events []func()) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isInline = q.getLengthLocked() == 0; q.isInline {
		q.events[level] = append(q.events[level], events...)
	}
	return q.isInline
}

func (q *eventQueue) finishInline() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isInline = false
	if q.getLengthLocked() > 0 {
		q.signal()
	} else {
		q.markIdleLocked()
	}
}

func (q *eventQueue) markIdleLocked() {
	if !q.busySince.IsZero() {
		q.busyTime, q.busySince = q.busyTime+time.Since(q.busySince), time.Time{}
	}
}

// getBusyTime returns for how long the consumer has had events, whether or not it had a processor.
func (q *eventQueue) getBusyTime() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.busySince.IsZero() {
		return q.busyTime
	}
	return q.busyTime + time.Since(q.busySince)
}

func (q *eventQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getLengthLocked()
}

func (q *eventQueue) getLengthLocked() int {
	return len(q.events[heartbeat]) + len(q.events[urgent]) + len(q.events[shared]) + len(q.events[routine]) + len(q.events[background])
}

const maxCredit = 5 * time.Millisecond

// recordRunTime charges the duration of an event to its priority.
func (q *eventQueue) recordRunTime(level priority, duration time.Duration) {
	switch level {
	case shared:
		q.routineCredit = min(max(q.routineCredit, 0)+duration, maxCredit)
		q.backgroundCredit = min(q.backgroundCredit+duration, maxCredit)
	case routine:
		q.routineCredit -= duration
		q.backgroundCredit = min(q.backgroundCredit+duration, maxCredit)
	case background:
		q.backgroundCredit = max(q.backgroundCredit-duration, -maxCredit)
	}
}

// pop returns the next event, or nil.
func (q *eventQueue) pop() (func(), priority) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events[routine] = append(q.events[routine], q.deferred...)
	clear(q.deferred)
	q.deferred = q.deferred[:0]
	order := [...]priority{heartbeat, urgent, shared, routine, background}
	if q.routineCredit > 0 {
		order[2], order[3] = routine, shared
	}
	if q.backgroundCredit > 0 {
		order[2], order[3], order[4] = background, order[2], order[3]
	}
	for _, level := range order {
		if events := q.events[level]; len(events) > 0 {
			event := events[0]
			events[0], q.events[level] = nil, events[1:]
			if len(events) == 1 {
				q.events[level] = events[:0] // so that the next push does not allocate
			}
			if q.busySince.IsZero() {
				q.busySince = time.Now()
			}
			return event, level
		}
	}
	q.markIdleLocked()
	return nil, routine
}

// runOrQueue runs a batch with events on the caller's goroutine if no other runs or waits. Waking the event goroutine would
// also wake a thread, which costs more than most events do.
func (r *Runtime) runOrQueue(level priority, events ...func()) {
	if r.consumer.TryLock() {
		defer r.consumer.Unlock()
		if r.queue.startInline(level, events) {
			defer r.queue.finishInline()
			r.runBatch(r.queue.pop())
			return
		}
	}
	r.queue.push(level, events...)
}

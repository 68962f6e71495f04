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
	// routineCredit is how much longer shared events have run than routine ones, within maxCredit. The two share time,
	// not turns: installing a partition takes a thousand times as long as a lookup. Only the consumer uses it.
	routineCredit time.Duration
	// backgroundCredit is how much longer those two have run than background events, within maxCredit either way. So
	// a miss waits for few partitions, and a flood of misses leaves half of the time to the partitions that end it.
	backgroundCredit time.Duration
	// envelopeBytes is the size of the peer envelopes among the events.
	envelopeBytes atomic.Int64
}

func (q *eventQueue) push(level priority, event func()) {
	q.mutex.Lock()
	q.events[level] = append(q.events[level], event)
	q.mutex.Unlock()
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *eventQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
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
			return event, level
		}
	}
	return nil, routine
}

package nodehost

import "sync"

// priority orders the events that wait for the node.
type priority int

const (
	// urgent events are few and decide whether this worker stays in the ring: heartbeats, lease polls and timers.
	urgent priority = iota
	// shared events are the steps of installs, revocations and other work that many requests can be waiting for.
	shared
	// routine events concern one request or one path.
	routine
	priorityCount
)

// eventQueue has any number of producers, which never block, and one consumer.
type eventQueue struct {
	mutex  sync.Mutex
	events [priorityCount][]func()
	// ready has an element if an event was pushed since the consumer last received from it.
	ready chan struct{}
	// takeCount makes the priorities below urgent alternate, so that neither starves.
	takeCount int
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

// pop returns the next event, or nil.
func (q *eventQueue) pop() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	order := [...]priority{urgent, shared, routine}
	if q.takeCount++; q.takeCount%2 == 0 {
		order[1], order[2] = routine, shared
	}
	for _, level := range order {
		if events := q.events[level]; len(events) > 0 {
			event := events[0]
			events[0], q.events[level] = nil, events[1:]
			return event
		}
	}
	return nil
}

package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// expiryQueue offers each value to expire after a fixed delay, again and again until expire returns true. All values
// share one timer.
type expiryQueue[Value any] struct {
	network     *peer.Network
	delay       time.Duration
	expire      func(Value) (isExpired bool)
	items       []timedValue[Value]
	isScheduled bool
}

type timedValue[Value any] struct {
	value Value
	dueAt clock.Time
}

func newExpiryQueue[Value any](network *peer.Network, delay time.Duration, expire func(Value) bool) expiryQueue[Value] {
	return expiryQueue[Value]{network: network, delay: delay, expire: expire}
}

func (q *expiryQueue[Value]) push(value Value) {
	q.items = append(q.items, timedValue[Value]{value, q.network.Now().Add(q.delay)})
	if !q.isScheduled {
		q.isScheduled = true
		q.network.AfterFunc(q.delay, q.expireDue)
	}
}

// pop removes the oldest value of a queue that is not empty.
func (q *expiryQueue[Value]) pop() Value {
	value := q.items[0].value
	q.items[0], q.items = timedValue[Value]{}, q.items[1:]
	return value
}

// expireOldest offers the oldest value of a queue that is not empty to expire, whether or not it is due.
func (q *expiryQueue[Value]) expireOldest() {
	if value := q.pop(); !q.expire(value) {
		q.push(value)
	}
}

func (q *expiryQueue[Value]) expireDue() {
	if q.network.IsStopped() {
		return
	}
	now := q.network.Now()
	for count := 0; count < policy.BatchSize && len(q.items) > 0 && q.items[0].dueAt <= now; count++ {
		q.expireOldest()
	}
	q.isScheduled = len(q.items) > 0
	switch {
	case !q.isScheduled:
	case q.items[0].dueAt <= now:
		q.network.AfterFunc(0, q.expireDue)
	default:
		q.network.AfterFunc(max(q.items[0].dueAt.Sub(now), q.delay/policy.BatchSize), q.expireDue)
	}
}

// expiringMap forgets each key a fixed time after it was last set.
type expiringMap[Key comparable, Value any] struct {
	values map[Key]timedValue[Value]
	keys   expiryQueue[Key]
}

func (m *expiringMap[Key, Value]) initialize(network *peer.Network, lifetime time.Duration) {
	m.values = map[Key]timedValue[Value]{}
	m.keys = newExpiryQueue(network, lifetime/2, func(key Key) bool {
		_, isLive := m.get(key, network.Now())
		if !isLive {
			delete(m.values, key)
		}
		return !isLive
	})
}

func (m *expiringMap[Key, Value]) get(key Key, now clock.Time) (value Value, ok bool) {
	if item := m.values[key]; now < item.dueAt {
		return item.value, true
	}
	return value, false
}

func (m *expiringMap[Key, Value]) set(key Key, value Value, now clock.Time) {
	if _, isQueued := m.values[key]; !isQueued {
		m.keys.push(key)
	}
	m.values[key] = timedValue[Value]{value, now.Add(2 * m.keys.delay)}
}

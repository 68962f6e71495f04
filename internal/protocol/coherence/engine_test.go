package coherence

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/ring"
)

// manualHost runs timers only in runNextTimer, and drops every message.
type manualHost struct {
	now, leaseExpiry clock.Time
	timers           []timedValue[func()] // by due time
}

func (h *manualHost) Now() clock.Time {
	h.now++
	return h.now
}

func (h *manualHost) AfterFunc(delay time.Duration, callback func()) {
	h.timers = append(h.timers, timedValue[func()]{callback, h.now.Add(delay)})
	slices.SortStableFunc(h.timers, func(a, b timedValue[func()]) int { return int(a.dueAt - b.dueAt) })
}

func (h *manualHost) LeaseExpiry() clock.Time { return h.leaseExpiry }

func (*manualHost) HandlePeerEpoch(uint64) {}

func (*manualHost) SendPeer(ring.Member, *peer.Envelope) {}

func (*manualHost) CountEvent(string) {}

// runNextTimer advances the clock to the earliest timer, runs it, and returns the time that has passed.
func (h *manualHost) runNextTimer() time.Duration {
	timer := h.timers[0]
	delay := max(timer.dueAt.Sub(h.now), 0)
	h.timers, h.now = h.timers[1:], h.now.Add(delay)
	timer.value()
	return delay
}

// newIsolatedEngine returns an Engine without leases, a store or a planner.
func newIsolatedEngine() (*Engine, *manualHost) {
	host := new(manualHost)
	self := ring.Member{ID: "self", Incarnation: 1, Weight: 1}
	network := peer.NewNetwork(self, host, host, time.Minute)
	network.AdoptEpoch(ring.New(ring.Document{Members: []ring.Member{self}}))
	return New(Config{StalenessBound: 30 * time.Second}, network, nil, nil), host
}

// Package peer gives the protocol's state machines their view of the cluster: the current ring, the leases, departures,
// and calls to other workers. It does no I/O and is not safe for concurrent use.
package peer

import (
	"maps"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Host performs the effects of a Network. No method blocks.
type Host interface {
	clock.Scheduler
	// SendPeer may lose, delay, duplicate or reorder envelope. Only the Incarnation and Address of to are set.
	// Neither side modifies envelope or its body afterwards.
	SendPeer(to ring.Member, envelope *Envelope)
	// CountEvent counts a named branch of the protocol, for metrics and for the simulator's coverage check.
	CountEvent(name string)
}

// Membership is the part of the membership machine that a Network uses.
type Membership interface {
	LeaseExpiry() clock.Time
	HandlePeerEpoch(epoch uint64)
}

// RetryDelay is the pause before a request is routed again after object.ErrNotOwner.
const RetryDelay = 20 * time.Millisecond

// Worker refers to an incarnation, with an epoch in which it was a member. So a later epoch without it shows that it
// has left, and not that it has yet to join.
type Worker struct {
	_           struct{} `cbor:",toarray"`
	Incarnation ring.Incarnation
	HostPort    string
	Epoch       uint64
}

// GetWorker returns the member of r at index.
func GetWorker(r *ring.Ring, index int) Worker {
	return Worker{Incarnation: r.Members[index].Incarnation, HostPort: r.Members[index].Address, Epoch: r.Epoch}
}

// GetWorkers returns the members of r.
func GetWorkers(r *ring.Ring) []Worker {
	workers := make([]Worker, len(r.Members))
	for index := range workers {
		workers[index] = GetWorker(r, index)
	}
	return workers
}

// IsAbsentFrom reports whether r, which can be nil, shows that w has left.
func (w Worker) IsAbsentFrom(r *ring.Ring) bool {
	return r != nil && r.Epoch > w.Epoch && r.FindMember(w.Incarnation) == nil
}

// Network is one incarnation's view of the cluster.
type Network struct {
	Host
	Self ring.Member
	// Ring is the current epoch, and Settled is the latest settled one. Each is nil until there is one.
	Ring, Settled *ring.Ring
	// RequestTimeout bounds every wait of a client's request.
	RequestTimeout time.Duration
	// IsJoinDelayed means that this incarnation stays out of the ring for a while, so no request should wait for its join.
	IsJoinDelayed bool

	membership Membership
	isStopped  bool
	waiters    []func()
	isTicking  bool
	settledAt  clock.Time
	departedAt map[ring.Incarnation]clock.Time

	handlers   map[string]func(*Envelope, func(any, error))
	lastCallID uint64
	calls      map[uint64]*call
	serving    map[servingKey]Worker // requests in progress, with the relay of their latest copy
	// refilledUntil paces the budgets of the links.
	refilledUntil clock.Time
	links         map[ring.Incarnation]*link
	congestion    congestion
	// backlogs has the workers with unread paced calls. isDeferrable is by the name of a method.
	backlogs     map[ring.Incarnation]*backlog
	isDeferrable map[string]bool
}

// NewNetwork returns the Network of self.
func NewNetwork(self ring.Member, host Host, membership Membership, requestTimeout time.Duration) *Network {
	n := &Network{
		Host: host, Self: self, RequestTimeout: requestTimeout, membership: membership,
		departedAt: map[ring.Incarnation]clock.Time{},
		handlers:   map[string]func(*Envelope, func(any, error)){},
		calls:      map[uint64]*call{},
		serving:    map[servingKey]Worker{},
		links:      map[ring.Incarnation]*link{},
		backlogs:   map[ring.Incarnation]*backlog{}, isDeferrable: map[string]bool{},
	}
	pingMethod.Handle(n, func(_ Worker, _ *Empty, reply func(*Empty, error)) { reply(&Empty{}, nil) })
	return n
}

// GetSelf returns this worker.
func (n *Network) GetSelf() Worker {
	self := Worker{Incarnation: n.Self.Incarnation, HostPort: n.Self.Address}
	if n.Ring != nil {
		self.Epoch = n.Ring.Epoch
	}
	return self
}

// HoldsLeases reports whether the membership leases are valid at now.
func (n *Network) HoldsLeases(now clock.Time) bool {
	return !n.isStopped && now < n.membership.LeaseExpiry()
}

// IsStopped reports whether this incarnation has ended.
func (n *Network) IsStopped() bool { return n.isStopped }

// IsSettled reports whether the current epoch is settled.
func (n *Network) IsSettled() bool { return n.Ring != nil && n.Ring == n.Settled }

// IsOwnedElsewhere reports whether a request for hash must go to another worker.
func (n *Network) IsOwnedElsewhere(hash uint64) bool {
	if n.Ring == nil {
		return n.isStopped || n.IsJoinDelayed
	}
	return n.isStopped || n.Ring.GetOwner(hash).Incarnation != n.Self.Incarnation
}

// HasLeft reports whether the current epoch has removed worker, which can still hold leases.
func (n *Network) HasLeft(worker Worker) bool { return worker.IsAbsentFrom(n.Ring) }

// GetDepartureTime returns a time by which worker had lost its leases for good, or 0 if it may still hold them.
func (n *Network) GetDepartureTime(worker Worker) clock.Time {
	if !worker.IsAbsentFrom(n.Settled) {
		return 0
	}
	if departedAt, ok := n.departedAt[worker.Incarnation]; ok {
		return departedAt
	}
	return n.settledAt
}

// NewDeadline returns the deadline of a request that arrives now.
func (n *Network) NewDeadline() clock.Time { return n.Now().Add(n.RequestTimeout) }

// ErrTimeout is the result of a request that waited until its deadline.
var ErrTimeout = object.ErrUnavailable.Withf("the request timed out while waiting for a lease, a takeover, the store or another worker")

// startReplyTimer runs callback after delay if isPending is still true after the messages that have arrived by then.
// Otherwise a worker with a backlog would do more work because of replies that it has yet to read.
func (n *Network) startReplyTimer(delay time.Duration, isPending func() bool, callback func()) {
	ifPending := func(next func()) func() {
		return func() {
			if isPending() {
				next()
			}
		}
	}
	n.AfterFunc(delay, ifPending(func() { n.AfterFunc(0, ifPending(callback)) }))
}

// WaitForChange runs callback once, after the next change of epoch, settlement or lease, and after a second at most,
// so that the caller can check its deadline.
func (n *Network) WaitForChange(callback func()) {
	n.waiters = append(n.waiters, callback)
	if !n.isTicking {
		n.isTicking = true
		n.AfterFunc(time.Second, func() {
			n.isTicking = false
			n.NotifyChange()
		})
	}
}

// NotifyChange runs the callbacks of WaitForChange.
func (n *Network) NotifyChange() {
	waiters := n.waiters
	n.waiters = nil
	for _, waiter := range waiters {
		waiter()
	}
}

// AdoptEpoch makes current the ring, and fails the calls to workers that have left it.
func (n *Network) AdoptEpoch(current *ring.Ring) {
	n.Ring = current
	clear(n.links)
	n.abortCalls()
}

// departureRetention is how long the exact time of a departure is kept.
const departureRetention = 5 * time.Minute

// SettleEpoch records that settled is settled, and reports whether that is news.
func (n *Network) SettleEpoch(settled *ring.Ring) bool {
	previous := n.Settled
	if previous != nil && settled.Epoch <= previous.Epoch {
		return false
	}
	n.Settled, n.settledAt = settled, n.Now()
	if settled.Epoch == n.Ring.Epoch {
		n.Settled = n.Ring
	}
	maps.DeleteFunc(n.departedAt, func(_ ring.Incarnation, departedAt clock.Time) bool {
		return n.settledAt.Sub(departedAt) > departureRetention
	})
	for index := 0; previous != nil && index < len(previous.Members); index++ {
		if worker := GetWorker(previous, index); worker.IsAbsentFrom(settled) {
			n.departedAt[worker.Incarnation] = n.settledAt
		}
	}
	maps.DeleteFunc(n.backlogs, func(_ ring.Incarnation, b *backlog) bool { return b.target.IsAbsentFrom(settled) })
	n.abortCalls()
	return true
}

// Stop ends this incarnation. Every waiting request and call fails with object.ErrNotOwner.
func (n *Network) Stop() {
	n.isStopped = true
	n.abortCalls()
}

// Join returns a function to call count times. The last call passes the first error to done. With a count of 0, done
// runs at once.
func Join(count int, done func(error)) func(error) {
	if count == 0 {
		done(nil)
	}
	var firstError error
	return func(err error) {
		if firstError == nil {
			firstError = err
		}
		count--
		if count == 0 {
			done(firstError)
		}
	}
}

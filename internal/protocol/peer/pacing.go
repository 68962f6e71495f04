package peer

import (
	"math"
	"time"

	"github.com/loxbridge/ringcache/internal/ring"
)

// The misses of the whole ring can meet at one worker whose views have expired. If they all waited in its queue, its LIST
// responses and replies would wait behind them until their deadlines, and it would never refresh those views. So once that queue
// is maxBacklogAge long, the calls of misses wait at their senders. That is a delay in the network, and does not affect safety.

const (
	// maxBacklogAge is how long a paced call may be unread at its target before further ones wait.
	maxBacklogAge = time.Second
	// minBacklogCount paced calls may be unread for any time.
	minBacklogCount = 2
	// releaseCount waiting calls are sent for each reply, so their number doubles in each round trip.
	releaseCount = 2
)

// backlog is the paced calls to one worker.
type backlog struct {
	target Worker
	// unread is the calls that were sent after every request that has a reply, oldest first. One that has timed out is still
	// in the target's queue, so it stays here.
	unread []*call
	// waiting is the calls that have not been sent, oldest first. Some can have ended.
	waiting []*call
	// isProbing means that a ping is in progress, as one is while calls wait.
	isProbing bool
}

func (n *Network) isFull(b *backlog) bool {
	return len(b.unread) >= minBacklogCount && n.Now().Sub(b.unread[0].startedAt) > maxBacklogAge
}

// startPacedCall sends c, or makes it wait.
func (n *Network) startPacedCall(c *call) {
	b := n.backlogs[c.request.To.Incarnation]
	if b == nil {
		b = &backlog{target: c.request.To}
		n.backlogs[b.target.Incarnation] = b
	}
	if len(b.waiting) == 0 && !n.isFull(b) {
		b.unread = append(b.unread, c)
		n.transmit(c)
		return
	}
	n.CountEvent("call_paced")
	b.waiting = append(b.waiting, c)
	n.AfterFunc(max(c.deadline.Sub(n.Now()), 0), func() {
		if c.attemptCount == 0 {
			n.finishCall(c, nil, ErrTimeout)
		}
		for len(b.waiting) > 0 && b.waiting[0].done == nil {
			b.waiting[0], b.waiting = nil, b.waiting[1:]
		}
	})
	n.probeBacklog(b)
}

// probeBacklog obtains a reply that is later than the unread calls. They can be lost, or wait in their handlers for a LIST.
func (n *Network) probeBacklog(b *backlog) {
	if b.isProbing || len(b.waiting) == 0 {
		return
	}
	b.isProbing = true
	pingMethod.Call(n, b.target, &Empty{}, math.MaxInt64, func(_ *Empty, err error) {
		if b.isProbing = false; err == nil {
			n.probeBacklog(b)
		}
	})
}

// advanceBacklog records that worker has read the requests up to callID, and sends calls that have waited.
func (n *Network) advanceBacklog(worker ring.Incarnation, callID uint64) {
	b := n.backlogs[worker]
	if b == nil {
		return
	}
	for len(b.unread) > 0 && b.unread[0].request.CallID <= callID {
		b.unread[0], b.unread = nil, b.unread[1:]
	}
	for count := 0; count < releaseCount && len(b.waiting) > 0 && !n.isFull(b); {
		// The newest goes first, because an old call would reach its deadline in the target's queue.
		c := b.waiting[len(b.waiting)-1]
		if b.waiting = b.waiting[:len(b.waiting)-1]; c.done == nil {
			continue
		}
		// Identifiers follow the order of transmission.
		delete(n.calls, c.request.CallID)
		n.lastCallID++
		n.calls[n.lastCallID], c.request.CallID, c.startedAt = c, n.lastCallID, n.Now()
		b.unread, count = append(b.unread, c), count+1
		n.transmit(c)
	}
	if len(b.unread) == 0 {
		delete(n.backlogs, worker)
	}
}

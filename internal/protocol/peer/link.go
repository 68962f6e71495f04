package peer

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Retransmissions go directly and through a third worker in turn. Once a member has answered only through a relay, calls
// to it start at that relay until it answers a direct ping, because a page can take ten calls in a row.

const (
	firstRetransmissionDelay      = 250 * time.Millisecond
	maxRetransmissionDelay        = time.Second
	backgroundRetransmissionDelay = 3 * time.Second
	// retransmissionBudget is the retransmissions to one worker per firstRetransmissionDelay. Each that was needed earns
	// as many again, so a link that has healed drains quickly, and a worker that is overloaded gets few copies.
	retransmissionBudget = 4
	// refillSpacing is the mean time between two new budgets on any links. A worker whose every call is late is itself slow.
	refillSpacing = 25 * time.Millisecond
	// linkProbeInterval separates the direct pings of a member that is reached through a relay.
	linkProbeInterval = 500 * time.Millisecond
)

var pingMethod = Method[Empty, Empty]{Name: "ping", AwaitsDeparture: true}

// Methods lists this package's calls, for decoding.
var Methods = []Descriptor{pingMethod}

// link is what is known of the way to one worker.
type link struct {
	// repliedAt is the latest reply that took no relay.
	repliedAt clock.Time
	// answeredCallAt is the latest start of a call that has such a reply.
	answeredCallAt clock.Time
	// relay is the first route of new calls, if its Incarnation is not 0.
	relay    Worker
	probedAt clock.Time
	// credit is the retransmissions that may be sent. It was last raised to the budget at refilledAt.
	credit     int
	refilledAt clock.Time
}

func (n *Network) getLink(worker Worker) *link {
	l := n.links[worker.Incarnation]
	if l == nil {
		l = new(link)
		n.links[worker.Incarnation] = l
	}
	return l
}

func (n *Network) takeCredit(l *link, now clock.Time) bool {
	if now.Sub(l.refilledAt) >= firstRetransmissionDelay && n.refilledUntil < now {
		n.refilledUntil = max(n.refilledUntil, now.Add(-maxRetransmissionDelay)).Add(refillSpacing)
		l.credit, l.refilledAt = max(l.credit, retransmissionBudget), now
	}
	if l.credit == 0 {
		return false
	}
	l.credit--
	return true
}

func (n *Network) transmit(c *call) {
	envelope := c.request
	if envelope.To.Incarnation != n.Self.Incarnation {
		envelope.Via, envelope.IsRepeated = n.chooseRoute(c), c.attemptCount > 0
		c.attemptCount++
		n.scheduleRetransmission(c, n.Now())
	}
	n.send(&envelope)
}

func (n *Network) scheduleRetransmission(c *call, sentAt clock.Time) {
	scheduledAt, delay := n.Now(), min(firstRetransmissionDelay<<min(c.attemptCount-1, 2), maxRetransmissionDelay)
	if c.isBackground {
		delay = backgroundRetransmissionDelay * time.Duration(min(c.attemptCount*c.attemptCount, 4))
	}
	retransmit := func() {
		now, l := n.Now(), n.getLink(c.request.To)
		// If the link works, the target is only busy, and a copy would add to its backlog.
		// While it answers only earlier calls, c is still in that backlog.
		isWorking := l.repliedAt > scheduledAt || (now.Sub(max(l.repliedAt, sentAt)) < n.ScaleTimeout(delay) && n.IsCongested())
		isBusy := isWorking && (l.answeredCallAt < sentAt || now.Sub(sentAt) < n.ScaleTimeout(maxRetransmissionDelay))
		switch {
		case now >= c.deadline:
			n.finishCall(c, nil, ErrTimeout)
		case isBusy || !n.takeCredit(l, now):
			n.scheduleRetransmission(c, sentAt)
		default:
			n.CountEvent("call_retransmitted")
			n.transmit(c)
		}
	}
	n.startReplyTimer(delay, func() bool { return c.done != nil }, retransmit)
}

func (n *Network) send(envelope *Envelope) {
	envelope.From = n.GetSelf()
	switch {
	case envelope.To.Incarnation == n.Self.Incarnation:
		n.AfterFunc(0, func() { n.HandleEnvelope(envelope) })
	case envelope.Via.Incarnation != 0:
		n.sendTo(envelope.Via, envelope)
	default:
		n.sendTo(envelope.To, envelope)
	}
}

func (n *Network) sendTo(hop Worker, envelope *Envelope) {
	n.SendPeer(ring.Member{Incarnation: hop.Incarnation, Address: hop.HostPort}, envelope)
}

// chooseRoute returns the relay of c's next transmission, or the zero Worker for the direct link.
func (n *Network) chooseRoute(c *call) Worker {
	if c.attemptCount%2 == 1 {
		return n.chooseRelay(c)
	}
	if l := n.links[c.request.To.Incarnation]; l != nil && l.relay.Incarnation != 0 && c.attemptCount == 0 {
		n.CountEvent("call_started_at_relay")
		n.probeLink(c.request.To, l)
		return l.relay
	}
	return Worker{}
}

// chooseRelay returns a different third worker for each attempt, or the zero Worker in a ring of two.
func (n *Network) chooseRelay(c *call) Worker {
	memberCount := len(n.Ring.Members)
	for offset := range min(memberCount, 3) {
		relay := GetWorker(n.Ring, int((c.request.CallID+uint64(c.attemptCount/2+offset))%uint64(memberCount)))
		if relay.Incarnation != n.Self.Incarnation && relay.HostPort != c.request.To.HostPort {
			return relay
		}
	}
	return Worker{}
}

// recordReply notes the route of a reply. c is its call, or nil.
func (n *Network) recordReply(reply *Envelope, c *call) {
	l := n.getLink(reply.From)
	n.recordRoundTrip(c, reply)
	if c != nil && reply.IsRepeated {
		l.credit = min(l.credit+retransmissionBudget, max(len(n.calls), retransmissionBudget))
	}
	switch {
	case reply.Via.Incarnation == 0:
		l.repliedAt, l.relay = n.Now(), Worker{}
		if c != nil {
			l.answeredCallAt = max(l.answeredCallAt, c.startedAt)
		}
	case c == nil || n.HasLeft(reply.Via):
	case l.relay.Incarnation != 0:
		l.relay = reply.Via
	case l.repliedAt < c.startedAt:
		l.relay, l.probedAt = reply.Via, 0
		n.probeLink(reply.From, l) // a member that was only slow answers at once
	}
}

// probeLink sends a ping that is never retransmitted, and whose reply matches no call.
func (n *Network) probeLink(to Worker, l *link) {
	if now := n.Now(); l.probedAt == 0 || now.Sub(l.probedAt) >= linkProbeInterval {
		l.probedAt = now
		n.lastCallID++
		n.send(&Envelope{To: to, Method: pingMethod.Name, CallID: n.lastCallID, Body: &Empty{}})
	}
}

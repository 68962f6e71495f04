package peer

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// clockSample is a timestamp that a peer sent while the current epoch was settled there, so a bound derived from it
// is never earlier than that peer's latest takeover.
type clockSample struct {
	sentAt, receivedAt clock.Time
}

func (s *clockSample) computeBound(now clock.Time) clock.Time {
	return s.sentAt.Add(clock.SubtractDrift(now.Sub(s.receivedAt)))
}

type clocks struct {
	samples map[ring.Incarnation]*clockSample
	// waiters share the round of pings in flight. It is nil between rounds.
	waiters []func(error)
}

type pingRequest struct {
	Epoch uint64
}

var pingMethod = Method[pingRequest, Empty]{Name: "ping", IsUrgent: true}

// Methods lists this package's calls, for decoding.
var Methods = []Descriptor{pingMethod}

func (n *Network) registerPing() {
	pingMethod.Handle(n, func(_ Address, request *pingRequest, reply func(*Empty, error)) {
		n.WaitForEpoch(request.Epoch, n.NewDeadline(), func(err error) { reply(&Empty{}, err) })
	})
}

func (n *Network) recordClockSample(envelope *Envelope) {
	if !envelope.IsSettled || n.Ring == nil || envelope.Epoch != n.Ring.Epoch {
		return
	}
	now := n.Now()
	if sample := n.clocks.samples[envelope.From.Incarnation]; sample == nil {
		n.clocks.samples[envelope.From.Incarnation] = &clockSample{envelope.SentAt, now}
	} else if envelope.SentAt > sample.computeBound(now) {
		*sample = clockSample{envelope.SentAt, now}
	}
}

// ForgetClocks makes the next GetClockBounds ask every member, so that its bounds follow whatever has happened by now.
func (n *Network) ForgetClocks() { clear(n.clocks.samples) }

// GetClockBounds calls done, at a moment when the current epoch is settled on every member, with a lower bound on each
// member's clock at that moment, in the order of Ring.Members. A sample loses 2% of its age in precision, so members
// whose sample is older than maxAge are pinged first. The error is object.ErrNotOwner if the epoch changes meanwhile.
func (n *Network) GetClockBounds(maxAge time.Duration, deadline clock.Time, done func([]clock.Time, error)) {
	if n.Ring == nil {
		done(nil, object.ErrNotOwner)
		return
	}
	epoch, oldest := n.Ring.Epoch, n.Now().Add(-maxAge)
	var attempt func(error)
	attempt = func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		n.WaitForEpoch(epoch, deadline, func(err error) {
			if err != nil {
				done(nil, err)
			} else if bounds, missing := n.computeClockBounds(oldest); len(missing) == 0 {
				done(bounds, nil)
			} else {
				n.pingMembers(missing, deadline, attempt)
			}
		})
	}
	attempt(nil)
}

func (n *Network) computeClockBounds(oldest clock.Time) (bounds []clock.Time, missing []ring.Incarnation) {
	now := n.Now()
	bounds = make([]clock.Time, len(n.Ring.Members))
	for i := range n.Ring.Members {
		incarnation := n.Ring.Members[i].Incarnation
		if sample := n.clocks.samples[incarnation]; incarnation == n.Self.Incarnation {
			bounds[i] = now
		} else if sample != nil && sample.receivedAt >= oldest {
			bounds[i] = sample.computeBound(now)
		} else {
			missing = append(missing, incarnation)
		}
	}
	return bounds, missing
}

func (n *Network) pingMembers(members []ring.Incarnation, deadline clock.Time, done func(error)) {
	if n.clocks.waiters = append(n.clocks.waiters, done); len(n.clocks.waiters) > 1 {
		return
	}
	finish := Join(len(members), func(err error) {
		waiters := n.clocks.waiters
		n.clocks.waiters = nil
		for _, waiter := range waiters {
			waiter(err)
		}
	})
	request := &pingRequest{n.Ring.Epoch}
	for _, member := range members {
		delete(n.clocks.samples, member) // so that the reply replaces it, however long the reply takes
		pingMethod.Call(n, member, request, deadline, func(_ *Empty, err error) { finish(err) })
	}
}

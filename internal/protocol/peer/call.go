package peer

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A call is a request that is retransmitted until it is answered. A lost reply makes the handler run again, so every
// handler is idempotent.

// Kind says what an envelope carries.
type Kind uint8

// The kinds of envelope.
const (
	KindRequest Kind = iota
	KindReply
)

// Envelope is one message between workers.
type Envelope struct {
	_ struct{} `cbor:",toarray"`
	// From has the sender's current epoch. Via is the relay, if its Incarnation is not 0.
	From, To, Via Worker
	Kind          Kind
	Method        string
	CallID        uint64 // 0 if the sender expects no reply
	// IsBulk selects the connection for large bodies, so that they do not delay revocations.
	IsBulk bool
	// IsRepeated marks a retransmission, and the reply to a request whose first transmission had not arrived.
	IsRepeated bool
	Error      *object.Error
	Body       any `cbor:"-"`
}

// Method describes one kind of call.
type Method[Request, Reply any] struct {
	Name   string
	IsBulk bool
	// IsBackground makes retransmissions rare, because no request waits for the call.
	IsBackground bool
	// AwaitsDeparture keeps the call going until its target can hold no leases, not only until it has left the ring.
	AwaitsDeparture bool
	// IsPaced makes the call wait at this worker while its target has a backlog. No handler of a paced call may wait for another.
	IsPaced bool
	// GetHandlerDelay, if it is not nil, returns how long the handler has waited. The call then measures the round trip.
	GetHandlerDelay func(*Reply) time.Duration
}

type call struct {
	request                       Envelope
	isBackground, awaitsDeparture bool
	startedAt, deadline           clock.Time
	attemptCount                  int
	getHandlerDelay               func(reply any) time.Duration
	done                          func(any, error)
}

type servingKey struct {
	from   ring.Incarnation
	callID uint64
}

// Handle registers the handler of m. The handler calls reply exactly once, now or in a later event.
func (m Method[Request, Reply]) Handle(n *Network, handler func(from Worker, request *Request, reply func(*Reply, error))) {
	n.isDeferrable[m.Name] = m.IsDeferrable()
	n.handlers[m.Name] = func(envelope *Envelope, reply func(any, error)) {
		handler(envelope.From, envelope.Body.(*Request), func(body *Reply, err error) { reply(body, err) })
	}
}

// Call sends request to a worker, which can be this one. done runs once, in a later event. Its error is
// object.ErrNotOwner once the target is gone, and ErrTimeout after deadline.
func (m Method[Request, Reply]) Call(n *Network, to Worker, request *Request, deadline clock.Time, done func(*Reply, error)) {
	n.lastCallID++
	c := &call{isBackground: m.IsBackground, awaitsDeparture: m.AwaitsDeparture, startedAt: n.Now(), deadline: deadline}
	c.request = Envelope{To: to, Method: m.Name, CallID: n.lastCallID, IsBulk: m.IsBulk, Body: request}
	c.done = func(body any, err error) {
		reply, _ := body.(*Reply)
		done(reply, err)
	}
	if getDelay := m.GetHandlerDelay; getDelay != nil {
		c.getHandlerDelay = func(reply any) time.Duration { return getDelay(reply.(*Reply)) }
	}
	n.calls[n.lastCallID] = c
	switch {
	case n.abortIfTargetIsGone(c):
	case m.IsPaced && to.Incarnation != n.Self.Incarnation:
		n.startPacedCall(c)
	default:
		n.transmit(c)
	}
}

// CallOwner is Call to the owner of hash, whichever worker that becomes.
func (m Method[Request, Reply]) CallOwner(n *Network, hash uint64, request *Request, deadline clock.Time, done func(*Reply, error)) {
	delay := RetryDelay
	var attempt func()
	handleReply := func(reply *Reply, err error) {
		switch {
		case !errors.Is(err, object.ErrNotOwner) || n.isStopped:
			done(reply, err)
		case n.Now() >= deadline:
			done(nil, ErrTimeout)
		default:
			n.AfterFunc(delay, attempt)
			delay = min(2*delay, firstRetransmissionDelay)
		}
	}
	attempt = func() {
		if n.Ring == nil {
			n.AfterFunc(0, func() { done(nil, object.ErrNotOwner) })
		} else {
			m.Call(n, GetWorker(n.Ring, n.Ring.GetOwnerIndex(hash)), request, deadline, handleReply)
		}
	}
	attempt()
}

// NotifyOwner sends request to the owner of hash once, and expects no reply.
func (m Method[Request, Reply]) NotifyOwner(n *Network, hash uint64, request *Request) {
	if n.Ring != nil && !n.isStopped {
		n.send(&Envelope{To: GetWorker(n.Ring, n.Ring.GetOwnerIndex(hash)), Method: m.Name, Body: request})
	}
}

// NewBody returns a new value to decode the body of an envelope of m into.
func (m Method[Request, Reply]) NewBody(kind Kind) any {
	if kind == KindRequest {
		return new(Request)
	}
	return new(Reply)
}

// GetName returns m.Name.
func (m Method[Request, Reply]) GetName() string { return m.Name }

// IsDeferrable reports whether the messages of m take long to handle, and no request waits for them.
func (m Method[Request, Reply]) IsDeferrable() bool { return m.IsBulk && m.IsBackground }

// Descriptor is a Method of any types, for decoding.
type Descriptor interface {
	GetName() string
	IsDeferrable() bool
	NewBody(kind Kind) any
}

// Empty is the body of a request or reply without fields.
type Empty struct{}

func (n *Network) abortIfTargetIsGone(c *call) (isGone bool) {
	isGone = n.isStopped || (n.HasLeft(c.request.To) && (!c.awaitsDeparture || n.GetDepartureTime(c.request.To) != 0)) // R9
	if isGone {
		n.AfterFunc(0, func() { n.finishCall(c, nil, object.ErrNotOwner) })
	}
	return isGone
}

func (n *Network) abortCalls() {
	for _, id := range slices.Sorted(maps.Keys(n.calls)) {
		n.abortIfTargetIsGone(n.calls[id])
	}
}

func (n *Network) finishCall(c *call, body any, err error) {
	done := c.done
	if done == nil {
		return
	}
	delete(n.calls, c.request.CallID)
	c.request.Body, c.done = nil, nil
	done(body, err)
}

// HandleEnvelope receives one message.
func (n *Network) HandleEnvelope(envelope *Envelope) {
	if n.isStopped {
		return
	}
	if envelope.To.Incarnation != n.Self.Incarnation {
		// The target can be an earlier incarnation at this address.
		if envelope.Via.Incarnation == n.Self.Incarnation && envelope.To.HostPort != n.Self.Address {
			n.CountEvent("call_relayed")
			n.sendTo(envelope.To, envelope)
		}
		return
	}
	if n.Ring == nil || envelope.From.Epoch > n.Ring.Epoch {
		n.membership.HandlePeerEpoch(envelope.From.Epoch)
	}
	if envelope.Kind == KindRequest {
		n.serveRequest(envelope)
		return
	}
	c := n.calls[envelope.CallID]
	n.recordReply(envelope, c)
	if !n.isDeferrable[envelope.Method] { // Such requests have their own queue.
		n.advanceBacklog(envelope.From.Incarnation, envelope.CallID)
	}
	switch {
	case c == nil || c.request.To.Incarnation != envelope.From.Incarnation:
	case envelope.Error != nil:
		n.finishCall(c, nil, envelope.Error)
	default:
		n.finishCall(c, envelope.Body, nil)
	}
}

func (n *Network) serveRequest(request *Envelope) {
	if request.CallID == 0 {
		n.handlers[request.Method](request, func(any, error) {})
		return
	}
	key := servingKey{request.From.Incarnation, request.CallID}
	_, isServing := n.serving[key]
	n.serving[key] = request.Via
	if isServing {
		return
	}
	reply := &Envelope{
		To: request.From, Kind: KindReply, Method: request.Method, CallID: request.CallID, IsBulk: request.IsBulk,
		IsRepeated: request.IsRepeated,
	}
	n.handlers[request.Method](request, func(body any, err error) {
		reply.Via, reply.Error = n.serving[key], object.ToError(err)
		if err == nil {
			reply.Body = body
		}
		delete(n.serving, key)
		// The callers of a stopped worker wait for its removal, as they do after a crash.
		if !n.isStopped {
			n.send(reply)
		}
	})
}

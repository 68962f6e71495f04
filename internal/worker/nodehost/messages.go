package nodehost

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/node"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Each connection class has its own connection, so that heartbeats never queue behind calls, nor revocations behind partitions and pages.
// A payload is its connection class, then a CBOR membership.Message, or a CBOR peer.Envelope followed by its CBOR body, if any.
const (
	membershipClass uint8 = iota
	controlClass
	bulkClass
	// heartbeatTag replaces membershipClass in a payload from appendHeartbeat.
	heartbeatTag
)

// decoding accepts any bytes in a string, because keys are opaque.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()

type outgoingMessage struct {
	address string
	class   uint8
	values  []any
}

func (h *host) SendMembership(to ring.Member, message *membership.Message) {
	h.messageCounts["membership"]++
	h.outbox = append(h.outbox, outgoingMessage{to.Address, membershipClass, []any{message}})
}

func (h *host) SendPeer(to ring.Member, envelope *peer.Envelope) {
	h.messageCounts[envelope.Method]++
	message := outgoingMessage{to.Address, controlClass, []any{envelope}}
	if envelope.IsBulk {
		message.class = bulkClass
	}
	if envelope.Body != nil {
		message.values = append(message.values, envelope.Body)
	}
	h.outbox = append(h.outbox, message)
}

// maxLoneMessageCount messages, such as the heartbeats of a tick, are written by the consumer. More would keep events waiting.
const maxLoneMessageCount = 24

// sendOutbox sends the messages of a batch. If there are many, those to one worker share a write.
func (r *Runtime) sendOutbox() {
	writesItself := len(r.outbox) <= maxLoneMessageCount && r.queue.getLength() == 0
	slices.SortStableFunc(r.outbox, func(a, b outgoingMessage) int { return strings.Compare(a.address, b.address) })
	for _, message := range r.outbox {
		r.sendMessage(message, writesItself)
	}
	clear(r.outbox)
	r.outbox = r.outbox[:0]
}

func (r *Runtime) sendMessage(message outgoingMessage, isAlone bool) {
	payload := &r.encoded
	payload.Reset()
	if heartbeat, ok := message.values[0].(*membership.Message); ok {
		if encoded, ok := appendHeartbeat(append(payload.AvailableBuffer(), heartbeatTag), *heartbeat); ok {
			payload.Write(encoded) // keeps the capacity
			r.config.Send(message.address, message.class, payload.Bytes(), isAlone)
			return
		}
	}
	payload.WriteByte(message.class)
	for _, value := range message.values {
		if err := cbor.MarshalToBuffer(value, payload); err != nil {
			panic(fmt.Sprintf("nodehost: encode %T: %v", value, err))
		}
	}
	r.config.Send(message.address, message.class, payload.Bytes(), isAlone)
}

// maxInlineMessageSize admits heartbeats, revocations, and partitions of about a hundred entries.
const maxInlineMessageSize = 8 << 10

// HandleMessage receives the payload of a peer message. If too many envelopes are queued, it blocks until its own has been
// handled. That stops the reads of one connection, whose sender's queue is bounded too. Membership messages have another
// connection.
func (r *Runtime) HandleMessage(payload []byte) {
	r.submitMessage(payload, r.isQueueFull(len(payload)))
}

// TryHandleMessage is HandleMessage, unless that would block.
func (r *Runtime) TryHandleMessage(payload []byte) bool {
	if r.isQueueFull(len(payload)) {
		return false
	}
	r.submitMessage(payload, false)
	return true
}

func (r *Runtime) isQueueFull(payloadSize int) bool {
	return r.queue.envelopeBytes.Load()+int64(payloadSize+envelopeOverhead) > maxQueuedEnvelopeBytes
}

func (r *Runtime) submitMessage(payload []byte, shouldWait bool) {
	submit := r.queue.push
	if len(payload) <= maxInlineMessageSize {
		submit = r.runOrQueue
	}
	switch message, err := decodeMessage(payload); message := message.(type) {
	case *membership.Message:
		submit(heartbeat, func() { r.node.Membership.HandleMessage(message) })
	case *peer.Envelope:
		level := shared
		if findMethod(message.Method).IsDeferrable() {
			level = background
		}
		r.submitEnvelope(submit, level, len(payload), shouldWait, func() { r.node.Network.HandleEnvelope(message) })
	default:
		r.config.Logger.Error("discarded a peer message", "error", err)
	}
}

// An envelope takes envelopeOverhead bytes more than its payload, so at most 16,384 are queued.
const maxQueuedEnvelopeBytes, envelopeOverhead = 16 << 20, 1 << 10

// submitEnvelope charges the envelope to the queue until handle has run.
func (r *Runtime) submitEnvelope(submit func(priority, ...func()), level priority, payloadSize int, shouldWait bool, handle func()) {
	size := int64(payloadSize + envelopeOverhead)
	r.queue.envelopeBytes.Add(size)
	var handled chan struct{}
	if shouldWait {
		handled = make(chan struct{})
	}
	submit(level, func() {
		handle()
		r.queue.envelopeBytes.Add(-size)
		if handled != nil {
			close(handled)
		}
	})
	if handled != nil {
		select {
		case <-handled:
		case <-r.ctx.Done():
		}
	}
}

// findMethod returns nil if name is unknown.
func findMethod(name string) peer.Descriptor {
	for _, method := range node.Methods {
		if method.GetName() == name {
			return method
		}
	}
	return nil
}

func decodeMessage(payload []byte) (any, error) {
	if len(payload) == 0 {
		return nil, errors.New("the payload is empty")
	}
	if payload[0] == heartbeatTag {
		message, err := decodeHeartbeat(payload[1:])
		if err != nil {
			return nil, err
		}
		return message, nil
	}
	if payload[0] == membershipClass {
		message := new(membership.Message)
		if err := decoding.Unmarshal(payload[1:], message); err != nil {
			return nil, err
		}
		return message, nil
	}
	envelope := new(peer.Envelope)
	body, err := decoding.UnmarshalFirst(payload[1:], envelope)
	if err != nil {
		return nil, err
	}
	method := findMethod(envelope.Method)
	if method == nil {
		return nil, fmt.Errorf("method %q is unknown", envelope.Method)
	}
	if envelope.Kind == peer.KindRequest || envelope.Error == nil {
		envelope.Body = method.NewBody(envelope.Kind)
		if err := decoding.Unmarshal(body, envelope.Body); err != nil {
			return nil, fmt.Errorf("body of method %q: %w", envelope.Method, err)
		}
	}
	return envelope, nil
}

// HandleRefused receives the address of a peer that has refused a connection.
func (r *Runtime) HandleRefused(address string) {
	r.queue.push(heartbeat, func() {
		if current := r.node.Network.Ring; current != nil {
			if index := slices.IndexFunc(current.Members,
				func(member ring.Member) bool { return member.Address == address }); index >= 0 {
				r.node.Membership.ReportRefused(current.Members[index].Incarnation)
			}
		}
	})
}

package membership

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Host performs the effects of a Machine. No method blocks, and each callback runs later, as a separate event.
type Host interface {
	clock.Scheduler
	// SendMembership may lose, delay, duplicate or reorder message. Neither side modifies it afterwards.
	SendMembership(to ring.Member, message *Message)
	// GetDocument reads the ring document once. With a nonzero knownETag, done can receive object.ErrNotModified.
	// A missing document gives object.ErrNotFound.
	GetDocument(knownETag object.ETag, done func(ring.Document, object.ETag, error))
	// PutDocument writes the ring document once, with If-Match, or with If-None-Match: * if expectedETag is zero.
	PutDocument(document ring.Document, expectedETag object.ETag, done func(object.ETag, error))
	// PutJoinToken stores the incarnation of self under its address, unconditionally.
	PutJoinToken(self Endpoint, done func(error))
	// GetJoinToken reads the incarnation that is stored under address, which is 0 if there is none.
	GetJoinToken(address string, done func(ring.Incarnation, error))
}

// Listener receives the state changes of a Machine, synchronously.
type Listener interface {
	// HandleEpoch reports each adopted epoch that has this incarnation as a member. hasSkipped is true for the first,
	// and if the previous adopted epoch is not the one before. One event can adopt several epochs.
	HandleEpoch(current *ring.Ring, hasSkipped bool)
	// HandleSettled reports that an adopted epoch is settled. It can be older than the current epoch.
	HandleSettled(settled *ring.Ring)
	// HandleLeaseRenewed reports that LeaseExpiry may have changed. It can decrease when an epoch is adopted.
	HandleLeaseRenewed()
	// HandleRemoved reports that this incarnation has ended: it was removed, has drained, or saw another cluster id.
	// The Machine does nothing afterwards.
	HandleRemoved()
}

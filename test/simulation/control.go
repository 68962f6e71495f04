package simulation

import (
	"cmp"
	"maps"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/ring"
)

// PutJoinToken implements membership.Host.
func (p *process) PutJoinToken(self membership.Endpoint, done func(error)) {
	p.callStore(storeJoinToken, "", func() error {
		p.getControlPrefix().joinTokens[self.Address] = self.Incarnation
		return nil
	}, done)
}

// GetJoinToken implements membership.Host.
func (p *process) GetJoinToken(address string, done func(ring.Incarnation, error)) {
	var incarnation ring.Incarnation
	p.callStore(storeJoinToken, "", func() error {
		incarnation = p.getControlPrefix().joinTokens[address]
		return nil
	}, func(err error) { done(incarnation, err) })
}

// controlPrefix holds the objects of membership.
type controlPrefix struct {
	document     *ring.Document
	documentETag object.ETag
	// joinTokens are keyed by address.
	joinTokens map[string]ring.Incarnation
	// outageLease is the longest with which a process has started.
	outageLease time.Duration
}

func (s *simulation) copyControlPrefix() *controlPrefix {
	return &controlPrefix{s.store.document, s.store.documentETag, maps.Clone(s.store.joinTokens), s.store.outageLease}
}

func (p *process) getControlPrefix() *controlPrefix {
	return cmp.Or(p.s.store.copies[p.worker], &p.s.store.controlPrefix)
}

func (p *process) usesCopy() bool { return p.s.store.copies[p.worker] != nil }

// readOutageLease is the membership.Config.ReadOutageLease of p.
func (p *process) readOutageLease(done func(time.Duration, error)) {
	var lease time.Duration
	p.callStore(storeJoinToken, "", func() error { lease = p.getControlPrefix().outageLease; return nil }, func(err error) { done(lease, err) })
}

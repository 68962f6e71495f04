package coherence

import (
	"math"
	"time"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/ring"
)

// renewalRelay carries bulletins from the view servers to the sharers, and reports of use back. If each sharer polled each
// server instead, a worker's messages would grow with the ring.
//
// The N members form about √N groups, and the first of each is its relay. In each interval, a relay asks its members for
// their bulletins, and every relay for those of its group. A sharer asks its own relay for all. That is three calls per
// member in any ring. Each reply is from memory, so nobody waits for a failed worker. A sharer that receives no bulletin polls
// the server itself. journal/relayed-renewals.md has the alternatives.
type renewalRelay struct {
	*environment
	sharer     *sharer
	viewServer *viewServer

	// bulletins has the latest bulletin of each server that this worker has received as a relay.
	bulletins btree.Map[ring.Incarnation, heldBulletin]
	// uses has the reports that go out with the next calls, by view server.
	uses map[ring.Incarnation]varintPairs
	// neededUntil is, for each scope, the time until which this worker makes its calls. isTicking is true while a timer is set.
	neededUntil [scopeCount]clock.Time
	isTicking   bool
}

type heldBulletin struct {
	bulletin
	// createdAt is a lower bound by this worker's clock.
	createdAt clock.Time
}

// relayScope selects the bulletins of a reply.
type relayScope uint8

const (
	scopeMember relayScope = iota
	scopeGroup
	scopeRing
	scopeCount
)

type relayRequest struct {
	_     struct{} `cbor:",toarray"`
	Scope relayScope
	Uses  []serverUses
}

// serverUses has the pairs of appendUse for one view server.
type serverUses struct {
	_      struct{} `cbor:",toarray"`
	Server ring.Incarnation
	Uses   varintPairs
}

type relayReply struct {
	_         struct{} `cbor:",toarray"`
	Bulletins []bulletin
}

var relayMethod = peer.Method[relayRequest, relayReply]{
	Name: "relay", IsBulk: true, IsBackground: true, GetHandlerDelay: func(*relayReply) time.Duration { return 0 },
}

func (rl *renewalRelay) initialize(e *Engine) {
	*rl = renewalRelay{environment: e.environment, sharer: &e.sharer, viewServer: &e.viewServer, uses: map[ring.Incarnation]varintPairs{}}
	relayMethod.Handle(rl.network, rl.handleRelay)
}

// queueUses adds to the reports for server. They are lost if a call fails, or if there are too many.
func (rl *renewalRelay) queueUses(server ring.Incarnation, uses varintPairs) {
	if queued := rl.uses[server]; len(queued) < maxPartBytes/len(rl.network.Ring.Members) {
		rl.uses[server] = append(queued, uses...)
	}
}

// requestBulletins keeps the calls of scope going for duration and a few more intervals.
func (rl *renewalRelay) requestBulletins(scope relayScope, duration time.Duration) {
	rl.neededUntil[scope] = rl.network.Now().Add(duration + rl.timing.GetBulletinLifetime())
	if !rl.isTicking {
		rl.isTicking = true
		rl.network.AfterFunc(0, rl.callPeriodically)
	}
}

// getGroupSize returns the size of every group but the last.
func (rl *renewalRelay) getGroupSize() int {
	return int(math.Ceil(math.Sqrt(float64(len(rl.network.Ring.Members)))))
}

// getGroup returns the range of member indexes of this worker's group.
func (rl *renewalRelay) getGroup() (first, end int) {
	size := rl.getGroupSize()
	first = max(rl.network.Ring.FindMemberIndex(rl.network.Self.Incarnation), 0) / size * size
	return first, min(first+size, len(rl.network.Ring.Members))
}

// callPeriodically calls the nearest targets first, so that each report takes its shortest route.
func (rl *renewalRelay) callPeriodically() {
	now := rl.network.Now()
	defer clear(rl.uses)
	for _, held := range rl.bulletins.Values() {
		if now.Sub(held.createdAt) > rl.timing.GetBulletinLifetime() {
			rl.bulletins.Delete(held.Server)
		}
	}
	rl.isTicking = !rl.network.IsStopped() && now < max(rl.neededUntil[scopeMember], rl.neededUntil[scopeGroup], rl.neededUntil[scopeRing])
	if !rl.isTicking {
		return
	}
	rl.network.AfterFunc(rl.timing.GetRelayInterval(), rl.callPeriodically)
	members, groupSize := rl.network.Ring.Members, rl.getGroupSize()
	first, end := rl.getGroup()
	for index := first; index < end && now < rl.neededUntil[scopeMember]; index++ {
		rl.callRelay(scopeMember, index, members[index:index+1])
	}
	for index := 0; index < len(members) && now < rl.neededUntil[scopeGroup]; index += groupSize {
		rl.callRelay(scopeGroup, index, members[index:min(index+groupSize, len(members))])
	}
	if now < rl.neededUntil[scopeRing] {
		rl.callRelay(scopeRing, first, members)
	}
}

// callRelay asks the member at index for the bulletins of servers, and gives it the reports for them. The call is never
// retransmitted, because the next one replaces it.
func (rl *renewalRelay) callRelay(scope relayScope, index int, servers []ring.Member) {
	request, sentAt := &relayRequest{Scope: scope}, rl.network.Now()
	for index := range servers {
		server := servers[index].Incarnation
		if uses := rl.uses[server]; len(uses) > 0 {
			request.Uses = append(request.Uses, serverUses{Server: server, Uses: uses})
			delete(rl.uses, server)
		}
	}
	relayMethod.Call(rl.network, peer.GetWorker(rl.network.Ring, index), request, sentAt, func(reply *relayReply, err error) {
		for index := 0; err == nil && index < len(reply.Bulletins); index++ {
			received := &reply.Bulletins[index]
			createdAt := sentAt.Add(-received.Age) // R1
			if scope == scopeRing {
				rl.sharer.applyBulletin(received, createdAt)
			} else if held, ok := rl.bulletins.Get(received.Server); !ok || createdAt > held.createdAt {
				rl.bulletins.Set(received.Server, heldBulletin{*received, createdAt})
			}
		}
	})
}

func (rl *renewalRelay) handleRelay(_ peer.Worker, request *relayRequest, reply func(*relayReply, error)) {
	result, now := new(relayReply), rl.network.Now()
	// A worker whose clock has stood still has no leases, and would understate the ages.
	if !rl.network.HoldsLeases(now) || request.Scope >= scopeCount { // R1
		reply(result, nil)
		return
	}
	for _, report := range request.Uses {
		if report.Server == rl.network.Self.Incarnation {
			rl.viewServer.recordUses(report.Uses)
		} else {
			rl.queueUses(report.Server, report.Uses)
		}
	}
	addBulletin := func(held heldBulletin) {
		held.Age = now.Sub(held.createdAt) // R1
		result.Bulletins = append(result.Bulletins, held.bulletin)
	}
	switch request.Scope {
	case scopeMember:
		result.Bulletins = []bulletin{rl.viewServer.buildBulletin()}
	case scopeGroup:
		rl.requestBulletins(scopeMember, 0)
		for index, end := rl.getGroup(); index < end; index++ {
			if held, ok := rl.bulletins.Get(rl.network.Ring.Members[index].Incarnation); ok {
				addBulletin(held)
			}
		}
	default:
		rl.requestBulletins(scopeGroup, 0)
		for _, held := range rl.bulletins.Scan {
			addBulletin(held)
		}
	}
	reply(result, nil)
}

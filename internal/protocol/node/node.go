// Package node composes the protocol's state machines into one incarnation of a worker: membership, coherence and range
// sync. It does no I/O: the worker runs it over sockets and the store, and the simulator runs it unmodified on one
// goroutine. Package coherence states the concurrency contract.
package node

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/membership"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/rangesync"
	"github.com/loxbridge/ringcache/internal/ring"
)

// Host performs the effects of a Node. No method blocks, and each callback runs later, as a separate event.
type Host interface {
	membership.Host
	peer.Host
	coherence.Host
	// StartMembershipTimer is AfterFunc for a callback that no backlog of other events may delay.
	StartMembershipTimer(delay time.Duration, callback func())
	// HandleRing reports each adopted epoch.
	HandleRing(current *ring.Ring)
	// HandleRemoved reports that the incarnation has ended. Its waiting requests fail with object.ErrNotOwner, some in
	// later events, so the host keeps running its timers.
	HandleRemoved()
}

// Config is the configuration of a Node.
type Config struct {
	Membership membership.Config
	// StalenessBound is the longest real time for which a direct write stays invisible.
	StalenessBound time.Duration
	// Markers recognizes commit markers. A worker joins only a ring with its Markers and StalenessBound.
	Markers *object.Markers
	// MarkerRetention is as in coherence.Config.
	MarkerRetention time.Duration
	// RequestTimeout bounds the waits of a request.
	RequestTimeout time.Duration
	// MemoryLimit bounds the metadata, in bytes.
	MemoryLimit int64
	// StorePageSize is the number of entries in a full store page.
	StorePageSize int
	// ListingsOmitKeys means that the store's listings can lack existing keys.
	ListingsOmitKeys bool
	// OnImmutableChange is as in coherence.Engine.
	OnImmutableChange func(path object.Path, earlier, current object.Fingerprint)
}

// Node is one incarnation. Requests go to Coherence, and
// messages to Membership.HandleMessage and Network.HandleEnvelope. Membership.Start joins the ring.
type Node struct {
	Membership *membership.Machine
	Network    *peer.Network
	Coherence  *coherence.Engine
	planner    *rangesync.Syncer
	host       Host
}

// Methods lists every call between nodes, for decoding.
var Methods = slices.Concat(peer.Methods, coherence.Methods, rangesync.Methods)

// New returns a Node that has not joined yet.
func New(config Config, host Host) *Node {
	n := &Node{host: host}
	config.Membership.Settings.StalenessBound = config.StalenessBound
	config.Membership.Settings.CommitMarkers = config.Markers.GetPatterns()
	n.Membership = membership.New(config.Membership, membershipHost{host}, (*listener)(n))
	n.Network = peer.NewNetwork(config.Membership.Self, host, n.Membership, config.RequestTimeout)
	previous := config.Membership.Previous
	n.Network.IsJoinDelayed = previous.SlowCount > 0 || previous.IsStallSuspected || previous.FlapCount > 1 || previous.AwaitsConnection
	planner := rangesync.New(n.Network, host)
	n.Coherence = coherence.New(coherence.Config{
		StalenessBound: config.StalenessBound, PageSize: config.StorePageSize, MemoryLimit: config.MemoryLimit, Markers: config.Markers,
		MarkerRetention: config.MarkerRetention, ListingsOmitKeys: config.ListingsOmitKeys,
	}, n.Network, host, planner)
	n.planner, n.Coherence.OnImmutableChange = planner, config.OnImmutableChange
	planner.Start(n.Coherence)
	return n
}

// ApplyPolicy proposes policy, and calls done, possibly at once, when no worker can answer under an earlier version (S14).
func (n *Node) ApplyPolicy(policy *freshness.Policy, done func(error)) {
	n.Membership.ProposePolicy(policy)
	deadline := n.Network.NewDeadline()
	var check func()
	check = func() {
		switch {
		case n.Membership.HasSettledPolicy(policy.GetVersion()):
			done(nil)
		case n.Network.IsStopped():
			done(object.ErrNotOwner)
		case n.Network.Now() >= deadline:
			done(peer.ErrTimeout)
		default:
			n.Network.WaitForChange(check)
		}
	}
	check()
}

// SetPinnedPrefixes replaces the pinned prefixes, which are in order. Under a long rule, their views stay open without demand.
func (n *Node) SetPinnedPrefixes(prefixes []object.Path) {
	n.Coherence.SetPinnedPrefixes(prefixes)
	n.planner.KeepPinnedViews()
}

type membershipHost struct{ Host }

func (h membershipHost) AfterFunc(delay time.Duration, callback func()) {
	h.StartMembershipTimer(delay, callback)
}

// listener passes the changes of membership to the other state machines.
type listener Node

func (n *listener) HandleEpoch(current *ring.Ring, hasSkipped bool) {
	n.Network.AdoptEpoch(current)
	n.host.HandleRing(current)
	n.Coherence.AdoptPolicy(current.Policy, hasSkipped)
	n.Coherence.AdoptEpoch(current, hasSkipped)
	n.planner.KeepPinnedViews()
	n.Network.NotifyChange()
}

func (n *listener) HandleSettled(settled *ring.Ring) {
	if n.Network.SettleEpoch(settled) {
		n.Coherence.SettleEpoch(settled)
		n.Network.NotifyChange()
	}
}

func (n *listener) HandleLeaseRenewed() { n.Network.NotifyChange() }

func (n *listener) HandleRemoved() {
	n.Network.Stop()
	n.Coherence.Stop()
	n.Network.NotifyChange()
	n.host.HandleRemoved()
}

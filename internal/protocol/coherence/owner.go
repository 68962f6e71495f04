package coherence

import (
	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// owner serves the paths that hash to this worker: from its entries, from the sharer's replicas, or after a flight.
type owner struct {
	*environment
	sharer   *sharer
	rounds   *roundRunner
	memory   *memoryManager
	recovery *recoveryDriver

	// entries are sources only for paths that this worker has owned since their store requests started (R1), and whose
	// directories it shares (R2).
	entries entryTable
	// flights has at most one flight for each owned path. Each holds a reference to the registration of its directory.
	flights btree.Map[object.Path, *flight]
	// membershipInterval and syncLog bound the time of the latest sync that this worker can have missed (R15, R16).
	membershipInterval membershipInterval
	syncLog            syncLog
	// earlySyncEpoch is the latest epoch of an announcement that arrived before this worker had adopted it (R25).
	earlySyncEpoch uint64
}

func (o *owner) initialize(e *Engine) {
	*o = owner{environment: e.environment, sharer: &e.sharer, rounds: &e.rounds, memory: &e.memory, recovery: &e.recovery}
	o.entries = entryTable{byPath: map[object.Path]*entry{}, expiry: newExpiryQueue(o.network, o.getRetention(), o.expireEntry)}
	o.entries.extended = newExpiryQueue(o.network, policy.ExtendedCheckPeriods*o.timing.Staleness, o.expireExtendedEntry)
	o.entries.onRemove = o.releaseDirectory
	statMethod.Handle(o.network, o.handleStat)
	announceSyncMethod.Handle(o.network, o.handleAnnounceSync)
}

// adoptEpoch drops the entries and flights of the paths that were lost after previous, which is nil for the first epoch (R1).
func (o *owner) adoptEpoch(previous *epoch, current *ring.Ring, hasSkipped bool) {
	o.membershipInterval.adoptEpoch(previous, current, hasSkipped, o.network.Now())
	if previous != nil && !previous.retainsAll() {
		o.entries.removeLost(previous)
		o.abortLostFlights()
	}
}

func (o *owner) settleEpoch(settled *ring.Ring) {
	o.membershipInterval.settleEpoch(settled.Epoch, o.network.Now())
}

// revokeEntries stops serving the entries of names (R5).
func (o *owner) revokeEntries(names span.Set) { o.entries.revoke(names) }

func (o *owner) addStats(stats *Stats) {
	stats.EntryCount += len(o.entries.byPath)
	stats.FlightCount += o.flights.Len()
	stats.EntryBytes += int64(len(o.entries.byPath))*entryBytes + o.entries.pathBytes
}

// evictEntry removes the oldest entry, if there is one (R11).
func (o *owner) evictEntry() {
	if !o.evictExtendedEntry() && len(o.entries.expiry.items) > 0 {
		o.network.CountEvent("entry_evicted")
		o.entries.remove(o.entries.expiry.pop())
	}
}

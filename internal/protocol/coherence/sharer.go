package coherence

import (
	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// sharer registers this worker at the homes of the directories that it uses, watches the views there, and keeps replicas
// of its partitions of them.
type sharer struct {
	*environment
	owner    *owner
	relay    *renewalRelay
	memory   *memoryManager
	recovery *recoveryDriver

	// registrations has the parent of each registration too (R2). idleRegistrations has all of them, and some dropped ones.
	registrations     btree.Map[object.Path, *registration]
	idleRegistrations expiryQueue[*registration]
	// homes is empty, or has every registration by its home in one ring.
	homes homeIndex
	// registrationBytes is the memory of registrations.
	registrationBytes int64

	// watches and watchTree have the same watches. Those include every published view in the directory of an answered
	// registration whose first round has finished (R2, R3).
	watches   map[viewID]*watch
	watchTree span.Tree[*watch]
	// openWatchTree lacks the closed watches. Repeated syncs leave many of those on each path, which would slow every miss.
	openWatchTree span.Tree[*watch]
	// endedWatches keeps the watches of withdrawn views and departed servers for another staleness (R9, R11).
	endedWatches expiryQueue[*watch]
	// servers has the server of each open watch, with one periodic poll each.
	servers btree.Map[ring.Incarnation, *watchedServer]
	// splitKeyBytes is the memory of the watches' split keys. extentBytes is the memory that common prefixes add to the
	// watches of other workers' views.
	splitKeyBytes int
	extentBytes   int64

	// replicas has at most one replica for each open watch. The view's server has recorded this worker as its recipient (R7).
	replicas replicaTable
	retired  retiredReplicas
	// watchedEntryCount is the entries of the views of all open watches.
	watchedEntryCount int
}

func (s *sharer) initialize(e *Engine) {
	*s = sharer{environment: e.environment, owner: &e.owner, relay: &e.relay, memory: &e.memory, recovery: &e.recovery, watches: map[viewID]*watch{}}
	s.idleRegistrations = newExpiryQueue(s.network, s.getRetention()/2, s.expireRegistration)
	s.endedWatches = newExpiryQueue(s.network, s.getRetention(), func(w *watch) bool { s.removeWatch(w); return true })
	s.retired = retiredReplicas{
		byBounds: map[span.Span]*retiredReplica{},
		expiry:   newExpiryQueue(s.network, s.timing.Staleness, func(retired *retiredReplica) bool { s.discardRetiredReplica(retired); return true }),
	}
	reportMethod.Handle(s.network, s.handleReport)
	standbyMethod.Handle(s.network, s.handleStandby)
	recallMethod.Handle(s.network, s.handleRecall)
}

func (s *sharer) addStats(stats *Stats) {
	stats.EntryCount += s.replicas.recordCount
	stats.WatchCount += len(s.watches)
	stats.DirectoryCount += s.registrations.Len()
	stats.EntryBytes += int64(s.replicas.recordCount)*recordIndexBytes + s.replicas.bytes + s.retired.bytes +
		int64(len(s.watches))*watchBytes + int64(s.splitKeyBytes) + s.extentBytes + s.registrationBytes
}

func (s *sharer) getRegistrationBytes() int64 { return s.registrationBytes }

func (s *sharer) getRetiredBytes() int64 { return s.retired.bytes }

// estimateOwnedEntries returns the size of all partitions that this worker can fetch.
func (s *sharer) estimateOwnedEntries() int { return s.watchedEntryCount / len(s.network.Ring.Members) }

package coherence

import (
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// The approximate sizes of records with their indexes, in bytes.
const (
	entryBytes        = 240
	recordIndexBytes  = 22
	watchBytes        = 800
	viewOverheadBytes = 1200
	// directoryOverheadBytes is that of a registration or of a home's record, without the path.
	directoryOverheadBytes = 300
	// markerRecordBytes is that of a markerRecord, without the path.
	markerRecordBytes = 200
	// listedEntryBytes is the expected size of an entry in a view, without the query's prefix.
	listedEntryBytes = 80
)

// Stats describes the size of an Engine.
type Stats struct {
	// EntryCount counts the entries and the records of replicas.
	EntryCount, WatchCount, FlightCount, ViewCount int
	// DirectoryCount counts the directories that the worker shares or is the home of.
	DirectoryCount int
	// EntryBytes is the memory of all but the views.
	EntryBytes, ViewBytes int64
}

// memoryManager divides Config.MemoryLimit among the roles, each of which counts and evicts its own state (R11).
type memoryManager struct {
	*environment
	owner      *owner
	sharer     *sharer
	viewServer *viewServer
	home       *home
}

func (m *memoryManager) initialize(e *Engine) {
	*m = memoryManager{environment: e.environment, owner: &e.owner, sharer: &e.sharer, viewServer: &e.viewServer, home: &e.home}
}

func (m *memoryManager) getStats() (stats Stats) {
	m.owner.addStats(&stats)
	m.sharer.addStats(&stats)
	m.viewServer.addStats(&stats)
	m.home.addStats(&stats)
	return stats
}

func countDirectoryBytes(directory object.Path) int64 {
	return directoryOverheadBytes + int64(len(directory))
}

func countKeyBytes(keys []string) (size int) {
	const headerBytes = 16
	for _, key := range keys {
		size += headerBytes + len(key)
	}
	return size
}

// countExtentBytes returns the memory of the spans after the first, in a watch and in the watermark of the view's first round.
func countExtentBytes(extent span.Set) int64 {
	const copyCount, spanBytes = 2, 32
	rest := extent[min(len(extent), 1):]
	return copyCount * int64(rest.CountBytes()+spanBytes*len(rest))
}

func (m *memoryManager) setMemoryLimit(limit int64) { m.config.MemoryLimit = limit }

func (m *memoryManager) isAbovePercent(percent int64) bool {
	stats := m.getStats()
	return (stats.EntryBytes+stats.ViewBytes)*100 > m.config.MemoryLimit*percent
}

// hasMemoryForPartition is false while misses should ask the view server for single paths instead. Retired replicas do
// not count: a partition restores or evicts them.
func (m *memoryManager) hasMemoryForPartition() bool {
	stats := m.getStats()
	return (stats.EntryBytes+stats.ViewBytes-m.sharer.getRetiredBytes())*100 <= m.config.MemoryLimit*policy.ReplicaMemoryPercent
}

// maxEvictionCount is more than one operation adds.
const maxEvictionCount = maxDirectoryDepth

// enforceMemoryLimit evicts replicas, which cost no store request to replace, and then the oldest entries and
// registrations (R11).
func (m *memoryManager) enforceMemoryLimit() {
	// What only a long rule keeps leaves room for the replicas in demand.
	for count := 0; m.rules != nil && count < maxEvictionCount && !m.hasMemoryForPartition(); count++ {
		if !m.owner.evictExtendedEntry() && !m.viewServer.evictIdleView() {
			break
		}
	}
	for m.isAbovePercent(100) && m.sharer.evictReplica() {
	}
	for count := 0; count < maxEvictionCount && m.isAbovePercent(100); count++ {
		m.owner.evictEntry()
		m.sharer.evictRegistration(2 * m.timing.Lead)
	}
}

func (m *memoryManager) hasTooManyDirectories() bool {
	return m.areDirectoriesAbovePercent(policy.DirectoryMemoryPercent)
}

func (m *memoryManager) areDirectoriesAbovePercent(percent int64) bool {
	return (m.sharer.getRegistrationBytes()+m.home.getRecordBytes())*100 > m.config.MemoryLimit*percent
}

// evictDirectories follows each new registration, at its worker and at the home. Beyond their share of the memory, it
// drops the oldest registrations, however recently they were used, and has the home ask about its oldest records.
// The record of a marker holds registrations, so the oldest of those go too, down to their own share.
func (m *memoryManager) evictDirectories() {
	// A record leaves the queue at the check after the one that asks, and some of the oldest are still needed.
	const checkCount = 4
	for count := 0; count < checkCount && m.hasTooManyDirectories(); count++ {
		m.owner.evictExtendedEntry()
		m.home.releaseMarkerDirectory(m.getMarkerMemoryLimit())
		m.sharer.evictRegistration(0)
		m.home.checkOldestRecord()
	}
}

// evictMarkerRecords follows each addition of a home's records of markers.
func (m *memoryManager) evictMarkerRecords() {
	m.home.evictMarkerRecords(m.getMarkerMemoryLimit())
}

func (m *memoryManager) getMarkerMemoryLimit() int64 {
	return m.config.MemoryLimit * policy.MarkerMemoryPercent / 100
}

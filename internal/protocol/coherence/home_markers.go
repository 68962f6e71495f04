package coherence

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the home's side of R14. A marker's Last-Modified says nothing about when it appeared, because a restore
// keeps it. So a version may be served only once the home has synced the marker's directory for it.

// equalWritePeriod bounds the time between the starts of two writes with one Last-Modified. It is that header's resolution,
// plus the assumed disagreement between the clocks of the store's servers.
const equalWritePeriod = time.Second + 100*time.Millisecond

// markerRecord is the latest version of a commit marker that a worker has asked its home to confirm.
type markerRecord struct {
	path object.Path
	// version is absent once a worker has read another version, or this worker has lost the directory.
	version object.Fingerprint
	// seenAt is a time at which the store had already returned version.
	seenAt clock.Time
	// isConfirmed means that a sync has finished which started after every write that can have this fingerprint did.
	isConfirmed bool
	// changeCount counts the changes of version, so that a sync confirms only the version for which it has started.
	changeCount uint64
	usedAt      clock.Time
	// registration makes this worker a target of the first round of every later view of the marker.
	registration *registration
}

func (m *markerRecord) setVersion(version object.Fingerprint, now clock.Time) {
	if m.version != version {
		m.version, m.seenAt, m.isConfirmed, m.changeCount = version, now, false, m.changeCount+1
	}
}

// countDirectoryBytes returns the memory of the registrations of the marker's directory and of its ancestors.
func (m *markerRecord) countDirectoryBytes() (size int64) {
	for r := m.registration; r != nil; r = r.parent {
		size += countDirectoryBytes(r.directory)
	}
	return size
}

func (h *home) handleConfirm(from peer.Worker, request *confirmRequest, reply func(*peer.Empty, error)) {
	h.waitUntilHome(from, getDirectory(request.Directory), func(err error) {
		if err != nil {
			reply(nil, err)
		} else {
			h.confirmVersions(request, func(err error) { reply(new(peer.Empty), err) })
		}
	})
}

// confirmVersions records the versions of request, and syncs their directory unless all the present ones are confirmed.
func (h *home) confirmVersions(request *confirmRequest, done func(error)) {
	now, needsSync := h.network.Now(), false
	var confirmations []func()
	var registrations []*registration
	for _, marker := range request.Markers {
		record, _ := h.markers.Get(marker.Path)
		if record == nil && !marker.Version.Exists() {
			continue
		}
		if record == nil {
			record = h.addMarkerRecord(marker.Path)
		}
		record.setVersion(marker.Version, now)
		if !marker.Version.Exists() {
			continue
		}
		record.usedAt = now
		if record.isConfirmed {
			continue
		}
		needsSync = true
		if !slices.Contains(registrations, record.registration) {
			registrations = append(registrations, record.registration)
		}
		// A later write of equal bytes can get the same fingerprint, and must publish the directory too.
		isFinal := !marker.Version.IsModifiedWithin(0, request.Date) || now.Sub(record.seenAt) > clock.AddDrift(equalWritePeriod)
		changeCount := record.changeCount
		confirmations = append(confirmations, func() {
			if isFinal && record.changeCount == changeCount {
				h.network.CountEvent("marker_confirmed")
				record.isConfirmed = true
			}
		})
	}
	if !needsSync {
		done(nil)
		return
	}
	h.syncMarkerDirectory(request.Directory, registrations, func(err error) {
		for index := 0; err == nil && index < len(confirmations); index++ {
			confirmations[index]()
		}
		done(err)
	})
	h.memory.evictMarkerRecords()
}

// syncMarkerDirectory syncs directory once registrations are active. So each view of its markers either gets the sync, which
// makes this worker its revoker, or finds this worker among the sharers.
func (h *home) syncMarkerDirectory(directory object.Path, registrations []*registration, done func(error)) {
	startSync := peer.Join(len(registrations), func(err error) {
		if err != nil {
			done(err)
			return
		}
		h.network.CountEvent("marker_synced")
		h.rounds.syncPrefix(directory, false, done)
	})
	for _, r := range registrations {
		h.sharer.activateRegistration(r, startSync)
	}
}

// reportMarkers returns the present versions that this home has of the markers in names, for a view that has listed those.
// It forgets the versions that do not fit the reply, because the view cannot compare them.
func (h *home) reportMarkers(names span.Set) (reports []markerReport) {
	records := collectValues(&h.markers, names)
	if len(records) == 0 {
		return nil
	}
	// Without the leases, another worker can be the home and have received another version.
	now, size := h.network.Now(), 0
	isHome := h.network.HoldsLeases(now)
	for _, record := range records {
		if size >= maxMarkerReportBytes {
			record.setVersion(object.Fingerprint{}, now)
		}
		if record.version.Exists() {
			reports = append(reports, markerReport{Path: record.path, Version: record.version, IsConfirmed: record.isConfirmed && isHome})
			size, record.usedAt = size+markerFieldBytes+len(record.path), now
		}
	}
	return reports
}

// forgetLostMarkers forgets the markers whose directories have moved since previous. Their new home gets the later versions.
func (h *home) forgetLostMarkers(previous *epoch) {
	for _, record := range h.markers.Scan {
		directory, _ := h.config.Markers.MatchPath(record.path)
		if !previous.retains(hashDirectory(getDirectory(directory))) {
			record.setVersion(object.Fingerprint{}, 0)
		}
	}
}

func (h *home) addMarkerRecord(path object.Path) *markerRecord {
	record := &markerRecord{path: path.Clone()}
	record.registration = h.sharer.retainRegistration(getDirectory(record.path))
	h.markers.Set(record.path, record)
	h.idleMarkers.push(record)
	h.markerBytes += markerRecordBytes + int64(len(path))
	h.markerDirectoryBytes += record.countDirectoryBytes()
	return record
}

// removeMarkerRecord removes a record that has left idleMarkers. The next use of its marker costs a sync (R11).
func (h *home) removeMarkerRecord(record *markerRecord) {
	record.setVersion(object.Fingerprint{}, 0)
	h.markers.Delete(record.path)
	h.markerDirectoryBytes -= record.countDirectoryBytes()
	h.sharer.releaseReference(record.registration)
	h.markerBytes -= markerRecordBytes + int64(len(record.path))
}

func (h *home) expireMarkerRecord(record *markerRecord) (isRemoved bool) {
	if record.version.Exists() && h.network.Now().Sub(record.usedAt) < h.config.MarkerRetention {
		return false
	}
	h.removeMarkerRecord(record)
	return true
}

// evictMarkerRecords removes the oldest records until the others take at most maxBytes.
func (h *home) evictMarkerRecords(maxBytes int64) {
	for h.markerBytes > maxBytes {
		h.evictOldestMarkerRecord()
	}
}

// releaseMarkerDirectory removes the oldest record if the registrations of all records can take over maxBytes.
func (h *home) releaseMarkerDirectory(maxBytes int64) {
	if h.markerDirectoryBytes > maxBytes {
		h.evictOldestMarkerRecord()
	}
}

func (h *home) evictOldestMarkerRecord() {
	h.network.CountEvent("marker_evicted")
	h.removeMarkerRecord(h.idleMarkers.pop())
}

package datapath

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// Attributes that can change without a new fingerprint are provisional. Only the path's owner serves them, under the
// rules for a version: they end with a sync or the staleness bound, and never go back.

const (
	minProvisionalBytes = 4 << 20
	// provisionalOverhead approximates the memory of a record besides its path and attributes.
	provisionalOverhead = 320
	// A store has applied every write of up to maxQuickWriteSize bytes with one Last-Modified within quickWritePeriod of the first.
	// That is the header's resolution, and as much again for a request whose body takes no time.
	maxQuickWriteSize, quickWritePeriod = 64 << 10, 2 * time.Second
)

type provisionalKey struct {
	path    object.Path
	version object.Fingerprint
}

// confirmation tells whether the owner has had a response's version, with no older response left that could replace it.
// Until then, the attributes can be those of a later write with the same fingerprint, and the path could go back.
type confirmation struct {
	// result has no payload.
	result scheduler.ObserveResult
	isDone atomic.Bool
}

// isPending is false for nil, which stands for final attributes.
func (c *confirmation) isPending() bool { return c != nil && !c.isDone.Load() }

// provisionalAttributes is the latest response for one version.
type provisionalAttributes struct {
	attributes object.Attributes
	// isAmbiguous means that overlapping store requests disagreed, so either can have the newer attributes.
	isAmbiguous, isVolatile bool
	startedAt, receivedAt   clock.Time
	// seenAt is when the version was first received.
	seenAt clock.Time
	// isLastWrite means that no later write can return to this fingerprint.
	isLastWrite  bool
	confirmation *confirmation
	// Only these fields change. isReused means that a request has found the record, and wasServed that one could serve it.
	// hasEnded means that this record, or an earlier one of its version, was served and then could not be.
	isRefreshing, isReused, wasServed, hasEnded atomic.Bool
}

// followsQuickWrites reports whether a request that starts at startedAt follows every write of version, by this worker's clock.
func (a *provisionalAttributes) followsQuickWrites(version object.Fingerprint, startedAt clock.Time) bool {
	return version.ETag.IsSinglePart() && version.Size <= maxQuickWriteSize && startedAt.Sub(a.seenAt) > quickWritePeriod
}

// provisionalTable has two generations of records, and forgets the previous one when the current one is full.
type provisionalTable struct {
	byteLimit int64

	mutex             sync.RWMutex
	current, previous map[provisionalKey]*provisionalAttributes
	currentBytes      int64
	// A request that started by forgottenAt can overlap one that the table has forgotten.
	rotatedAt, forgottenAt clock.Time
}

func (t *provisionalTable) findLocked(key provisionalKey) *provisionalAttributes {
	if record := t.current[key]; record != nil {
		return record
	}
	return t.previous[key]
}

// recordResponse must see every response with attributes before a client does. It sets the confirmation of observed, and
// reports whether the previous response had other attributes. Those that a promise makes final have a record too, and
// become provisional if overlapping requests disagree.
func (t *provisionalTable) recordResponse(path object.Path, observed *response) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key, now := provisionalKey{path, observed.info.Fingerprint}, clock.Now()
	if observed.isFinal && !observed.isPromised {
		delete(t.current, key)
		delete(t.previous, key)
		return false
	}
	latest := &provisionalAttributes{
		attributes: observed.info.Attributes, startedAt: observed.timing.StartedAt, receivedAt: now,
		isAmbiguous: observed.timing.StartedAt <= t.forgottenAt, isVolatile: observed.info.Attributes.AreVolatile(),
		seenAt: now,
	}
	earlier := t.findLocked(key)
	if earlier != nil {
		latest.seenAt = earlier.seenAt
		latest.hasEnded.Store(earlier.hasEnded.Load())
	}
	latest.isLastWrite = latest.followsQuickWrites(key.version, latest.startedAt) ||
		(key.version.ETag.IsSinglePart() && !key.version.IsModifiedWithin(now.Sub(latest.startedAt), observed.timing.Date))
	if earlier != nil && earlier.attributes == latest.attributes {
		observed.confirmation = earlier.confirmation
	} else {
		observed.confirmation = &confirmation{result: observed.describe()}
	}
	latest.confirmation = observed.confirmation
	if earlier != nil && latest.startedAt <= earlier.receivedAt {
		latest.isAmbiguous = latest.isAmbiguous || earlier.isAmbiguous || earlier.attributes != latest.attributes
		latest.startedAt = max(latest.startedAt, earlier.startedAt)
	}
	if t.current == nil || t.currentBytes >= t.byteLimit/2 {
		t.previous, t.current, t.currentBytes = t.current, map[provisionalKey]*provisionalAttributes{}, 0
		t.forgottenAt, t.rotatedAt = t.rotatedAt, now
	}
	if replaced := t.current[key]; replaced != nil {
		t.currentBytes += int64(len(latest.attributes) - len(replaced.attributes))
	} else {
		t.currentBytes += int64(provisionalOverhead + len(path) + len(latest.attributes))
	}
	t.current[key] = latest
	if observed.isFinal = observed.isFinal && !latest.isAmbiguous; observed.isFinal {
		observed.confirmation = nil
	}
	return earlier != nil && earlier.attributes != latest.attributes
}

// findAttributes returns the record of a version, or nil if it cannot be served.
func (t *provisionalTable) findAttributes(key provisionalKey) *provisionalAttributes {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if record := t.findLocked(key); record != nil && !record.isAmbiguous && !record.isVolatile {
		return record
	}
	return nil
}

// HasOtherAttributes implements rebalance.DataPath.
func (s *Service) HasOtherAttributes(path object.Path, info object.Info) bool {
	s.provisional.mutex.RLock()
	defer s.provisional.mutex.RUnlock()
	record := s.provisional.findLocked(provisionalKey{path, info.Fingerprint})
	return record != nil && (record.isAmbiguous || record.attributes.WithoutMutableEncryption() != info.Attributes)
}

// findProvisionalAttributes renews attributes that are about to expire in the background, so that no request waits.
// It returns only those that had arrived by receivedBy, and none of an archived class. Otherwise it returns nil.
func (s *Service) findProvisionalAttributes(
	path object.Path, version object.Fingerprint, class object.StorageClass, receivedBy clock.Time,
) *provisionalAttributes {
	record := s.provisional.findAttributes(provisionalKey{path, version})
	if record == nil || record.receivedAt > receivedBy || class.IsArchived() {
		return nil
	}
	if !record.isReused.Load() && !record.isReused.Swap(true) {
		s.owner.ExpectResponses(path)
	}
	canServe, needsRefresh := s.owner.CanServeResponse(path, record.startedAt, record.isLastWrite)
	if !canServe {
		// A record that was never served can have preceded the replica of an existing view, which predicts no further view.
		if record.wasServed.Load() {
			record.hasEnded.Store(true)
		}
		return nil
	}
	if !record.wasServed.Load() {
		record.wasServed.Store(true)
	}
	// The next new view would end these attributes too, and those of a new request outlast it.
	needsRefresh = needsRefresh || (!record.isLastWrite && record.hasEnded.Load() && record.followsQuickWrites(version, clock.Now()))
	if needsRefresh && !record.isRefreshing.Load() && !record.isRefreshing.Swap(true) {
		_, _ = s.joinProbe(newFetch(object.Caller{}, true), path, version, new(readOptions)) // after a failure, the record's expiry causes another
	}
	return record
}

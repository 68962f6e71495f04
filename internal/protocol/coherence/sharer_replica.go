package coherence

import (
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// replica is an owner's partition of one view: the clean paths that epoch places on it. Such a path is absent if it has no
// record and is not missing.
type replica struct {
	recordLog
	expiresAt clock.Time // 0 once the replica is dropped
	epoch     *epoch
	// root is the bucket and a slash.
	root object.Path
	// isUsed and missCount are the hits since the last report to the view server. Concurrent hits write them.
	isUsed    atomic.Bool
	missCount atomic.Int32
	replicaExtension

	index   uint32
	offsets []uint32 // of the current records, by key
	// missing is the paths of the extent that were dirty or have been recalled.
	missing      span.Set
	removedCount int
	watch        *watch
	additions    []addition
}

// findRecords returns the indexes in offsets of the records in part.
func (r *replica) findRecords(part span.Span) (first, end int) {
	getKey := func(index int) string { return r.getKey(r.offsets[index]) }
	return searchPosition(len(r.offsets), getKey, r.root, part.Start), searchPosition(len(r.offsets), getKey, r.root, part.End)
}

// searchPosition returns how many of count sorted keys in the bucket of root are before position, which is not before root.
func searchPosition(count int, getKey func(index int) string, root, position object.Path) int {
	if !position.HasPrefix(root) {
		return count
	}
	return sort.Search(count, func(index int) bool { return getKey(index) >= string(position[len(root):]) })
}

func (r *replica) countBytes() int64 {
	return int64(cap(r.base) + cap(r.tail) + 4*cap(r.offsets) + 16*cap(r.additions))
}

// pathBuilder joins a bucket's root and keys without allocating.
type pathBuilder []byte

// join returns a path that is valid until the next call.
func (b *pathBuilder) join(root object.Path, key string) object.Path {
	*b = append(append((*b)[:0], root...), key...)
	return object.Path(unsafe.String(unsafe.SliceData(*b), len(*b)))
}

func (b *pathBuilder) hash(root object.Path, key string) uint64 {
	b.join(root, key)
	return xxhash.Sum64(*b)
}

func getRoot(path object.Path) object.Path { return path[:len(path.Bucket())+1] }

// createReplica replaces the replica of w by one in which every path is missing.
func (s *sharer) createReplica(w *watch, placement *epoch) {
	s.dropReplica(w)
	t := &s.replicas
	r := &replica{
		epoch: placement, root: getRoot(w.Prefix), missing: slices.Clone(w.extent), watch: w, index: uint32(len(t.byIndex)),
	}
	if last := len(t.freeIndexes) - 1; last >= 0 {
		r.index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		t.byIndex = append(t.byIndex, nil)
	}
	t.byIndex[r.index], w.replica = r, r
	placement.replicaCount++
}

// extendReplica moves the replica of w to a later placement. status has the entries in names that this worker has gained.
func (s *sharer) extendReplica(w *watch, names span.Set, status *viewStatus, placement *epoch) {
	r, previous := w.replica, w.replica.epoch
	for _, part := range w.extent.Subtract(names) {
		s.replicas.removeRecords(r, part) // R7
	}
	s.network.CountEvent("replica_extended")
	s.replicas.bytes, s.replicas.recordCount = s.replicas.bytes-r.countBytes(), s.replicas.recordCount-len(r.offsets)
	s.replicas.removeLost(r) // R1
	s.replicas.compact(r, status)
	s.replicas.bytes, s.replicas.recordCount = s.replicas.bytes+r.countBytes(), s.replicas.recordCount+len(r.offsets)
	r.epoch = placement
	previous.replicaCount--
	placement.replicaCount++
	s.addToReplica(r, names.Subtract(r.missing), status, nil)
}

// addToReplica accepts the paths in names, with those entries of status whose hashes pass isAccepted, which can be nil. r has
// none of them.
func (s *sharer) addToReplica(r *replica, names span.Set, status *viewStatus, isAccepted func(hash uint64) bool) {
	t, previousCount := &s.replicas, len(r.offsets)
	t.bytes -= r.countBytes()
	r.reserve(status.countRecordBytes())
	hasAllNames := slices.Equal(names, status.Granted)
	added, hashes := t.addedOffsets[:0], t.addedHashes[:0]
	var decoded object.Entry
	entries := status.Entries
	for rest, ok := entries.DecodeFirst(&decoded); ok; rest, ok = entries.DecodeFirst(&decoded) {
		path := t.paths.join(r.root, decoded.Key)
		if hash := path.Hash(); (hasAllNames || names.Contains(path)) && (isAccepted == nil || isAccepted(hash)) {
			added, hashes = append(added, r.appendRecord(entries[:len(entries)-len(rest)])), append(hashes, hash)
		}
		entries = rest
	}
	t.addedOffsets, t.addedHashes = added, hashes
	expectedCount := 0
	if r.watch.isPrefetched {
		expectedCount = s.estimateOwnedEntries()
	}
	t.insertRecords(r, added, hashes, expectedCount)
	r.insertOffsets(added)
	if len(added) > 0 {
		r.additions = append(r.additions, addition{added[0], s.network.Now()})
	}
	r.missing = r.missing.Subtract(names)
	t.bytes += r.countBytes()
	t.recordCount += len(r.offsets) - previousCount
}

// insertOffsets merges added, which is in key order, into offsets, from the back.
func (r *replica) insertOffsets(added []uint32) {
	end := len(r.offsets)
	r.offsets = append(r.offsets, added...)
	remaining := len(added)
	for ; remaining > 0 && end > 0; remaining-- {
		key := r.getKey(added[remaining-1])
		// An extension adds a record after every few, so the search starts near the previous one.
		isLater := func(index int) bool { return r.getKey(r.offsets[index]) > key }
		low, high := end-1, end
		for step := 1; low >= 0 && isLater(low); step *= 2 {
			low, high = low-step, low
		}
		low = max(low+1, 0)
		first := low + sort.Search(high-low, func(index int) bool { return isLater(low + index) })
		copy(r.offsets[first+remaining:], r.offsets[first:end])
		r.offsets[first+remaining-1], end = added[remaining-1], first
	}
	copy(r.offsets, added[:remaining])
}

// removeFromReplica makes names missing. It retires a replica that would be mostly garbage.
func (s *sharer) removeFromReplica(w *watch, names span.Set) {
	r := w.replica
	for _, part := range names {
		if first, end := r.findRecords(part); 2*(r.removedCount+end-first) > len(r.offsets) {
			s.retireReplica(w)
			return
		}
		s.replicas.removeRecords(r, part)
	}
}

// detachReplica stops serving the replica of w, which has one, and returns it. Its records are still indexed.
func (s *sharer) detachReplica(w *watch) *replica {
	r, t := w.replica, &s.replicas
	w.replica, r.watch, r.expiresAt, r.extendedUntil = nil, nil, 0, 0
	w.unreportedCount += int(r.missCount.Swap(0))
	t.bytes, t.recordCount = t.bytes-r.countBytes(), t.recordCount-len(r.offsets)
	return r
}

func (s *sharer) dropReplica(w *watch) {
	if w.replica != nil {
		s.freeReplica(s.detachReplica(w))
	}
}

// freeReplica removes the records of a detached replica from the index, one replica per event, because a prefix sync can
// drop millions.
func (s *sharer) freeReplica(r *replica) {
	t := &s.replicas
	r.epoch.replicaCount--
	t.dropped = append(t.dropped, r)
	if len(t.dropped) == 1 {
		s.network.AfterFunc(0, s.unindexDroppedReplica)
	}
}

func (s *sharer) unindexDroppedReplica() {
	t := &s.replicas
	r := t.dropped[0]
	t.dropped[0], t.dropped = nil, t.dropped[1:]
	t.updateIndex(r, r.offsets, (*recordShard).Remove)
	t.byIndex[r.index], t.freeIndexes = nil, append(t.freeIndexes, r.index)
	if len(t.dropped) > 0 {
		s.network.AfterFunc(0, s.unindexDroppedReplica)
	}
}

// addition is the time at which the records of a replica from offset on were added.
type addition struct {
	offset uint32
	time   clock.Time
}

// getAdditionTime returns when the record that starts with tick was added.
func (r *replica) getAdditionTime(tick *atomic.Uint32) clock.Time {
	offset := r.getOffset(tick)
	return r.additions[sort.Search(len(r.additions), func(index int) bool { return r.additions[index].offset > offset })-1].time
}

// findRecord returns an unexpired replica in which path is present, or nil. It sets found to the path's entry.
func (s *sharer) findRecord(path object.Path, hash uint64, now clock.Time, found *object.Entry) (*replica, *atomic.Uint32) {
	for id := range s.replicas.getShard(hash).GetCandidates(hash) {
		r := s.replicas.byIndex[id.replica]
		if !s.canServeRecord(r, path, now) { // R1
			continue
		}
		tick := r.decodeRecord(id.offset, found)
		if path.HasPrefix(r.root) && string(path[len(r.root):]) == found.Key && r.epoch.retains(hash) {
			return r, tick
		}
	}
	return nil, nil
}

// hasPath reports whether r, which can be nil, knows whether a path of its view's extent is present.
func (r *replica) hasPath(path object.Path, hash uint64, now clock.Time) bool {
	return r != nil && now < r.expiresAt && !r.missing.Contains(path) && r.epoch.owns(hash)
}

// findInReplicas returns a replica that has path, present or absent, or nil.
func (s *sharer) findInReplicas(path object.Path, hash uint64, now clock.Time) (version, *replica) {
	var found object.Entry
	if r, _ := s.findRecord(path, hash, now, &found); r != nil {
		return version{found.Fingerprint, found.StorageClass}, r
	}
	for w := range s.openWatchTree.Containing(path) {
		if w.replica.hasPath(path, hash, now) && s.isFresh(path, w.replica.expiresAt, now) && w.extent.Contains(path) {
			return version{}, w.replica
		}
	}
	return version{}, nil
}

func (r *replica) recordHit(savesMiss bool) {
	if !r.isUsed.Load() {
		r.isUsed.Store(true)
	}
	if savesMiss {
		r.missCount.Add(1)
	}
}

func (s *sharer) prefetch(pathHashes []uint64) {
	const typicalRecordSize = 112
	for _, hash := range pathHashes {
		s.replicas.getShard(hash).Prefetch(hash)
	}
	for _, hash := range pathHashes {
		for id := range s.replicas.getShard(hash).GetCandidates(hash) {
			cpucache.Prefetch(unsafe.Pointer(&s.replicas.byIndex[id.replica].getRecord(id.offset)[0]), typicalRecordSize)
		}
	}
}

// evictReplica drops a retired replica or the next one in rotation, unless no replica has a record (R11).
func (s *sharer) evictReplica() bool {
	if s.evictRetiredReplica() {
		return true
	}
	t := &s.replicas
	for t.recordCount > 0 {
		t.evictionStart = (t.evictionStart + 1) % len(t.byIndex)
		if r := t.byIndex[t.evictionStart]; r != nil && r.watch != nil {
			s.network.CountEvent("replica_evicted")
			s.dropReplica(r.watch)
			return true
		}
	}
	return false
}

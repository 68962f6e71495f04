package coherence

import (
	"bytes"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// youngFileAge is the age below which a file suggests that its directory is still being written (R13).
const youngFileAge = 10 * time.Minute

// snapshot is the entries of one listing of a view. It is immutable.
type snapshot struct {
	root    object.Path
	entries object.Entries
	offsets []uint32 // of each entry, and then len(entries)
	// listedPrefixes is the common prefixes among the entries.
	listedPrefixes []string
	// youngIndexes is the entries under youngFileAge, and markers is the commit markers among the entries.
	youngIndexes []int32
	markers      span.Set
	// date is the latest Date of the store's pages, or 0.
	date int64
	// runs lets the store client skip the unchanged text of the next listing.
	runs []object.EntryRun
}

// indexEntries returns a snapshot of ascending entries, for comparisons.
func indexEntries(root object.Path, entries object.Entries) *snapshot {
	s := &snapshot{root: root, entries: entries, offsets: make([]uint32, 1, 2)}
	var decoded object.Entry
	for rest, ok := entries.DecodeFirst(&decoded); ok; rest, ok = rest.DecodeFirst(&decoded) {
		s.offsets = append(s.offsets, uint32(len(entries)-len(rest)))
	}
	return s
}

// newPathSnapshot returns the response to a HEAD or GET as that of a LIST.
func newPathSnapshot(path object.Path, found version) *snapshot {
	var entries object.Entries
	if found.Exists() {
		entries = entries.AppendWithClass(path.Key(), found.Fingerprint, found.StorageClass)
	}
	return indexEntries(getRoot(path), entries)
}

// copyEntries returns the entries in names, unless they take more than maxBytes.
func (s *snapshot) copyEntries(names span.Set, maxBytes int) (entries object.Entries, ok bool) {
	for _, part := range names {
		selected := s.getEntries(s.findEntries(part))
		if len(entries)+len(selected) > maxBytes {
			return nil, false
		}
		entries = append(entries, selected...)
	}
	return entries, true
}

func (s *snapshot) countEntries() int { return len(s.offsets) - 1 }

// ownerIndexEntryBytes is the size of an ownerIndex per entry.
const ownerIndexEntryBytes = 10

func (s *snapshot) countBytes() int64 {
	// Each listed prefix ends one span and starts another, in the extents of the view and of its watch.
	const prefixCopyCount = 4
	prefixBytes := prefixCopyCount * (countKeyBytes(s.listedPrefixes) + len(s.root)*len(s.listedPrefixes))
	// Each marker is a span here, and in the view's dirty and unconfirmed names or in its revokers.
	const markerSpanBytes = 3 * 32
	markerBytes := s.markers.CountBytes() + markerSpanBytes*len(s.markers)
	runBytes := cap(s.runs) * int(unsafe.Sizeof(object.EntryRun{}))
	return int64(len(s.entries) + 4*len(s.offsets) + 4*cap(s.youngIndexes) + prefixBytes + markerBytes + runBytes)
}

func (s *snapshot) getEntries(first, end int) object.Entries {
	return s.entries[s.offsets[first]:s.offsets[end]:s.offsets[end]]
}

// getKey returns a key that aliases the snapshot.
func (s *snapshot) getKey(index int) string { return s.entries[s.offsets[index]:].GetFirstKey() }

func (s *snapshot) getEntry(index int) (decoded object.Entry) {
	s.entries[s.offsets[index]:].DecodeFirst(&decoded)
	return decoded
}

// countBefore returns the number of entries before position.
func (s *snapshot) countBefore(position object.Path) int {
	return searchPosition(s.countEntries(), s.getKey, s.root, position)
}

func (s *snapshot) findEntries(part span.Span) (first, end int) {
	return s.countBefore(part.Start), s.countBefore(part.End)
}

func (s *snapshot) findVersion(path object.Path) version {
	if index := s.countBefore(path); index < s.countEntries() && s.getKey(index) == path.Key() {
		found := s.getEntry(index)
		return version{found.Fingerprint, found.StorageClass}
	}
	return version{}
}

// hasOnlyOldFiles reports whether part has entries, and none under youngFileAge.
func (s *snapshot) hasOnlyOldFiles(part span.Span) bool {
	first, end := s.findEntries(part)
	index, _ := slices.BinarySearch(s.youngIndexes, int32(first))
	return first < end && (index == len(s.youngIndexes) || int(s.youngIndexes[index]) >= end)
}

// selectKeys returns the last keys of all but the last of partCount equal parts of count keys.
func selectKeys(count, partCount int, getKey func(index int) string) (keys []string) {
	partCount = min(partCount, count)
	for part := 1; part < partCount; part++ {
		keys = append(keys, strings.Clone(getKey(part*count/partCount-1)))
	}
	return keys
}

// getSampleKeys returns evenly spaced keys, from the first to the last.
func (s *snapshot) getSampleKeys() []string {
	const stepCount = 16
	count := s.countEntries()
	if count == 0 {
		return nil
	}
	first, last := strings.Clone(s.getKey(0)), strings.Clone(s.getKey(count-1))
	return slices.Compact(slices.Concat([]string{first}, selectKeys(count, stepCount, s.getKey), []string{last}))
}

// ownerIndex has the hash of each entry of a snapshot, and the index of its owner in a ring. It is immutable, and empty
// without a ring. Without the hashes, each join would read and hash every key of every view.
type ownerIndex struct {
	ring   *ring.Ring
	hashes []uint64
	// lowBytes and highBytes are apart, so that the search for one member's entries is a vectorized search for a byte.
	lowBytes, highBytes []byte
}

func newOwnerIndex(placement *ring.Ring, hashes []uint64) ownerIndex {
	return ownerIndex{placement, hashes, make([]byte, len(hashes)), make([]byte, len(hashes))}
}

func (o *ownerIndex) getOwner(index int) int {
	return int(o.highBytes[index])<<8 | int(o.lowBytes[index])
}

func (o *ownerIndex) setOwner(index, owner int) {
	o.lowBytes[index], o.highBytes[index] = byte(owner), byte(owner>>8)
}

// findEntries returns the indexes from first to end of the entries of owner.
func (o *ownerIndex) findEntries(owner, first, end int) (indexes []int) {
	indexes = make([]int, 0, (end-first)/len(o.ring.Members)*5/4)
	for {
		offset := bytes.IndexByte(o.lowBytes[first:end], byte(owner))
		if offset < 0 {
			return indexes
		}
		if o.getOwner(first+offset) == owner {
			indexes = append(indexes, first+offset)
		}
		first += offset + 1
	}
}

// moveTo returns the index of s for placement.
func (o ownerIndex) moveTo(placement *ring.Ring, s *snapshot) ownerIndex {
	if o.ring == placement {
		return o
	}
	hashes := o.hashes
	if o.ring == nil {
		var paths pathBuilder
		hashes = make([]uint64, s.countEntries())
		for index := range hashes {
			hashes[index] = paths.hash(s.root, s.getKey(index))
		}
	}
	moved := newOwnerIndex(placement, hashes)
	var transition *ring.Transition
	if o.ring != nil && len(hashes) > len(placement.Members) {
		transition = ring.NewTransition(o.ring, placement)
	}
	var buffer [1024]uint32
	for start := 0; start < len(hashes); start += len(buffer) {
		chunk := hashes[start:min(start+len(buffer), len(hashes))]
		owners := buffer[:len(chunk)]
		if transition == nil {
			placement.FindOwnerIndexes(chunk, owners)
		} else {
			for offset := range owners {
				owners[offset] = uint32(o.getOwner(start + offset))
			}
			transition.MoveOwnerIndexes(chunk, owners)
		}
		for offset, owner := range owners {
			moved.setOwner(start+offset, int(owner))
		}
	}
	return moved
}

// countEqualEntries returns a number of entries that are equal in a from i on and in b from j on. It is 0 only if the first are not.
func countEqualEntries(a *snapshot, i int, b *snapshot, j int) (count int) {
	for step := 1; max(i+step-a.countEntries(), j+step-b.countEntries()) <= 0; step *= 2 {
		if !bytes.Equal(a.getEntries(i, i+step), b.getEntries(j, j+step)) {
			break
		}
		i, j, count = i+step, j+step, count+step
	}
	return count
}

// compareSnapshots returns the paths whose entries differ, and owners, which is the index of previous, for next.
// Only new keys are hashed.
func compareSnapshots(previous, next *snapshot, owners ownerIndex) (changed span.Set, nextOwners ownerIndex) {
	if bytes.Equal(previous.entries, next.entries) {
		return nil, owners
	}
	if owners.ring != nil {
		nextOwners = newOwnerIndex(owners.ring, make([]uint64, next.countEntries()))
	}
	addChange := func(key string) span.Span {
		part := span.OfPath(next.root + object.Path(key))
		changed.Add(part)
		return part
	}
	copyOwners := func(i, j, count int) {
		if owners.ring != nil {
			copy(nextOwners.hashes[j:j+count], owners.hashes[i:])
			copy(nextOwners.lowBytes[j:j+count], owners.lowBytes[i:])
			copy(nextOwners.highBytes[j:j+count], owners.highBytes[i:])
		}
	}
	for i, j := 0, 0; i < previous.countEntries() || j < next.countEntries(); {
		hasBoth := i < previous.countEntries() && j < next.countEntries()
		switch equalCount := countEqualEntries(previous, i, next, j); {
		case equalCount > 0:
			copyOwners(i, j, equalCount)
			i, j = i+equalCount, j+equalCount
		case hasBoth && previous.getKey(i) == next.getKey(j):
			addChange(next.getKey(j))
			copyOwners(i, j, 1)
			i, j = i+1, j+1
		case j == next.countEntries() || (hasBoth && previous.getKey(i) < next.getKey(j)):
			addChange(previous.getKey(i))
			i++
		default:
			added := addChange(next.getKey(j))
			if owners.ring != nil {
				nextOwners.hashes[j] = added.Start.Hash()
				nextOwners.setOwner(j, owners.ring.GetOwnerIndex(nextOwners.hashes[j]))
			}
			j++
		}
	}
	return changed, nextOwners
}

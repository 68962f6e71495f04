// Package hashtable is an open-addressing hash table with its values inline, so that a lookup costs one CPU cache miss.
package hashtable

import (
	"iter"
	"sync/atomic"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/system/cpucache"
)

// Table is a multimap from hashes to values, with linear probing. It keeps only the upper half of a hash, so the caller
// tells candidates apart. The load stays between 40% and 80%,
// except in a table of a few slots or one with an ExpectedCount. Read methods may run concurrently with each other, and with Insert on a copy of the
// Table: that fills an empty slot atomically, or leaves the old slots for new ones.
type Table[Value comparable] struct {
	slots     []slot[Value]
	usedCount int
	// ExpectedCount, if it is not 0, is how many values the table is about to have. It grows toward that in fewer steps.
	ExpectedCount int
}

type slot[Value comparable] struct {
	tag   uint32
	value Value
}

// getTag returns the upper half of hash, but never 0, which marks an empty slot.
func getTag(hash uint64) uint32 { return max(uint32(hash>>32), 1) }

// getHome returns the first index to probe for tag.
func (t *Table[Value]) getHome(tag uint32) int { return int(uint64(tag) * uint64(len(t.slots)) >> 32) }

func (t *Table[Value]) getNext(index int) int {
	if index+1 == len(t.slots) {
		return 0
	}
	return index + 1
}

// Prefetch starts loading the first two slots that a lookup of hash probes.
func (t *Table[Value]) Prefetch(hash uint64) {
	if t.usedCount > 0 {
		home := &t.slots[t.getHome(getTag(hash))]
		cpucache.Prefetch(unsafe.Pointer(home), 2*int(unsafe.Sizeof(*home)))
	}
}

// GetCandidates iterates over the values whose hash can be hash. The pointers are valid until Insert or Remove.
func (t *Table[Value]) GetCandidates(hash uint64) iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		if t.usedCount == 0 {
			return
		}
		tag := getTag(hash)
		for i := t.getHome(tag); ; i = t.getNext(i) {
			if found := atomic.LoadUint32(&t.slots[i].tag); found == 0 || (found == tag && !yield(&t.slots[i].value)) {
				return
			}
		}
	}
}

// Insert adds value.
func (t *Table[Value]) Insert(hash uint64, value Value) {
	t.usedCount++
	if t.usedCount*5 > len(t.slots)*4 {
		t.resize()
	}
	tag := getTag(hash)
	s := t.findEmptySlot(tag)
	s.value = value
	atomic.StoreUint32(&s.tag, tag)
}

func (t *Table[Value]) findEmptySlot(tag uint32) *slot[Value] {
	i := t.getHome(tag)
	for t.slots[i].tag != 0 {
		i = t.getNext(i)
	}
	return &t.slots[i]
}

// selectSize returns the slots for a load of about 57%, or of 73% at ExpectedCount, but of at least a maxGrowthFactor-th of that.
func (t *Table[Value]) selectSize() int {
	const maxGrowthFactor = 4
	return max(t.usedCount*7/4, min(t.ExpectedCount, maxGrowthFactor*t.usedCount)*11/8) + 4
}

func (t *Table[Value]) resize() {
	old := t.slots
	t.slots = make([]slot[Value], t.selectSize())
	// A read of an untouched page maps the zero page, and the write after it then flushes the TLB of every thread.
	clear(t.slots)
	for _, s := range old {
		if s.tag != 0 {
			*t.findEmptySlot(s.tag) = s
		}
	}
}

// Remove deletes a value that is in the table, and moves later slots of its probe sequence back.
func (t *Table[Value]) Remove(hash uint64, value Value) {
	removed := slot[Value]{getTag(hash), value}
	hole := t.getHome(removed.tag)
	for t.slots[hole] != removed {
		hole = t.getNext(hole)
	}
	computeDistance := func(from, to int) int { return (to - from + len(t.slots)) % len(t.slots) }
	for i := t.getNext(hole); t.slots[i].tag != 0; i = t.getNext(i) {
		if computeDistance(t.getHome(t.slots[i].tag), i) >= computeDistance(hole, i) {
			t.slots[hole], hole = t.slots[i], i
		}
	}
	t.slots[hole] = slot[Value]{}
	t.usedCount--
	if t.usedCount*5/2+8 < len(t.slots) && t.selectSize()*10/7 <= len(t.slots) {
		t.resize()
	}
}

package readguard

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/readhistory"
)

const (
	recordsPerSet = 15
	// partBonus keeps the record of an unfinished read longer than those of whole files, which are far more frequent.
	partBonus = time.Minute
	// olderConnectionsBit marks the key of the record that record.splitAt refers to.
	olderConnectionsBit = 1
)

// table is a set-associative cache of records. It has no pointers, so the garbage collector does not scan it.
type table []set

type set struct {
	mutex sync.Mutex
	keys  [recordsPerSet]uint64
	// The record with the lowest of priorities is evicted first.
	priorities [recordsPerSet]readhistory.Time
	records    [recordsPerSet]record
}

func newTable(memoryLimit int64) table {
	return make(table, max(memoryLimit/int64(unsafe.Sizeof(set{})), 1))
}

func getSetIndex(key uint64, setCount int) uint64 { return (key >> 32) * uint64(setCount) >> 32 }

// lockSet returns the set and the key of the request's client and path. The caller unlocks the set.
func (t table) lockSet(request *Request) (s *set, key uint64) {
	key = combineHashes(request.ClientHash, request.Path.Hash()) &^ olderConnectionsBit
	s = &t[getSetIndex(key, len(t))]
	s.mutex.Lock()
	return s, key
}

// get returns the record that applies to request.
func (t table) get(request *Request) record {
	s, key := t.lockSet(request)
	defer s.mutex.Unlock()
	_, r := s.findForConnection(key, request)
	return r
}

// update changes the record that applies to request, if there is one.
func (t table) update(request *Request, change func(record) record) {
	s, key := t.lockSet(request)
	defer s.mutex.Unlock()
	if key, r := s.findForConnection(key, request); r.ServedAt != 0 {
		s.store(key, new(change(r)))
	}
}

func (t table) remove(request *Request) { t.update(request, func(record) record { return record{} }) }

func (s *set) find(key uint64, request *Request) record {
	index := slices.Index(s.keys[:], key)
	if index < 0 || readhistory.ToTime(request.Now) > s.records[index].ServedAt.Add(retention) {
		return record{}
	}
	return s.records[index]
}

// findForConnection returns the record that applies to the request's connection, and its key.
func (s *set) findForConnection(key uint64, request *Request) (uint64, record) {
	r := s.find(key, request)
	if readhistory.ToTime(request.ConnectedAt) > r.splitAt {
		return key, r
	}
	return key | olderConnectionsBit, s.find(key|olderConnectionsBit, request)
}

func (s *set) store(key uint64, r *record) {
	index := slices.Index(s.keys[:], key)
	if index < 0 {
		index = slices.Index(s.priorities[:], slices.Min(s.priorities[:]))
	}
	s.keys[index], s.priorities[index], s.records[index] = key, r.ServedAt, *r
	if r.holdsPart() {
		s.priorities[index] = r.ServedAt.Add(partBonus)
	}
}

package router

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A hint saves a listing the round trip to its owner. A wrong one costs a round trip, and never a wrong answer.

const (
	maxHintCount = 4096
	hintLifetime = 5 * time.Minute
	// A page that a view server has refused goes to its owner for up to refusalPeriod.
	refusalPeriod    = 16 * time.Second
	refusalSlotCount = 4096
)

type viewHint struct {
	object.Redirect
	expiresAt time.Duration
}

// hintTable has the ranges of recursive views. Its times are a router's uptime.
type hintTable struct {
	mutex sync.RWMutex
	hints []viewHint // by Start
}

// countUpTo returns the number of hints that start at or before path.
func (t *hintTable) countUpTo(path object.Path) int {
	return sort.Search(len(t.hints), func(index int) bool { return t.hints[index].Start > path })
}

// findServer returns the incarnation of a worker whose view has had every path with prefix, or 0.
func (t *hintTable) findServer(prefix object.Path, now time.Duration) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if count := t.countUpTo(prefix); count > 0 {
		if hint := &t.hints[count-1]; prefix < hint.End && !hint.End.HasPrefix(prefix) && now < hint.expiresAt {
			return hint.Server
		}
	}
	return 0
}

// add replaces the hints that start in the range of redirect, if it has one.
func (t *hintTable) add(redirect *object.Redirect, now time.Duration) {
	if redirect.Start >= redirect.End {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.hints) >= maxHintCount {
		index := rand.N(len(t.hints))
		t.hints = slices.Delete(t.hints, index, index+1)
	}
	first := t.countUpTo(redirect.Start)
	if first > 0 && t.hints[first-1].Start == redirect.Start {
		first--
	}
	end := first
	for end < len(t.hints) && t.hints[end].Start < redirect.End {
		end++
	}
	t.hints = slices.Replace(t.hints, first, end, viewHint{*redirect, now + hintLifetime})
}

// refusalSet is a lossy set of hashes, which every refusalPeriod of a router's uptime empties.
type refusalSet [refusalSlotCount]atomic.Uint32

func getRefusalTag(hash uint64, now time.Duration) uint32 {
	return uint32(hash>>32) + uint32(now/refusalPeriod)
}

func (s *refusalSet) contains(hash uint64, now time.Duration) bool {
	return s[hash%refusalSlotCount].Load() == getRefusalTag(hash, now)
}

func (s *refusalSet) add(hash uint64, now time.Duration) {
	s[hash%refusalSlotCount].Store(getRefusalTag(hash, now))
}

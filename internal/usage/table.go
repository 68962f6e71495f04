package usage

import (
	"maps"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	candidateCount = 256
	// A name replaces the least busy row once it has minVotes requests in the window, and replacementRatio times that row's.
	// So names that occur once, or are as busy as the others, never replace a row, and the set of time series stays stable.
	minVotes, replacementRatio = 32, 2
	windowLength               = time.Minute
)

// row has the counts of one name. A stripe is one cache line.
type row struct {
	stripes [stripeCount][CounterCount]atomic.Int64
}

func (r *row) getCounts() (counts Counts) {
	for i := range r.stripes {
		for counter := range counts {
			counts[counter] += r.stripes[i][counter].Load()
		}
	}
	return counts
}

func (c *Counts) countAllRequests() int64 {
	return c[Requests] + c[StoreReads] + c[StoreWrites] + c[StoreDeletes]
}

// table has rows for the busiest names, and one for all others. A name with a row is counted without a lock or an allocation.
type table struct {
	// rows is replaced, never modified.
	rows     atomic.Pointer[map[string]*row]
	other    *row
	capacity int

	mutex sync.Mutex
	// candidates runs a majority vote among the names without a row that hash to each element.
	candidates [candidateCount]struct {
		hash  uint64
		votes int64
	}
	windowStart time.Time
	// baselines has the requests of each row at windowStart.
	baselines map[string]int64
	// requiredVotes is a lower bound on the votes that replace a row, which spares most scans.
	requiredVotes int64
}

func (t *table) initialize(capacity int) {
	t.other, t.capacity, t.baselines, t.windowStart = new(row), capacity, map[string]int64{}, time.Now()
	t.rows.Store(&map[string]*row{"": t.other})
}

func (t *table) add(name string, stripe uint32, counts *Counts) {
	found := (*t.rows.Load())[name]
	if found == nil {
		found = t.admit(name, counts.countAllRequests())
	}
	for counter, count := range counts {
		if count != 0 {
			found.stripes[stripe][counter].Add(count)
		}
	}
}

// admit returns the row that counts name, which had none.
func (t *table) admit(name string, requestCount int64) *row {
	if len(*t.rows.Load()) <= t.capacity {
		t.mutex.Lock()
	} else if !t.mutex.TryLock() { // A lost vote costs less than a wait.
		return t.other
	}
	defer t.mutex.Unlock()
	rows := *t.rows.Load()
	if found := rows[name]; found != nil {
		return found
	}
	votes, victim := int64(0), ""
	if len(rows) > t.capacity {
		if votes = t.voteLocked(name, requestCount); votes == 0 {
			return t.other
		}
		if victim = t.findVictimLocked(votes); victim == "" {
			return t.other
		}
	}
	rows, name = maps.Clone(rows), strings.Clone(name)
	if victim != "" {
		delete(rows, victim)
		delete(t.baselines, victim)
	}
	rows[name], t.baselines[name] = new(row), -votes
	t.rows.Store(&rows)
	return rows[name]
}

// voteLocked returns the votes of name whenever they pass a multiple of minVotes, and otherwise 0.
func (t *table) voteLocked(name string, requestCount int64) int64 {
	hash := xxhash.Sum64String(name)
	candidate := &t.candidates[hash%candidateCount]
	if candidate.hash != hash {
		if candidate.votes -= requestCount; candidate.votes < 0 {
			candidate.hash, candidate.votes = hash, -candidate.votes
		}
		return 0
	}
	candidate.votes += requestCount
	if candidate.votes/minVotes == (candidate.votes-requestCount)/minVotes {
		return 0
	}
	return candidate.votes
}

// findVictimLocked returns the name whose row goes to a name with votes, or an empty string.
func (t *table) findVictimLocked(votes int64) (victim string) {
	rows, startsWindow := *t.rows.Load(), time.Since(t.windowStart) > windowLength
	if votes < t.requiredVotes && !startsWindow {
		return ""
	}
	lowestCount := int64(math.MaxInt64)
	for name, baseline := range t.baselines {
		counts := rows[name].getCounts()
		if count := counts.countAllRequests() - baseline; count < lowestCount {
			victim, lowestCount = name, count
		}
		if startsWindow {
			t.baselines[name] = counts.countAllRequests()
		}
	}
	if t.requiredVotes = replacementRatio * lowestCount; votes < t.requiredVotes {
		victim = ""
	}
	if startsWindow {
		clear(t.candidates[:])
		t.windowStart, t.requiredVotes = time.Now(), 0
	}
	return victim
}

func (t *table) getCounts() map[string]Counts {
	byName := map[string]Counts{}
	for name, found := range *t.rows.Load() {
		if found == t.other {
			name = OtherName
		}
		if counts := found.getCounts(); counts != (Counts{}) {
			byName[name] = counts
		}
	}
	return byName
}

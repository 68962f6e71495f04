package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// referenceCache is a cache of one path that keeps the promises by construction, unless canRegress is set.
type referenceCache struct {
	checker    *Checker
	random     *rand.Rand
	now        time.Duration
	canRegress bool
	// stored is the store's order of versions, and visibleIndex the one that the cache serves.
	stored       []Version
	storedAt     []time.Duration
	visibleIndex int
}

const referencePath object.Path = "b/d/k"

func (r *referenceCache) readVisible() Version {
	for r.visibleIndex < len(r.stored)-1 && (r.random.IntN(8) == 0 || r.storedAt[r.visibleIndex+1]+stalenessBound <= r.now+time.Second) {
		r.visibleIndex++
	}
	if r.canRegress && r.random.IntN(20) == 0 {
		return r.stored[max(r.visibleIndex-1, 0)]
	}
	return r.stored[r.visibleIndex]
}

// beginRequest returns the remaining steps of a random request.
func (r *referenceCache) beginRequest() []func() {
	syncPath := func() { r.visibleIndex = len(r.stored) - 1 }
	version := Version(r.random.IntN(3) * r.random.IntN(6))
	if r.canRegress && version != Absent {
		version = Version(r.random.Uint64()) // a repeated version can legally explain a regression
	}
	apply := func() { r.stored, r.storedAt = append(r.stored, version), append(r.storedAt, r.now) }
	switch choice := r.random.IntN(12); choice {
	case 0, 1, 2, 3:
		write := r.checker.BeginWrite("writer", referencePath, version, choice == 0)
		acknowledge := func() { write.End(Acknowledged) }
		return [][]func(){{apply, acknowledge}, {apply, syncPath, acknowledge}, {func() { write.End(Unknown) }, apply}, {func() { write.End(Rejected) }}}[choice]
	case 4:
		request := r.checker.Begin("writer")
		return []func(){syncPath, func() { request.EndSync(referencePath) }}
	case 5:
		request := r.checker.Begin("auditor")
		return []func(){func() { version = r.stored[len(r.stored)-1] }, func() { request.EndStoreRead(referencePath, version) }}
	case 6:
		listing := r.checker.BeginListing("lister", "b/", "/", "")
		return []func(){func() { version = r.readVisible() }, func() { listing.EndPage([]Entry{{Name: "d/"}}[:min(version, 1)], true) }, listing.Close}
	}
	request := r.checker.Begin("reader")
	return []func(){func() { version = r.readVisible() }, func() { request.EndRead(referencePath, version) }}
}

func runRandomHistory(seed uint64, stepCount int, canRegress bool) *Checker {
	r := &referenceCache{random: rand.New(rand.NewPCG(seed, 0)), canRegress: canRegress, stored: []Version{Absent}, storedAt: []time.Duration{0}}
	r.checker = NewChecker(Config{StalenessBound: stalenessBound, Now: func() time.Duration { return r.now }})
	var requests [][]func()
	for concurrency := 1 + r.random.IntN(6); stepCount > 0; stepCount-- {
		r.now += time.Duration(r.random.IntN(1+int(seed%4)*2)) * time.Second
		if index := r.random.IntN(concurrency); index >= len(requests) {
			requests = append(requests, r.beginRequest())
		} else if requests[index][0](); len(requests[index]) == 1 {
			requests = slices.Delete(requests, index, index+1)
		} else {
			requests[index] = requests[index][1:]
		}
	}
	return r.checker
}

func TestCorrectHistoriesPass(t *testing.T) {
	for seed := range uint64(3000) {
		if violations, count := runRandomHistory(seed, 600, false).Violations(); count > 0 {
			t.Fatalf("seed %d: %v", seed, violations[0])
		}
	}
}

func TestRegressingCacheIsCaught(t *testing.T) {
	for seed := range uint64(200) {
		if _, count := runRandomHistory(seed, 6000, true).Violations(); count == 0 {
			t.Errorf("seed %d: no violation was found", seed)
		}
	}
}

func BenchmarkReadsAndWrites(b *testing.B) {
	checker := NewChecker(Config{StalenessBound: stalenessBound, Now: func() time.Duration { return 0 }})
	for i := 0; b.Loop(); i++ {
		if i%10 == 0 {
			checker.BeginWrite("writer", referencePath, Version(i/10+1), false).End(Acknowledged)
		} else {
			checker.Begin("reader").EndRead(referencePath, Version(i/10+1))
		}
	}
}

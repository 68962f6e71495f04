package recovery

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file decides how far the LISTs of new views run in parallel, above all in a cold start.

// A saturated view server lists up to maxJoinFactor subranges as one, by one more for each parallelSubrangeCount in progress.
// One that is halfway to saturation does so for each queuedSubrangeCount, which is twice the LISTs that a large ring's worker first sends at once.
const maxJoinFactor, parallelSubrangeCount, queuedSubrangeCount = 4, 16, 128

// SelectJoinFactor returns how many subranges of a new view are listed as one. The last page of each is half wasted, which
// buys nothing while the worker's LISTs already wait for a processor, or for longer than the joined subrange takes.
// backlogPageCount is their wait for the store, in latencies of a page.
func (p *Planner[Server]) SelectJoinFactor(backlogPageCount, idleCPUShare float64) int {
	switch {
	case isSaturated(backlogPageCount, idleCPUShare):
		return min(1+p.openingSubrangeCount/parallelSubrangeCount, maxJoinFactor)
	case isSaturated(2*backlogPageCount, idleCPUShare/2):
		return min(1+p.openingSubrangeCount/queuedSubrangeCount, maxJoinFactor)
	}
	return 1
}

func isSaturated(backlogPageCount, idleCPUShare float64) bool {
	return backlogPageCount >= maxJoinFactor*policy.SubrangePages || idleCPUShare <= policy.UnpacedIdleCPUShare/2
}

// IsLoading reports whether this worker is opening views, and a dense one was seen under a path's prefix at loadedAt, recently.
func (p *Planner[Server]) IsLoading(loadedAt, now clock.Time) bool {
	return p.openingSubrangeCount > 0 && loadedAt != 0 && now.Sub(loadedAt) < p.timing.Lead/2
}

// GetMissDelay returns how long a miss for which IsLoading holds waits for a view. It falls with the LISTs in progress, so that
// the last misses, which compete with nothing, are not delayed.
func (p *Planner[Server]) GetMissDelay(backlogPageCount, idleCPUShare float64) time.Duration {
	if !isSaturated(backlogPageCount, idleCPUShare) {
		return 0
	}
	return p.timing.Margin * time.Duration(min(p.openingSubrangeCount, 2*parallelSubrangeCount)) / (2 * parallelSubrangeCount)
}

// StartOpening records a new view with subrangeCount subranges. finish follows its first round or its failure.
func (p *Planner[Server]) StartOpening(subrangeCount int) (finish func()) {
	p.openingSubrangeCount += subrangeCount
	return func() { p.openingSubrangeCount -= subrangeCount }
}

// GetOpeningDelay returns how much longer a batch of batchAge holds its part of the window, or 0. While new views wait for
// processors, a page that is listed saves a thousand store requests, and one that is installed only a thousand redirects.
func (p *Planner[Server]) GetOpeningDelay(batchAge time.Duration, getIdleCPUShare func() float64) time.Duration {
	if p.openingSubrangeCount == 0 || batchAge >= p.timing.Lead || getIdleCPUShare() > policy.UnpacedIdleCPUShare/2 {
		return 0
	}
	return p.timing.Margin / 4
}

// ListingBacklog is the pages of a view server's new views that are still being listed. Hashing gives a slow machine as many as a
// fast one, and it would then be the last by far, and too busy for its clients and for the rounds of all others.
type ListingBacklog struct {
	pageCount   int
	listedPages policy.DecayingSum
}

// minLongPageCount is about two views of a large ring.
const minLongPageCount = 8 * policy.MaxViewPages

// Add records a new view of pageCount pages.
func (b *ListingBacklog) Add(pageCount int) { b.pageCount += pageCount }

// Remove records the end of its LISTs.
func (b *ListingBacklog) Remove(pageCount int, timing *policy.Timing, now clock.Time) {
	b.pageCount -= pageCount
	b.listedPages.Add(float64(pageCount), now, timing.Lead)
}

// IsLong reports whether the backlog is worth a call to another member for each new view, and a pause of the early refreshes.
func (b *ListingBacklog) IsLong() bool { return b.pageCount >= minLongPageCount }

// EstimateDuration returns how long the backlog and pageCount more would take at the recent rate. Servers that have yet to
// finish a view are compared by their pages.
func (b *ListingBacklog) EstimateDuration(pageCount int, timing *policy.Timing, now clock.Time) time.Duration {
	return time.Duration(float64(timing.Lead) * float64(b.pageCount+pageCount) / (b.listedPages.Get(now, timing.Lead) + minLongPageCount))
}

package policy

import (
	"maps"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// BusyFactor is the demand, as a multiple of its cost, from which a range-sync view is busy.
const BusyFactor = 16

// GetBusyRefreshLead returns the store outage that a busy view or entry outlasts at any time.
func (t Timing) GetBusyRefreshLead() time.Duration { return t.Staleness * 3 / 16 }

// RefreshSchedule spreads a view server's refreshes over the period. Views that opened together would otherwise be listed in
// one burst in every period. A refresh is early once, and keeps its new phase from then on.
type RefreshSchedule struct {
	slotLength time.Duration
	pageCounts map[clock.Time]int // by slot number
	// phase is the latest of the evenly distributed fractions that NewSpread has given out.
	phase uint16
}

// NewRefreshSchedule returns an empty schedule.
func NewRefreshSchedule(timing Timing) RefreshSchedule {
	return RefreshSchedule{slotLength: timing.Staleness / refreshSlotCount, pageCounts: map[clock.Time]int{}}
}

// MinSpreadPageCount is the pages of a view server from which a burst of first refreshes would delay its other work.
const MinSpreadPageCount = 8 * MaxViewPages

// RefreshSpread moves the refreshes of one view earlier by a fraction of a period in all. Reserve alone moves a refresh only to
// the nearest free slot, so the burst of a cold start would last for many periods. The zero value moves nothing.
type RefreshSpread struct {
	// phase is that fraction, in units of 2^-16. It has been applied to appliedDuration of the period.
	phase           uint16
	appliedDuration time.Duration
}

// NewSpread returns the spread of a new view. The fractions of any number of consecutive results are evenly distributed.
func (s *RefreshSchedule) NewSpread() RefreshSpread {
	const goldenRatio = 40503
	s.phase += goldenRatio
	return RefreshSpread{phase: s.phase}
}

// AdvanceRefresh returns the time of the next refresh, from earliestAt to dueAt. That interval is shorter than period, so
// it takes two or three refreshes until views that opened together cover all of it. Later ones stay at dueAt.
func (s *RefreshSpread) AdvanceRefresh(earliestAt, dueAt clock.Time, period time.Duration) clock.Time {
	step := max(min(dueAt.Sub(earliestAt), period-s.appliedDuration), 0)
	s.appliedDuration += step
	return dueAt.Add(-(step >> 16) * time.Duration(s.phase))
}

// Reserve returns the latest time from now to dueAt at which the view server, which has heldPageCount pages in all, is not
// yet listing much more than its mean rate. Without one, it returns the time at which it lists least.
func (s *RefreshSchedule) Reserve(pageCount, heldPageCount int, now, dueAt clock.Time) clock.Time {
	length := clock.Time(s.slotLength)
	maps.DeleteFunc(s.pageCounts, func(slot clock.Time, _ int) bool { return slot < now/length })
	limit, best := max(int(maxRefreshBurst*float64(heldPageCount)/refreshSlotCount), ListingViewPages), dueAt
	for startAt := dueAt; startAt > now && s.pageCounts[best/length] >= limit; startAt -= length {
		if s.pageCounts[startAt/length] < s.pageCounts[best/length] {
			best = startAt
		}
	}
	s.pageCounts[best/length] += pageCount
	return best
}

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
	// phase is the latest of the evenly distributed fractions that SpreadFirstRefresh uses, in units of 2^-16.
	phase uint16
}

// NewRefreshSchedule returns an empty schedule.
func NewRefreshSchedule(timing Timing) RefreshSchedule {
	return RefreshSchedule{slotLength: timing.Staleness / refreshSlotCount, pageCounts: map[clock.Time]int{}}
}

// MinSpreadPageCount is the pages of a view server from which a burst of first refreshes would delay its other work.
const MinSpreadPageCount = 8 * MaxViewPages

// SpreadFirstRefresh returns a time from now to dueAt. Any number of consecutive results are evenly distributed. Reserve
// alone moves a refresh only to the nearest free slot, so the burst of a cold start would last for many periods.
func (s *RefreshSchedule) SpreadFirstRefresh(now, dueAt clock.Time) clock.Time {
	const goldenRatio = 40503
	s.phase += goldenRatio
	return dueAt - max(dueAt-now, 0)>>16*clock.Time(s.phase)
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

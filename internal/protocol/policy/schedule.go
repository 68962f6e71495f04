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
}

// NewRefreshSchedule returns an empty schedule.
func NewRefreshSchedule(timing Timing) RefreshSchedule {
	return RefreshSchedule{slotLength: timing.Staleness / refreshSlotCount, pageCounts: map[clock.Time]int{}}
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

// MinLeveledPageCount is the pages of a view server from which a burst of refreshes would delay its other work. Reserve moves a
// refresh only to the nearest free slot, so the burst of a cold start would last for many periods.
const MinLeveledPageCount = 8 * MaxViewPages

// GetMinRefreshAge returns the age below which no refresh is moved, and the demand for a new view is not yet known.
func (t Timing) GetMinRefreshAge() time.Duration { return t.Staleness / 4 }

// DueRefresh is a refresh that must start by DueAt.
type DueRefresh struct {
	PageCount int
	DueAt     clock.Time
}

// LevelRefreshes reports whether the first of refreshes, which are in the order of DueAt, should start now, and returns the time
// until the next call. Each starts as late as it can, unless a later one would then need more than levelRateFactor times the mean
// rate of pageCount pages. If they need more already, they are spaced at the lowest rate that starts each by its DueAt.
func (t Timing) LevelRefreshes(refreshes []DueRefresh, pageCount int, now clock.Time) (startsFirst bool, delay time.Duration) {
	levelPageTime := time.Duration(float64(t.Staleness-t.MinRefreshLead) / (levelRateFactor * float64(pageCount)))
	slack, pageTime, precedingCount := t.Margin, levelPageTime, time.Duration(0)
	for _, refresh := range refreshes {
		if remaining := max(refresh.DueAt.Sub(now), 0); precedingCount > 0 {
			slack, pageTime = min(slack, remaining-precedingCount*levelPageTime), min(pageTime, remaining/precedingCount)
		}
		precedingCount += time.Duration(refresh.PageCount)
	}
	if slack > 0 {
		return false, slack
	}
	return true, time.Duration(refreshes[0].PageCount) * pageTime
}

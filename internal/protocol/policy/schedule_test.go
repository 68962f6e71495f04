package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

func TestRefreshesOfLargeViewsSpreadOverThePeriod(t *testing.T) {
	const viewCount, periodCount, window = 44, 2, 3 * time.Second
	timing := NewTiming(30 * time.Second)
	schedule, period := NewRefreshSchedule(timing), timing.Staleness-timing.MinRefreshLead
	listedAt := make([]clock.Time, viewCount)
	for index := range listedAt {
		listedAt[index] = clock.Time(index) * clock.Time(5*time.Second) / viewCount
	}
	for number := range periodCount {
		slices.Sort(listedAt)
		for index, previous := range listedAt {
			earliest, dueAt := previous.Add(timing.Staleness/2+timing.MaxWait), previous.Add(period)
			if number == 0 {
				earliest = earliest.Add(-timing.Staleness / 4)
				dueAt = new(schedule.NewSpread()).AdvanceRefresh(earliest, dueAt, period)
			}
			listedAt[index] = schedule.Reserve(MaxViewPages, viewCount*MaxViewPages, earliest, dueAt)
		}
	}
	slices.Sort(listedAt)
	maxCount := int(2 * viewCount * window.Seconds() / period.Seconds())
	for index := maxCount; index < viewCount; index++ {
		if elapsed := listedAt[index].Sub(listedAt[index-maxCount]); elapsed < window {
			t.Fatalf("%d refreshes start within %v, expected at most %d in %v", maxCount+1, elapsed, maxCount, window)
		}
	}
}

func TestViewsThatOpenedTogetherCoverThePeriodEvenly(t *testing.T) {
	const viewCount, periodCount, binCount = 200, 6, 10
	timing := NewTiming(30 * time.Second)
	schedule, period := NewRefreshSchedule(timing), timing.Staleness-timing.MinRefreshLead
	var refreshCounts [periodCount * binCount]int
	for range viewCount {
		spread, listedAt := schedule.NewSpread(), clock.Time(0)
		for number := range periodCount {
			earliestAt, dueAt := listedAt.Add(timing.Staleness/2+timing.MaxWait), listedAt.Add(period)
			if number == 0 {
				earliestAt = earliestAt.Add(-timing.Staleness / 4)
			}
			listedAt = spread.AdvanceRefresh(earliestAt, dueAt, period)
			if listedAt < earliestAt || listedAt > dueAt || (number > 2 && listedAt != dueAt) {
				t.Fatalf("refresh %d is at %v, expected %v to %v, and the latter from refresh 3 on", number, listedAt, earliestAt, dueAt)
			}
			refreshCounts[(time.Duration(listedAt)-1)*binCount/period]++
		}
	}
	if counts, mean := refreshCounts[binCount:], viewCount/binCount; slices.Max(counts) > mean*12/10 {
		t.Errorf("the tenths of the periods after the first have %v refreshes, expected at most %d", counts, mean*12/10)
	}
}

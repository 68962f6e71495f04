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
				dueAt = schedule.SpreadFirstRefresh(earliest, dueAt)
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

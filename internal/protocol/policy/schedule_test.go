package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// runLeveledRefreshes returns the times of the refreshes, from startAt to endAt, of equal views that were listed within loadDuration.
func runLeveledRefreshes(t *testing.T, viewCount int, loadDuration time.Duration, startAt, endAt clock.Time) (startTimes []clock.Time) {
	t.Helper()
	timing := NewTiming(30 * time.Second)
	period := timing.Staleness - timing.MinRefreshLead
	var queue []DueRefresh
	for index := range time.Duration(viewCount) {
		queue = append(queue, DueRefresh{MaxViewPages, clock.Time(period + loadDuration*index/time.Duration(viewCount))})
	}
	for now := startAt; now < endAt; {
		if now > queue[0].DueAt {
			t.Fatalf("a refresh is %v overdue", now.Sub(queue[0].DueAt))
		}
		startsFirst, delay := timing.LevelRefreshes(queue, viewCount*MaxViewPages, now)
		if startsFirst = startsFirst || now == queue[0].DueAt; startsFirst { // The view's own timer starts one that is due.
			startTimes, queue = append(startTimes, now), append(queue[1:], DueRefresh{MaxViewPages, now.Add(period)})
		}
		now = min(now.Add(delay), queue[0].DueAt)
	}
	return startTimes
}

func TestViewsThatOpenedTogetherAreRefreshedAtTheirMeanRate(t *testing.T) {
	const periodCount = 6
	timing := NewTiming(30 * time.Second)
	period := timing.Staleness - timing.MinRefreshLead
	for _, viewCount := range []int{8, 44, 200} {
		for _, loadDuration := range []time.Duration{0, 5 * time.Second, 20 * time.Second} {
			startAt := clock.Time(loadDuration)
			startTimes := runLeveledRefreshes(t, viewCount, loadDuration, startAt, startAt.Add(periodCount*period))
			if count, expected := len(startTimes), periodCount*viewCount; count > expected+1 || count < expected-1-viewCount/50 {
				t.Errorf("%d views have %d refreshes in %d periods, expected %d", viewCount, count, periodCount, expected)
			}
			for index := 1; index < len(startTimes); index++ {
				if interval, mean := startTimes[index].Sub(startTimes[index-1]), period/time.Duration(viewCount); interval < mean*95/100 {
					t.Fatalf("%d views, loaded in %v: refresh %d follows after %v, expected about %v", viewCount, loadDuration, index, interval, mean)
				}
			}
		}
	}
}

func TestLateRefreshesTakeTheLowestRateThatMeetsTheirDueTimes(t *testing.T) {
	const viewCount = 101
	timing := NewTiming(30 * time.Second)
	dueAt := clock.Time(timing.Staleness - timing.MinRefreshLead)
	var expected []clock.Time
	for index := range time.Duration(viewCount) {
		expected = append(expected, dueAt.Add((index-viewCount+1)*100*time.Millisecond))
	}
	if startTimes := runLeveledRefreshes(t, viewCount, 0, expected[0], dueAt+1); !slices.Equal(startTimes, expected) {
		t.Errorf("the refreshes start at %v, expected %v", startTimes, expected)
	}
}

package fuse

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Several programs stat 20 directories, whose changes are a second apart, in any order and for many hours.
func TestRecentTimesKeepTheOrderOfTheChanges(t *testing.T) {
	type stat struct {
		changedAt, statAt time.Time
		// seconds is the result as Python's getmtime returns it.
		seconds float64
	}
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1_800_000_000, 0)
	firstChangeAt := now.AddDate(-1, 0, 0)
	var times recentTimes
	var stats []stat
	for range 20_000 {
		now = now.Add(time.Duration(random.ExpFloat64() * float64(2*time.Second)))
		changedAt := firstChangeAt.Add(time.Duration(random.IntN(20)) * time.Second)
		result := time.Unix(0, times.assignTime(changedAt.UnixNano(), now.UnixNano()))
		if age := now.Sub(result); age < 0 || age > maxAnchorAge {
			t.Fatalf("a stat at %v returned %v, expected a time within %v before it", now, result, maxAnchorAge)
		}
		current := stat{changedAt, now, float64(result.Unix()) + float64(result.Nanosecond())/1e9}
		for len(stats) > 0 && now.Sub(stats[0].statAt) > orderedInterval {
			stats = stats[1:]
		}
		for _, earlier := range stats {
			if order := earlier.changedAt.Compare(changedAt); order != 0 && float64(order)*(earlier.seconds-current.seconds) <= 0 {
				t.Fatalf("the stats %+v and %+v are not in the order of their changes", earlier, current)
			}
		}
		stats = append(stats, current)
	}
}

func TestRecentTimesAreBoundedUnderUninterruptedStats(t *testing.T) {
	var times recentTimes
	startedAt := time.Unix(1_800_000_000, 0)
	for now := startedAt; now.Before(startedAt.Add(3 * maxAnchorAge)); now = now.Add(orderedInterval) {
		for index := range 200 {
			changedAt := startedAt.Add(-time.Duration(index) * time.Second)
			if age := now.Sub(time.Unix(0, times.assignTime(changedAt.UnixNano(), now.UnixNano()))); age > maxAnchorAge+time.Second {
				t.Fatalf("directory %d has the age %v, expected at most %v", index, age, maxAnchorAge)
			}
		}
	}
}

package router

import "testing"

func TestColdDirectoryAsksForFewCopiesUntilOneIsFound(t *testing.T) {
	var streaks readStreaks
	countRequests := func(readCount int, isFound bool) (requestCount int) {
		for range readCount {
			if !streaks.shouldSkipCopy() {
				streaks.recordCopy(isFound)
				requestCount++
			}
		}
		return requestCount
	}
	for _, step := range []struct {
		readCount, expected int
		isFound             bool
	}{{coldReadStreak, coldReadStreak, false}, {10*coldReadStreak + 1, 11, false}, {100, 100 - (coldReadStreak - 1), true}} {
		if actual := countRequests(step.readCount, step.isFound); actual != step.expected {
			t.Errorf("%+v: %d reads asked for a copy", step, actual)
		}
	}
}

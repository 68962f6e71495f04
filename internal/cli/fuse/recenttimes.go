package fuse

import (
	"cmp"
	"time"
)

const (
	// ageDivisor turns a second, the resolution of Last-Modified, into a microsecond, which the float64 of Python's getmtime
	// still resolves. A year becomes 32 s.
	ageDivisor = 1_000_000
	// orderedInterval is how far apart two stats can be, and still return times in the order of the changes.
	orderedInterval = time.Minute
	// maxAnchorAge bounds the delay that uninterrupted stats of many directories can accumulate.
	maxAnchorAge = time.Hour
)

// raiseTime moves a changedAt that precedes anchor to just before it. The result increases with each argument.
func raiseTime(changedAt, anchor int64) int64 {
	return max(changedAt, anchor-(anchor-changedAt)/ageDivisor)
}

// recentTimes assigns times that are near the present, but in the order of the known changes instead of that of the stats.
// Each is raised to an anchor: the present, or the earliest anchor that a later change was recently given. So the newest
// directory never lags. All times are Unix nanoseconds. It is not safe for concurrent use.
type recentTimes struct {
	// current and previous have the earliest anchor by the time of the change, for the orderedInterval with the number
	// intervalIndex and for the one before it.
	current, previous map[int64]int64
	intervalIndex     int64
}

func (r *recentTimes) assignTime(changedAt, now int64) int64 {
	if index := now / int64(orderedInterval); index != r.intervalIndex {
		if index != r.intervalIndex+1 {
			r.current = nil
		}
		r.current, r.previous, r.intervalIndex = map[int64]int64{}, r.current, index
	}
	anchor := now
	for _, anchors := range []map[int64]int64{r.current, r.previous} {
		for otherChangedAt, otherAnchor := range anchors {
			if otherChangedAt > changedAt {
				anchor = min(anchor, otherAnchor)
			}
		}
	}
	anchor = max(anchor, now-int64(maxAnchorAge))
	r.current[changedAt] = min(anchor, cmp.Or(r.current[changedAt], anchor))
	return raiseTime(changedAt, anchor)
}

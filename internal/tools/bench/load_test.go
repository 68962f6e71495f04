package bench

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

func TestShuffleVisitsEveryFileOncePerEpoch(t *testing.T) {
	for _, count := range []int64{1, 2, 3, 64, 1000, 4097} {
		for epoch := range int64(2) {
			isSeen := make([]bool, count)
			for offset := range count {
				position := getShuffledIndex(7, epoch*count+offset, count)
				if isSeen[position] {
					t.Fatalf("count %d, epoch %d: position %d occurs twice", count, epoch, position)
				}
				isSeen[position] = true
			}
		}
	}
}

func TestQueryRangesHaveTheStatedSizes(t *testing.T) {
	const rangeCount = 100_000
	var under10KB, under1MB float64
	for sequence := range int64(rangeCount) {
		random := newDraw(1, sequence)
		selected := drawQueryRange(&random, sequence%2 == 0, tableMinSize)
		if selected.Offset < 0 || selected.Offset+selected.Length > tableMinSize {
			t.Fatalf("range %+v is outside a file of %d bytes", selected, tableMinSize)
		}
		if selected.Length < 10_000 {
			under10KB++
		}
		if selected.Length < 1_000_000 {
			under1MB++
		}
	}
	if under10KB/rangeCount != 0.5 || math.Abs(under1MB/rangeCount-0.9) > 0.01 {
		t.Errorf("shares under 10 KB and 1 MB are %v and %v, expected 0.5 and 0.9", under10KB/rangeCount, under1MB/rangeCount)
	}
}

// A closed loop would record one slow operation, and an open loop must charge the stall to all that were due in it.
func TestOpenLoopCountsAStallFromTheScheduledTime(t *testing.T) {
	const stall = 400 * time.Millisecond
	r, recorder := &run{}, meter.NewRecorder()
	r.recorder.Store(recorder)
	var once sync.Once
	l := &load{run: r, callers: []*caller{{}}, workload: func(*caller, int64) meter.Outcome {
		once.Do(func() { time.Sleep(stall) })
		return meter.Outcome{Operation: meter.Stat}
	}}
	report, err := new(meter.Monitor).Measure(t.Context(), recorder, func() { l.runFor(t.Context(), 1000, stall) })
	if err != nil {
		t.Fatal(err)
	}
	if counts := report.GetCounts(meter.Stat); counts.P50 < float64(stall.Milliseconds())/4 {
		t.Errorf("p50 of %d operations is %v ms, expected about half of the stall of %v", counts.Count, counts.P50, stall)
	}
}

// Starting this many callers takes longer than the schedule lasts.
func TestSlowStartDoesNotShortenAnOpenLoop(t *testing.T) {
	l := &load{run: &run{}, workload: func(*caller, int64) meter.Outcome { return meter.Outcome{Operation: meter.Stat} }}
	for range 4000 {
		l.callers = append(l.callers, &caller{})
	}
	unsentCount := l.runFor(t.Context(), 100_000, time.Millisecond)
	if dueCount := l.sequence.Load() + unsentCount; dueCount < 70 || dueCount > 130 {
		t.Errorf("%d operations were sent or counted as unsent, expected about 100", dueCount)
	}
}

func TestSearchReturnsAFullRunNearTheLimit(t *testing.T) {
	// A long run meets the targets only at a lower rate than a step does.
	limits := map[time.Duration]float64{time.Second: 100_000, time.Minute: 80_000}
	for _, startRate := range []float64{1000, 1_000_000} {
		report, err := searchRate(startRate, time.Second, time.Minute, func(rate float64, duration time.Duration) (*meter.Report, error) {
			summary := meter.Summary{Operations: 1, SmallP99: targetP99Milliseconds * rate / limits[duration]}
			return &meter.Report{OfferedRate: rate, Seconds: duration.Seconds(), Summary: summary}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if report.Seconds != 60 || report.OfferedRate >= 80_000 || report.OfferedRate < 80_000/searchResolution {
			t.Errorf("from %v: result is %v/s for %v s, expected just under 80,000/s for 60 s", startRate, report.OfferedRate, report.Seconds)
		}
	}
}

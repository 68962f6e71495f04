package meter

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxTimelineRows limits the text form of a timeline.
const maxTimelineRows = 60

// Timeline is the series of all reports of one run, on one time axis.
type Timeline struct {
	Title     string
	StartedAt time.Time
	Seconds   []Second
}

// measures are the columns of a timeline's table and the panels of its plot. sum is that of length seconds.
var measures = []struct {
	name     string
	isLog    bool
	getValue func(sum Second, length int) float64
}{
	{"operations/s", false, func(s Second, length int) float64 { return Divide(s.Operations, length) }},
	{"errors/s", false, func(s Second, length int) float64 { return Divide(s.Errors, length) }},
	{"median ms", true, func(s Second, _ int) float64 { return s.SmallLatency.GetMilliseconds(50) }},
	{"p99 ms", true, func(s Second, _ int) float64 { return s.SmallLatency.GetMilliseconds(99) }},
	{"max ms", true, func(s Second, _ int) float64 { return s.SmallLatency.GetMilliseconds(100) }},
	{"listing p99 ms", true, func(s Second, _ int) float64 { return s.ListLatency.GetMilliseconds(99) }},
	{"store requests/s", false, func(s Second, length int) float64 { return Divide(s.StoreRequests, length) }},
	{"throttled/s", false, func(s Second, length int) float64 { return Divide(s.StoreThrottled, length) }},
	{"worker µs/operation", true, func(s Second, _ int) float64 { return Divide(1000*s.WorkerCPUMilliseconds, s.Operations) }},
	{"ring epoch", false, func(s Second, _ int) float64 { return float64(s.RingEpoch) }},
}

// NewTimeline joins reports, of which there must be at least one. The seconds between them are empty.
func NewTimeline(reports []*Report) *Timeline {
	first := slices.MinFunc(reports, func(a, b *Report) int { return a.StartedAt.Compare(b.StartedAt) })
	scenario, _, _ := strings.Cut(first.Name, "/")
	t := &Timeline{
		Title: fmt.Sprintf("%s, %s, %d clients", scenario, first.Target, first.ClientCount), StartedAt: first.StartedAt,
	}
	for _, report := range reports {
		t.Seconds = mergeSeries(t.Seconds, report.Series, report.StartedAt.Sub(t.StartedAt))
	}
	return t
}

// FormatTable returns the timeline as text, with as many seconds in a row as maxTimelineRows requires.
func (t *Timeline) FormatTable() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, from %s\n\n", t.Title, t.StartedAt.UTC().Format(time.RFC3339))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "second")
	for _, measure := range measures {
		fmt.Fprint(table, "\t", measure.name)
	}
	step := (len(t.Seconds)-1)/maxTimelineRows + 1
	for start := 0; start < len(t.Seconds); start += step {
		var sum Second
		seconds := t.Seconds[start:min(start+step, len(t.Seconds))]
		for _, second := range seconds {
			sum.merge(second)
		}
		fmt.Fprint(table, "\n", start)
		for _, measure := range measures {
			fmt.Fprint(table, "\t", FormatNumber(measure.getValue(sum, countMeasured(seconds))))
		}
	}
	table.Flush()
	return text.String() + "\n"
}

// isMeasured is false for a second between two reports.
func (s *Second) isMeasured() bool { return s.Operations+s.Errors+s.StoreRequests+s.RingEpoch != 0 }

func countMeasured(seconds []Second) (count int) {
	for _, second := range seconds {
		if second.isMeasured() {
			count++
		}
	}
	return count
}

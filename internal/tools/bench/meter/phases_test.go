package meter

import (
	"testing"
	"time"
)

func TestPhasesCountAStalledSecondAndOmitAGapBetweenReports(t *testing.T) {
	start := time.Unix(1000, 0)
	newReport := func(offset time.Duration, counts ...int64) *Report {
		report := &Report{StartedAt: start.Add(offset), OfferedRate: 100}
		for _, count := range counts {
			report.Series = append(report.Series, Second{Operations: count, WorkerCPUMilliseconds: 500})
		}
		return report
	}
	// The second report starts 2.1 s after the first has ended.
	reports := []*Report{newReport(0, 50, 100), newReport(4100*time.Millisecond, 100, 100, 0, 50, 250, 100, 100, 100, 100)}
	reports[1].Series[4].ListLatency.Record(2 * time.Second)
	phases, err := ParsePhases([]string{"cold:2s", "steady:3s", "zone:8s", "rejoin:1s"})
	if err != nil {
		t.Fatal(err)
	}
	figures := SummarizePhases(reports, start, phases)
	slowest := figures[2].Slowest
	for index, expected := range []PhaseFigures{
		{"cold", 2, 75, 75, 50, 1, 0, 0, 0, 0, 0, 0.5, 1e6 / 150.0},
		{"steady", 1, 100, 100, 100, 0, 0, 0, 0, 0, 0, 0.5, 5000},
		{"zone", 8, 100, 100, 0, 2, 1, slowest, slowest, 0, 0, 0.5, 5000},
		{Name: "rejoin"},
	} {
		if figures[index] != expected || slowest < 2000 || slowest > 2020 {
			t.Errorf("figures are %+v, expected %+v, and 2 s for the zone's slowest request", figures[index], expected)
		}
	}
	for _, text := range []string{"zone", "zone:25", ":1s", "zone:0s"} {
		if _, err := ParsePhases([]string{text}); err == nil {
			t.Errorf("ParsePhases accepts %q", text)
		}
	}
}

func TestPhasesCountASecondOfOverlappingReportsOnce(t *testing.T) {
	// In second 2, half of the generators are still in the ramp.
	ramp := &Report{StartedAt: testStart, OfferedRate: 100, Series: []Second{{Operations: 100}, {Operations: 100}, {Operations: 50}}}
	measured := &Report{StartedAt: testStart.Add(2100 * time.Millisecond), OfferedRate: 100, Series: []Second{{Operations: 50}, {Operations: 100}}}
	figures := SummarizePhases([]*Report{ramp, measured}, testStart, []Phase{{"cold", 2 * time.Second}, {"steady", 2 * time.Second}})
	if steady := figures[1]; steady.Seconds != 2 || steady.WorstSecondPercent != 100 {
		t.Errorf("the steady phase is %+v, expected 2 seconds at 100%%", steady)
	}
}

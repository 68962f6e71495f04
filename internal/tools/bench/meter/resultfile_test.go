package meter

import (
	"encoding/xml"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var testStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// newSeriesReport returns a report in which every second has the given latencies.
func newSeriesReport(name string, delay time.Duration, secondCount int, getLatencies func() []time.Duration) *Report {
	report := &Report{Name: name, StartedAt: testStart.Add(delay), Seconds: float64(secondCount), Workers: make([]Usage, 2)}
	for index := range secondCount {
		second := Second{WorkerCPUMilliseconds: 10, RingEpoch: int64(index + 1)}
		for _, latency := range getLatencies() {
			second.Operations++
			second.SmallLatency.Record(latency)
			if second.Operations%10 == 0 {
				second.ListLatency.Record(latency)
			}
		}
		report.Series = append(report.Series, second)
	}
	return report
}

func writeReports(t *testing.T, reports ...*Report) string {
	path := filepath.Join(t.TempDir(), "result")
	if err := WriteResultFile(path, reports); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestMergeAlignsShardsByTimeAndPlotsThem(t *testing.T) {
	getLatencies := func() []time.Duration { return []time.Duration{20 * time.Millisecond} }
	late := writeReports(t, newSeriesReport("<a>", 1900*time.Millisecond, 3, getLatencies))
	early := writeReports(t, newSeriesReport("<a>/ramp", -3*time.Second, 2, getLatencies), newSeriesReport("<a>", 0, 3, getLatencies))
	for _, paths := range [][]string{{early, late}, {late, early}} {
		merged, err := MergeFiles(paths)
		if err != nil || len(merged[0].Workers)+len(merged[1].Workers) != 6 {
			t.Fatalf("MergeFiles returned %v, %v; expected the workers of all three reports", merged, err)
		}
		if cores := merged[slices.IndexFunc(merged, func(r *Report) bool { return r.Name == "<a>" })].Summary.WorkerCores; cores != 0.02 {
			t.Errorf("worker cores are %v, expected the 0.02 of the series, since the workers' totals are lost", cores)
		}
		timeline := NewTimeline(merged)
		var counts []int64
		for _, second := range timeline.Seconds {
			counts = append(counts, second.Operations)
		}
		if expected := []int64{1, 1, 0, 1, 1, 2, 1, 1}; !slices.Equal(counts, expected) {
			t.Fatalf("operations by second are %v, expected %v", counts, expected)
		}
		shared := timeline.Seconds[5]
		if p99 := shared.SmallLatency.GetMilliseconds(99); p99 < 20 || p99 > 21.25 || shared.WorkerCPUMilliseconds != 20 || shared.RingEpoch != 3 {
			t.Errorf("expected a p99 of 20 to 21.25 ms, 20 ms of CPU and epoch 3 in second 5:\n%s", timeline.FormatTable())
		}
		var plot struct {
			Title string     `xml:"text"`
			Lines []struct{} `xml:"g>polyline"`
		}
		svg := timeline.FormatSVG(nil)
		err = xml.Unmarshal(svg, &plot)
		if err != nil || !strings.HasPrefix(plot.Title, "<a>") || len(plot.Lines) != 6 || strings.Contains(string(svg), "NaN") {
			t.Errorf("error is %v, expected the scenario's name and six panels in:\n%s", err, svg)
		}
	}
}

func TestPlotMarksThePhasesThatStartWithinTheRun(t *testing.T) {
	report := newSeriesReport("peak", 0, 10, func() []time.Duration { return []time.Duration{time.Millisecond} })
	phases := []Phase{{"cold", 5 * time.Second}, {"<zone>", 5 * time.Second}, {"late", time.Second}}
	svg := NewTimeline([]*Report{report}).FormatSVG(phases)
	type marker struct {
		X int `xml:"x1,attr"`
	}
	var plot struct {
		Texts   []string `xml:"text"`
		Markers []marker `xml:"line"`
	}
	if err := xml.Unmarshal(svg, &plot); err != nil {
		t.Fatal(err)
	}
	expected := []marker{{plotMargin}, {plotMargin + plotWidth/2}}
	if !slices.Equal(plot.Markers, expected) || !slices.Equal(plot.Texts[1:], []string{"cold", "<zone>"}) {
		t.Errorf("markers are %v and texts %q, expected %v and the first two phases' names", plot.Markers, plot.Texts, expected)
	}
}

func TestResultFileOfSevenMinutesIsUnder200KB(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	latencies := make([]time.Duration, 2500)
	report := newSeriesReport("peak", 0, 420, func() []time.Duration {
		for index := range latencies {
			latencies[index] = time.Duration(1e7 * math.Exp(random.NormFloat64()))
		}
		return latencies
	})
	for page := range uint64(100_000) {
		if use := report.PageSample.getPage(page); use != nil {
			for index := range 53 {
				use.addSeconds(index, byte(random.Uint32()))
			}
			use.Keys = random.Uint64()
		}
	}
	content, err := os.ReadFile(writeReports(t, report))
	if err != nil || len(content) > 200_000 {
		t.Errorf("the file has %d bytes, and the error is %v", len(content), err)
	}
}

func TestMergeNamesTheBadFile(t *testing.T) {
	good := writeReports(t, &Report{Name: "a", StartedAt: testStart})
	compressed, _ := os.ReadFile(good)
	for content, expected := range map[string]string{
		"\ufeff{\"name\":\"a\",\"started_at\":\"2030-01-01T00:00:01Z\"}\r\n\r\n": "",
		"": "not a report", "mix, native": "not a report", string(compressed[:40]): "unexpected EOF",
		`{"name":"a","started_at":"2031-01-01T00:00:00Z","series":[{}]}`: "one run",
	} {
		path := filepath.Join(t.TempDir(), "other")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := MergeFiles([]string{good, path})
		if (err == nil) != (expected == "") || (err != nil && (!strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), path))) {
			t.Errorf("error for %q is %v, expected %q", content, err, expected)
		}
	}
}

func TestMergedReportHasTheWorstOfEachFigure(t *testing.T) {
	var merged Report
	for _, isMet := range []float64{1, 0, 1} {
		merged.Merge(&Report{Figures: map[string]float64{TargetFigure: isMet, "seconds": 40 - 30*isMet}})
	}
	if merged.Figures[TargetFigure] != 0 || merged.Figures["seconds"] != 40 {
		t.Errorf("figures are %v, expected a missed target and 40 seconds", merged.Figures)
	}
}

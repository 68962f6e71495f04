package meter

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Phase is a named part of a run, such as the time after one fault.
type Phase struct {
	Name     string
	Duration time.Duration
}

// ParsePhases parses elements of the form NAME:DURATION.
func ParsePhases(texts []string) (phases []Phase, err error) {
	for _, text := range texts {
		name, durationText, _ := strings.Cut(text, ":")
		duration, err := time.ParseDuration(durationText)
		if err != nil || name == "" || duration < time.Second {
			return nil, fmt.Errorf("--phases has %q, expected a name and a duration of at least 1s, such as steady:15s", text)
		}
		phases = append(phases, Phase{name, duration})
	}
	return phases, nil
}

// PhaseFigures describe one phase. The percentages are of the offered rate, and the latencies cover small operations
// and listings, with the time for which they waited in the generator.
type PhaseFigures struct {
	Name string `json:"phase"`
	// Seconds counts those that a report covers.
	Seconds                  int     `json:"seconds"`
	MeanPercent              float64 `json:"mean_percent"`
	WorstFiveSecondsPercent  float64 `json:"worst_5s_percent"`
	WorstSecondPercent       float64 `json:"worst_1s_percent"`
	SecondsUnder95Percent    int     `json:"seconds_under_95_percent"`
	SecondsWithP99Over100    int     `json:"seconds_p99_over_100_ms"`
	P99                      float64 `json:"p99_ms"`
	Slowest                  float64 `json:"slowest_ms"`
	Errors                   int64   `json:"errors"`
	StorePerThousand         float64 `json:"store_requests_per_1000"`
	WorkerCores              float64 `json:"worker_cores"`
	MicrosecondsPerOperation float64 `json:"worker_us_per_operation"`
}

// SummarizePhases divides the seconds of reports, which are in the order of time, among phases that follow each other
// from start. A second belongs to the phase that contains its middle, or else to the first or the last.
func SummarizePhases(reports []*Report, start time.Time, phases []Phase) (figures []PhaseFigures) {
	seconds, percentages := make([][]Second, len(phases)), make([][]float64, len(phases))
	phaseIndex := 0
	for _, second := range joinSeconds(reports) {
		for phaseIndex < len(phases)-1 && second.middle.Sub(start) >= phases[phaseIndex].Duration {
			start, phaseIndex = start.Add(phases[phaseIndex].Duration), phaseIndex+1
		}
		seconds[phaseIndex] = append(seconds[phaseIndex], second.Second)
		percentages[phaseIndex] = append(percentages[phaseIndex], second.percent)
	}
	for index, phase := range phases {
		figures = append(figures, summarizePhase(phase.Name, seconds[index], percentages[index]))
	}
	return figures
}

// joinedSecond is the sum of what all reports have for one second. percent is of the offered rate.
type joinedSecond struct {
	Second
	middle  time.Time
	percent float64
}

// joinSeconds returns each second that reports cover, once. Merged reports overlap, because the generators end their
// ramps at different times.
func joinSeconds(reports []*Report) (joined []*joinedSecond) {
	byOffset := map[int]*joinedSecond{}
	for _, report := range reports {
		firstOffset := roundToSeconds(report.StartedAt.Sub(reports[0].StartedAt))
		for index, second := range report.Series {
			sum := byOffset[firstOffset+index]
			if sum == nil {
				sum = &joinedSecond{middle: report.StartedAt.Add(time.Duration(index)*time.Second + time.Second/2)}
				byOffset[firstOffset+index], joined = sum, append(joined, sum)
			}
			sum.merge(second)
			sum.percent += Divide(100*second.Operations, report.OfferedRate)
		}
	}
	return joined
}

func (s *Second) mergeLatencies() (latencies Histogram) {
	latencies.Merge(s.SmallLatency.Histogram)
	latencies.Merge(s.ListLatency.Histogram)
	return latencies
}

func computeMean(values []float64) float64 {
	sum := 0.0
	for _, value := range values {
		sum += value
	}
	return Divide(sum, len(values))
}

func summarizePhase(name string, seconds []Second, percentages []float64) PhaseFigures {
	f := PhaseFigures{Name: name, Seconds: len(seconds)}
	if len(seconds) == 0 {
		return f
	}
	var sum Second
	var windowMeans []float64
	windowLength := min(5, len(seconds))
	for index, second := range seconds {
		sum.merge(second)
		if percentages[index] < 95 {
			f.SecondsUnder95Percent++
		}
		if second.mergeLatencies().GetMilliseconds(99) > 100 {
			f.SecondsWithP99Over100++
		}
		if index+windowLength <= len(seconds) {
			windowMeans = append(windowMeans, computeMean(percentages[index:index+windowLength]))
		}
	}
	latencies := sum.mergeLatencies()
	f.MeanPercent, f.WorstFiveSecondsPercent, f.WorstSecondPercent = computeMean(percentages), slices.Min(windowMeans), slices.Min(percentages)
	f.P99, f.Slowest, f.Errors = latencies.GetMilliseconds(99), latencies.GetMilliseconds(100), sum.Errors
	f.StorePerThousand = Divide(1000*sum.StoreRequests, sum.Operations)
	f.WorkerCores = Divide(sum.WorkerCPUMilliseconds, 1000*len(seconds))
	f.MicrosecondsPerOperation = Divide(1000*sum.WorkerCPUMilliseconds, sum.Operations)
	return f
}

// FormatPhases returns one line for each phase, under a header.
func FormatPhases(figures []PhaseFigures) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "phase\ts\tmean %\tworst 5 s\tworst 1 s\ts under 95%\ts p99>100 ms\tp99 ms\tslowest ms\terrors\tstore/1,000\tcores\tµs/op")
	for _, f := range figures {
		fmt.Fprintf(table, "\n%s\t%d\t%.0f\t%.0f\t%.0f\t%d\t%d\t%.1f\t%.0f\t%d\t%.1f\t%.1f\t%.0f",
			f.Name, f.Seconds, f.MeanPercent, f.WorstFiveSecondsPercent, f.WorstSecondPercent, f.SecondsUnder95Percent,
			f.SecondsWithP99Over100, f.P99, f.Slowest, f.Errors, f.StorePerThousand, f.WorkerCores, f.MicrosecondsPerOperation)
	}
	table.Flush()
	return text.String()
}

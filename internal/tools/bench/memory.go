package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

// entryKeyLength is the length of the keys in the scenarios that fill the entry table.
const entryKeyLength = 60

// statEpochs returns the workload of shuffled epochs of stats.
func (r *run) statEpochs(files *fileSet) workload {
	return func(c *caller, sequence int64) meter.Outcome {
		return c.statFile(files.getFile(getShuffledIndex(r.shardSeed, sequence, files.count)))
	}
}

func runMemory(ctx context.Context, r *run) error {
	if len(r.AdminEndpoints) == 0 {
		return errors.New("--admin-endpoints is not set, and this scenario reads the workers' metrics")
	}
	r.keyLength = entryKeyLength
	files, err := r.addWarmFiles(ctx, (*caller).statFile, nil)
	if err != nil {
		return err
	}
	l, stopWrites, err := r.startLoad(ctx, r.statEpochs(files), files.getStreams())
	if err != nil {
		return err
	}
	defer stopWrites()
	for _, factor := range []float64{1, 10} {
		before := meter.ScrapeMetrics(ctx, r.AdminEndpoints)
		report, err := r.measureLoad(ctx, fmt.Sprintf("%gx", factor), l, factor*r.Rate, r.Duration)
		if err != nil {
			return err
		}
		addMemoryFigures(report, before, meter.ScrapeMetrics(ctx, r.AdminEndpoints))
		r.emit(report)
	}
	return nil
}

// addMemoryFigures sets each figure to that of the worst worker.
func addMemoryFigures(report *meter.Report, before, after []map[string]float64) {
	raiseFigure := func(name string, value float64) { report.SetFigure(name, max(value, report.Figures[name])) }
	for index, metrics := range after {
		getIncrease := func(name string) float64 { return metrics[name] - before[index][name] }
		entryCount := metrics["ringcache_entries"]
		raiseFigure("entries_per_worker", entryCount)
		raiseFigure("table_bytes_per_entry", meter.Divide(metrics["ringcache_entry_bytes"], entryCount))
		raiseFigure("resident_bytes_per_entry", meter.Divide(metrics["process_resident_memory_bytes"], entryCount))
		raiseFigure("gc_percent_of_cpu", meter.Divide(100*getIncrease("go_cpu_classes_gc_total_cpu_seconds_total"),
			getIncrease("process_cpu_seconds_total")))
	}
	for _, usage := range report.Workers {
		raiseFigure("peak_worker_resident_mib", usage.PeakResidentBytes/mebibyte)
	}
}

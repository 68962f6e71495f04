package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// The values of Options.Fault that are not shell commands.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
)

const (
	// entryKeyLength is the length of the keys in the scenarios that fill the entry table.
	entryKeyLength = 60
	// The worker-death scenario reads one of its data files, with Zipf popularity, every dataReadInterval operations.
	dataReadInterval, entriesPerDataFile, dataFileSize = 10, 400, 16 * kibibyte
)

// statEpochs returns the workload of shuffled epochs of stats.
func (r *run) statEpochs(files *fileSet) workload {
	return func(c *caller, sequence int64) meter.Outcome {
		return c.statFile(files.getFile(getShuffledIndex(r.shardSeed, sequence, files.count)))
	}
}

// runWorkerDeath reports the time before the fault, the time after it, and a final read of every data file. After the
// fault, the first read of each file counts as a first read, which sets the refetches apart.
func runWorkerDeath(ctx context.Context, r *run) error {
	if (r.Fault == FaultKill || r.Fault == FaultPause) && (len(r.WorkerPIDs) < 2 || r.WorkerPIDs[len(r.WorkerPIDs)-1] <= 1) {
		return fmt.Errorf("--fault is %s and --worker-pids is %v, expected the process IDs of two or more local workers", r.Fault, r.WorkerPIDs)
	}
	if len(r.s3Endpoints) > 1 {
		r.s3Endpoints = r.s3Endpoints[:len(r.s3Endpoints)-1]
	}
	data, err := r.addFiles(ctx, "data", dataset.Spec{Count: r.Files/entriesPerDataFile + 1, MinSize: dataFileSize})
	if err != nil {
		return err
	}
	data.trackReads()
	if err := r.warmUp(ctx, func(warm warmFunc) { warm(data, (*caller).readFile) }); err != nil {
		return err
	}
	r.keyLength = entryKeyLength
	files, err := r.addWarmFiles(ctx, (*caller).statFile, nil)
	if err != nil {
		return err
	}
	statNext, popularity := r.statEpochs(files), newZipf(data.count)
	l, stopWrites, err := r.startLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		if sequence%dataReadInterval != 0 {
			return statNext(c, sequence)
		}
		random := newDraw(r.shardSeed, sequence)
		return c.readFile(data.getFile(popularity.nextRank(&random)))
	}, files.getStreams())
	if err != nil {
		return err
	}
	defer stopWrites()

	before, err := r.measureLoad(ctx, "before", l, r.Rate, r.Duration/2)
	if err != nil {
		return err
	}
	r.emit(before)
	data.setLastRead(0)
	undoFault, err := r.injectFault(ctx)
	if err != nil {
		return err
	}
	defer undoFault()
	after, err := r.measureLoad(ctx, "after", l, r.Rate, r.Duration)
	if err != nil {
		return err
	}
	addRecoveryFigures(before, after)
	r.emit(after)

	reread := &load{run: r, callers: l.callers[:min(len(l.callers), 64)], workload: r.readEpochs(data)}
	report, err := r.measure(ctx, "reread", len(reread.callers), func() { reread.runClosedLoop(ctx, data.count, never) })
	if err != nil {
		return err
	}
	report.SetFigure("refetched_percent", meter.Divide(100*report.StoreBytes, data.count*dataFileSize))
	r.emit(report)
	return nil
}

// injectFault returns a function that ends a pause.
func (r *run) injectFault(ctx context.Context) (undo func(), err error) {
	if r.Fault != FaultKill && r.Fault != FaultPause {
		command := exec.CommandContext(ctx, "sh", "-c", r.Fault)
		command.Stdout, command.Stderr = os.Stderr, os.Stderr
		if err := command.Run(); err != nil {
			return nil, fmt.Errorf("--fault command %q: %w", r.Fault, err)
		}
		return func() {}, nil
	}
	pid := r.WorkerPIDs[len(r.WorkerPIDs)-1]
	if err := checkIsWorker(ctx, pid); err != nil {
		return nil, err
	}
	if r.Fault == FaultKill {
		return func() {}, syscall.Kill(pid, syscall.SIGKILL)
	}
	return func() { _ = syscall.Kill(pid, syscall.SIGCONT) }, syscall.Kill(pid, syscall.SIGSTOP) // The worker may have exited.
}

// checkIsWorker rejects the ID of a worker that has exited, which another process can have by now.
func checkIsWorker(ctx context.Context, pid int) error {
	output, err := exec.CommandContext(ctx, "ps", "-ww", "-o", "args=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return fmt.Errorf("find process %d of --worker-pids: %w", pid, err)
	}
	if !slices.Contains(strings.Fields(string(output)), "worker") {
		return fmt.Errorf("process %d of --worker-pids is no worker; source cluster.env again", pid)
	}
	return nil
}

func addRecoveryFigures(before, after *meter.Report) {
	recoveredAt := after.CountSecondsUntil(func(second *meter.Second) bool {
		return second.Operations > 0 && second.SmallP99 <= 2*before.Summary.SmallP99
	})
	var slowest float64
	for _, operation := range []meter.Operation{meter.Stat, meter.ReadSmall, meter.ReadFirst} {
		slowest = max(slowest, after.GetCounts(operation).Max)
	}
	after.SetFigure("seconds_until_p99_within_twice", recoveredAt)
	after.SetFigure("slowest_read_seconds", slowest/float64(time.Second.Milliseconds()))
	after.SetFigure("throttled_percent",
		meter.Divide(100*after.StoreThrottled, after.Summary.StoreRequestsPerSecond*after.Seconds))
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

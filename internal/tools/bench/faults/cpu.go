package faults

import (
	"context"
	"sort"
	"time"

	"github.com/prometheus/procfs"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

const cpuSampleInterval = 100 * time.Millisecond

// cpuSample is the CPU time of all workers so far, those that have exited included.
type cpuSample struct {
	takenAt time.Time
	seconds float64
}

// sampleCPU returns at least one sample when ctx ends. It reads /proc, because a scrape of a worker's metrics would add
// to its CPU time, and a stopped worker answers none.
func sampleCPU(ctx context.Context, listProcessIDs func() []int) (samples []cpuSample) {
	secondsByPID, total := map[int]float64{}, 0.0
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, cpuSampleInterval) == nil {
		for _, pid := range listProcessIDs() {
			process, err := procfs.NewProc(pid)
			if err != nil {
				continue // It has just exited.
			}
			if stat, err := process.Stat(); err == nil {
				total, secondsByPID[pid] = total+max(stat.CPUTime()-secondsByPID[pid], 0), stat.CPUTime()
			}
		}
		samples = append(samples, cpuSample{time.Now(), total})
	}
	return samples
}

// addCPUTimes sets the workers' CPU time in each second of reports.
func addCPUTimes(reports []*meter.Report, samples []cpuSample) {
	getMilliseconds := func(instant time.Time) int64 {
		index := sort.Search(len(samples)-1, func(index int) bool { return samples[index].takenAt.After(instant) })
		return int64(1000 * samples[index].seconds)
	}
	for _, report := range reports {
		for index := range report.Series {
			start := report.StartedAt.Add(time.Duration(index) * time.Second)
			report.Series[index].WorkerCPUMilliseconds = getMilliseconds(start.Add(time.Second)) - getMilliseconds(start)
		}
	}
}

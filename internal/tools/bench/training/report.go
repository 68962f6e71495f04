package training

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// Report has the figures of one phase. Times are in seconds.
type Report struct {
	Workload  string `json:"workload"`
	Interface string `json:"interface"`
	Phase     string `json:"phase"`
	UsesTLS   bool   `json:"tls"`
	// Bytes is what the ranks have read or written.
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"`
	// Stall is the part of Seconds in which the accelerators waited. It includes FirstWait, the wait for the first step.
	Stall     float64 `json:"stall_seconds"`
	FirstWait float64 `json:"first_wait_seconds"`
	// Utilization is the share of computation in the time after FirstWait, as MLPerf Storage defines it.
	Utilization float64 `json:"utilization"`
	// StepWaits are those after the first step. RankFinishTimes are the ends of each rank's last request.
	StepWaits       Quantiles `json:"step_wait_seconds"`
	RankFinishTimes Quantiles `json:"rank_finish_seconds"`
	// The clients are the ranks, with their checksums, and the gateway, the mount or the sidecars.
	Workers       Resources `json:"workers"`
	Clients       Resources `json:"clients"`
	Store         Resources `json:"store"`
	StoreRequests int64     `json:"store_requests"`
	// StoreBytes is what the store has sent.
	StoreBytes int64 `json:"store_bytes"`
	// WorkerBytes is what the workers have sent to clients and to each other, and OtherZoneBytes the part of it from
	// workers outside the clients' zone.
	WorkerBytes    int64 `json:"worker_bytes"`
	OtherZoneBytes int64 `json:"other_zone_bytes"`
}

// Quantiles summarize durations, in seconds.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	Max float64 `json:"max"`
}

func computeQuantiles(durations []time.Duration) Quantiles {
	if len(durations) == 0 {
		return Quantiles{}
	}
	sorted := slices.Sorted(slices.Values(durations))
	getPercentile := func(percent int) float64 { return sorted[(len(sorted)*percent+99)/100-1].Seconds() }
	return Quantiles{getPercentile(50), getPercentile(90), getPercentile(100)}
}

// Resources is what a group of processes has used. KernelSeconds is part of CPUSeconds.
type Resources struct {
	CPUSeconds       float64 `json:"cpu_seconds"`
	KernelSeconds    float64 `json:"kernel_seconds"`
	DiskReadBytes    int64   `json:"disk_read_bytes"`
	DiskWrittenBytes int64   `json:"disk_written_bytes"`
}

func readResources(processes ...*localcluster.Process) (sum Resources) {
	var pids []int
	for _, process := range processes {
		pids = append(pids, process.PID())
		if entry, err := procfs.NewProc(process.PID()); err == nil {
			counts, _ := entry.IO() // A kernel without I/O accounting gives 0.
			sum.DiskReadBytes += int64(counts.ReadBytes)
			sum.DiskWrittenBytes += int64(counts.WriteBytes)
		}
	}
	for _, usage := range meter.ReadProcessUsage(pids) {
		sum.CPUSeconds += usage.CPUSeconds
		sum.KernelSeconds += usage.KernelSeconds
	}
	return sum
}

func (r Resources) subtract(earlier Resources) Resources {
	return Resources{
		r.CPUSeconds - earlier.CPUSeconds, r.KernelSeconds - earlier.KernelSeconds,
		r.DiskReadBytes - earlier.DiskReadBytes, r.DiskWrittenBytes - earlier.DiskWrittenBytes,
	}
}

// counters are totals since the processes started.
type counters struct {
	workers, clients, store     Resources
	stats                       emulator.Stats
	workerBytes, otherZoneBytes int64
}

func readCounters(ctx context.Context, h *host) (c counters, err error) {
	cluster := h.cluster
	c.workers, c.clients = readResources(cluster.Processes()[:len(cluster.Workers)]...), readResources(h.listProcesses()...)
	c.store = readResources(cluster.Emulator)
	for index, metrics := range meter.ScrapeMetrics(ctx, cluster.AdminEndpoints()) {
		if metrics == nil {
			return c, fmt.Errorf("worker %d has no metrics; its log ends with:\n%s", index, cluster.Workers[index].ReadLogTail(2048))
		}
		sentBytes := int64(metrics["ringcache_native_sent_bytes_total"])
		c.workerBytes += sentBytes
		if cluster.Workers[index].ZoneIndex != 0 {
			c.otherZoneBytes += sentBytes
		}
	}
	c.stats, err = emulator.NewClient(cluster.StoreEndpoint, "", "").GetStats(ctx)
	return c, err
}

func newReport(p *phase, result *outcome, before, after counters) *Report {
	computeTime, firstWait := p.computeTime*time.Duration(p.countSteps()), result.stepWaits[0]
	finishTimes := make([]time.Duration, p.rankCount)
	for index, t := range p.tasks {
		finishTimes[t.rankIndex] = max(finishTimes[t.rankIndex], result.finishTimes[index])
	}
	return &Report{
		Phase: p.name, Bytes: p.countBytes(), Seconds: result.elapsed.Seconds(),
		Stall: (result.elapsed - computeTime).Seconds(), FirstWait: firstWait.Seconds(),
		Utilization: meter.Divide(computeTime.Seconds(), (result.elapsed - firstWait).Seconds()),
		StepWaits:   computeQuantiles(result.stepWaits[1:]), RankFinishTimes: computeQuantiles(finishTimes),
		Workers: after.workers.subtract(before.workers), Clients: after.clients.subtract(before.clients),
		Store:         after.store.subtract(before.store),
		StoreRequests: after.stats.SumRequests() - before.stats.SumRequests(),
		StoreBytes:    after.stats.BytesServed - before.stats.BytesServed,
		WorkerBytes:   after.workerBytes - before.workerBytes, OtherZoneBytes: after.otherZoneBytes - before.otherZoneBytes,
	}
}

// TableHeader precedes the lines of FormatRow.
const TableHeader = `                                               waits, s     util-   ranks done, s     CPU-s per GB          store  workers   other
workload      interface phase     GB   GB/s   stall  first  ization   50%   90%   all  workers clients requests    GB  sent GB   zones`

// FormatRow returns the report as one line.
func (r *Report) FormatRow() string {
	gigabytes, utilization := float64(r.Bytes)/1e9, "-"
	if r.Utilization > 0 {
		utilization = fmt.Sprintf("%.0f%%", 100*r.Utilization)
	}
	return fmt.Sprintf("%-13s %-9s %-6s %5.2f %6.2f %7.3f %6.3f %8s %5.2f %5.2f %5.2f %8.2f %7.2f %8d %5.2f %8.2f %6.0f%%",
		r.Workload, r.Interface, r.Phase, gigabytes, gigabytes/r.Seconds, r.Stall, r.FirstWait, utilization,
		r.RankFinishTimes.P50, r.RankFinishTimes.P90, r.RankFinishTimes.Max,
		r.Workers.CPUSeconds/gigabytes, r.Clients.CPUSeconds/gigabytes, r.StoreRequests, float64(r.StoreBytes)/1e9,
		float64(r.WorkerBytes)/1e9, 100*meter.Divide(float64(r.OtherZoneBytes), float64(r.WorkerBytes)))
}

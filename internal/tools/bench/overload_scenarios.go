package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// overloadScenarios apply more load than the store or the workers can carry. Each has a target: see targetFigure.
var overloadScenarios = []*Scenario{
	{
		Name: "saturated-store", Summary: "A cold start on a store that saturates without sending 503",
		NeedsCluster: true, IsShardable: true, run: runSaturatedStore,
		Defaults: newPatternDefaults(4_000_000, 30_000, 30, 60, withoutWrites, func(o *Options) {
			o.PrefixCount, o.Clients = 20, 15_000
		}),
	},
	{
		Name: "scarce-budget", Summary: "A cold closed loop with few free store requests: beside an ingest, or under a low limit",
		NeedsCluster: true, run: scarceBudgetPattern.run,
		Defaults: newPatternDefaults(5_000_000, 0, 80, 10, withPhases("ingest", "limit-350"), func(o *Options) {
			o.Clients, o.WriteRate = 1500, 3000
		}),
	},
	{
		Name: "sync-storm", Summary: "A busy prefix is synced every second, beside cached stats of another",
		NeedsCluster: true, usesBothClasses: true, run: runSyncStorm,
		Defaults: newPatternDefaults(100_000, 10_000, 10, 20, withoutWrites, func(o *Options) { o.Clients = 8192 }),
	},
	{
		Name:         "listing-pressure",
		Summary:      "Recursive listings of more keys than the workers' memory holds, beside cached stats",
		NeedsCluster: true, run: runListingPressure,
		Defaults: newPatternDefaults(20_000_000, 2000, 10, 60, withoutWrites, func(o *Options) { o.Clients = 32 }),
	},
	{
		Name: "noisy-neighbor", Summary: "One tenant's misses and writes beside another's cold scan under the same top-level prefix",
		NeedsCluster: true, run: runNoisyNeighbor,
		Defaults: newPatternDefaults(dataset.MaxCount, 100, 0, 20, withoutWrites, func(o *Options) { o.Clients = 2048 }),
	},
	{
		Name: "shared-limit", Summary: "Cold reads of many top-level prefixes that share one request limit",
		NeedsCluster: true, run: runSharedLimit,
		Defaults: newPatternDefaults(dataset.MaxCount, 0, 0, 30, withoutWrites, withManyPrefixes, func(o *Options) {
			o.Clients = 4096
		}),
	},
	overloadSuite,
}

// The store of saturated-store serves about as much as an emulator on one core, and has 3,000 connections for 24 workers.
const saturatedConcurrency, saturatedConnectionsPerWorker = 300, 125

// runSaturatedStore expects the full load, without an error, from the end of the ramp.
func runSaturatedStore(ctx context.Context, r *run) error {
	files, err := r.addSpreadFiles(ctx, r.name, dataset.Spec{Count: r.Files, MinSize: r.FileSize, FanOut: r.FanOut})
	if err != nil {
		return err
	}
	stats, err := r.newLoad(ctx, r.newUniformWorkload(files, (*caller).statFile))
	if err != nil {
		return err
	}
	saturate := func(s *emulator.Settings) {
		if s.MaxConcurrency == 0 && s.MaxConnections == 0 {
			workerCount := max(len(r.NativeEndpoints), len(r.S3Endpoints), len(r.AdminEndpoints))
			s.MaxConcurrency, s.MaxConnections = saturatedConcurrency, saturatedConnectionsPerWorker*workerCount
		}
	}
	return r.runWithStore(ctx, saturate, func() error {
		if err := r.waitForStart(ctx); err != nil {
			return err
		}
		report, err := r.measureLoad(ctx, "", stats, r.Rate, r.Ramp+r.Duration)
		if err != nil {
			return err
		}
		seconds := report.CountSecondsUntil(func(second *meter.Second) bool {
			// A backlog, whose waits count as latency, can be served at the full rate too.
			isCurrent := second.SmallLatency.GetMilliseconds(99) < float64(time.Second.Milliseconds())
			return isCurrent && float64(second.Operations) >= 0.9*report.OfferedRate
		})
		var laterErrorCount int64
		for _, second := range report.Series[int(seconds):] {
			laterErrorCount += second.Errors
		}
		report.SetFigure("seconds_to_full_rate", seconds)
		report.SetFigure("errors_at_full_rate", float64(laterErrorCount))
		r.emitFinalReport(report, seconds <= r.Ramp.Seconds() && laterErrorCount == 0 && report.Unsent == 0)
		return nil
	})
}

// scarceBudgetPattern expects, after the ramp, 70% of the rate that the same clients reach without the constraint.
var scarceBudgetPattern = pattern{
	adjust: func(p *phase, spec *dataset.Spec) {
		if p.getNumber() > 0 {
			spec.Count = spec.Count * 3 / 5
		}
	},
	newWorkload: func(p *phase) workload { return p.newUniformWorkload(p.files, (*caller).statFile) },
	drive:       driveScarceBudget,
}

func driveScarceBudget(ctx context.Context, p *phase, operation workload) error {
	stats, err := p.newLoad(ctx, operation)
	if err != nil {
		return err
	}
	var constrained *meter.Report
	measureConstrained := func() (err error) {
		constrained, err = p.emitLoad(ctx, "constrained", stats, p.Rate, p.Ramp+p.Duration)
		return err
	}
	ingest := &sideLoad{}
	if limit := int(p.getNumber()); limit > 0 {
		err = p.runWithStore(ctx, func(s *emulator.Settings) { s.RequestRate = limit }, measureConstrained)
	} else {
		ingest = p.startIngest(ctx)
		err = measureConstrained()
		ingest.stop()
	}
	if err != nil {
		return err
	}
	return p.runWithStore(ctx, func(s *emulator.Settings) { s.RequestRate = 0 }, func() error {
		stats.runFor(ctx, p.Rate, p.Ramp/4)
		report, err := p.measureLoad(ctx, "unconstrained", stats, p.Rate, p.Duration)
		if err != nil {
			return err
		}
		var operationCount int64
		measured := constrained.Series[min(int(p.Ramp.Seconds()), len(constrained.Series)):]
		for _, second := range measured {
			operationCount += second.Operations
		}
		ratio := meter.Divide(meter.Divide(operationCount, len(measured)), report.Summary.OperationsPerSecond)
		report.SetFigure("constrained_rate_ratio", ratio)
		report.SetFigure("ingest_writes_per_second", meter.Divide(ingest.successCount.Load(), constrained.Seconds))
		// A cluster that is still cold without the constraint is no reference.
		isWarm := report.Summary.StorePerThousand < 50
		p.emitFinalReport(report, ratio >= 0.7 && isWarm)
		return nil
	})
}

// startIngest writes straight to the store, under the top-level prefix of the phase's files.
func (p *phase) startIngest(ctx context.Context) *sideLoad {
	const writesPerCaller = 8 // per second
	callers := make([]*caller, 1+int(p.WriteRate)/writesPerCaller)
	for index := range callers {
		callers[index] = &caller{index: index, session: p.newStoreSession()}
	}
	return p.startSideLoad(ctx, callers, p.WriteRate, func(c *caller, sequence int64) meter.Outcome {
		return c.putNewObject(p.files, fmt.Sprint("ingest/", sequence))
	})
}

// newBystander returns cached stats of a prefix of their own.
func (r *run) newBystander(ctx context.Context) (*load, error) {
	const maxFiles, callerCount = 10_000, 256
	files, err := r.addFiles(ctx, "bystander", dataset.Spec{Count: min(r.Files, maxFiles), MinSize: r.FileSize})
	if err != nil {
		return nil, err
	}
	if err := r.warmFiles(ctx, files, (*caller).statFile); err != nil {
		return nil, err
	}
	callers, err := r.newCallers(ctx, int(min(callerCount, files.count)), r.CallersPerConnection)
	return &load{run: r, callers: callers, workload: r.newUniformWorkload(files, (*caller).statFile)}, err
}

// runSyncStorm expects no error, and a p99 under 10 ms for the bystander, during the syncs and for as long after them.
func runSyncStorm(ctx context.Context, r *run) error {
	const statsPerListing, filesPerDirectory, bystanderShare = 40, 100, 0.2
	files, err := r.addFiles(ctx, "events/table", dataset.Spec{
		Count: r.Files, MinSize: r.FileSize, FilesPerDirectory: filesPerDirectory,
	})
	if err != nil {
		return err
	}
	bystander, err := r.newBystander(ctx)
	if err != nil {
		return err
	}
	syncCount := max(int(r.Duration.Seconds()), 1)
	callers, err := r.newCallers(ctx, syncCount+r.Clients, r.CallersPerConnection)
	if err != nil {
		return err
	}
	stat, chooseDirectory := r.newUniformWorkload(files, (*caller).statFile), r.chooseUniform(files.dataset.CountDirectories())
	table := r.startSideLoad(ctx, callers[syncCount:], r.Rate+r.Rate/statsPerListing, func(c *caller, sequence int64) meter.Outcome {
		if sequence%(statsPerListing+1) == 0 {
			return c.listDirectory(files.getSubdirectory(chooseDirectory(sequence)), nil)
		}
		return stat(c, sequence)
	})
	defer table.stop()
	bystander.runFor(ctx, bystanderShare*r.Rate, r.Ramp)
	successesBefore := table.successCount.Load()
	syncs := &load{run: r, callers: callers[:syncCount], workload: func(c *caller, sequence int64) meter.Outcome {
		sleepUntil(ctx, c.startedAt+time.Duration(sequence)*time.Second)
		startedAt := getElapsed()
		outcome := meter.Outcome{Operation: meter.Sync, Err: c.session.SyncPrefix(ctx, files.getDirectory().prefix)}
		r.record(c, &outcome, getElapsed()-startedAt)
		return meter.Outcome{Operation: meter.Unrecorded}
	}}
	report, err := r.measure(ctx, "", len(callers), func() {
		defer startTask(ctx, func(ctx context.Context) { syncs.runClosedLoop(ctx, int64(syncCount), never) })()
		bystander.runFor(ctx, bystanderShare*r.Rate, 2*r.Duration)
	})
	if err != nil {
		return err
	}
	report.SetFigure("table_operations_per_second", meter.Divide(table.successCount.Load()-successesBefore, report.Seconds))
	report.SetFigure("table_errors", float64(table.errorCount.Load()))
	r.emitFinalReport(report, table.errorCount.Load()+report.Summary.Errors == 0 && report.Summary.SmallP99 < 10)
	return nil
}

// runListingPressure expects at most 1.5 LISTs per delivered page, and at most twice the bystander's p99. Each client
// lists a prefix of its own once.
func runListingPressure(ctx context.Context, r *run) error {
	r.PrefixCount = int64(r.Clients)
	files, err := r.addSpreadFiles(ctx, r.name, dataset.Spec{Count: r.Files, MinSize: r.FileSize, FanOut: 1000})
	if err != nil {
		return err
	}
	bystander, err := r.newBystander(ctx)
	if err != nil {
		return err
	}
	bystander.runFor(ctx, r.Rate, r.Ramp)
	alone, err := r.emitLoad(ctx, "alone", bystander, r.Rate, r.Duration/4)
	if err != nil {
		return err
	}
	var entryCount, errorCount atomic.Int64
	endAt := getElapsed() + r.Duration
	r.CallersPerConnection = 1
	listings, err := r.newLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		first, count := sequence*files.count/r.PrefixCount, files.count/r.PrefixCount
		listed := &directory{prefix: files.dataset.Path(first).TopPrefix(), files: files, first: first, end: first + count}
		outcome := c.listDirectory(listed, func(count int64) bool {
			return count%object.StorePageSize != 0 || getElapsed() < endAt
		})
		entryCount.Add(outcome.EntryCount)
		if outcome.Err != nil {
			errorCount.Add(1)
		}
		return meter.Outcome{Operation: meter.Unrecorded, Err: outcome.Err}
	})
	if err != nil {
		return err
	}
	report, err := r.measure(ctx, "listing", r.Clients, func() {
		defer bystander.runInBackground(ctx, r.Rate)()
		listings.runClosedLoop(ctx, r.PrefixCount, never)
	})
	if err != nil {
		return err
	}
	pageCount := float64(entryCount.Load()) / object.StorePageSize
	listsPerPage := meter.Divide(report.StoreRequests["ListObjectsV2"], pageCount)
	p99Ratio := meter.Divide(report.Summary.SmallP99, alone.Summary.SmallP99)
	report.SetFigure("pages_per_second", meter.Divide(pageCount, report.Seconds))
	report.SetFigure("lists_per_page", listsPerPage)
	report.SetFigure("listing_errors", float64(errorCount.Load()))
	report.SetFigure("bystander_p99_ratio", p99Ratio)
	r.emitFinalReport(report, errorCount.Load()+report.Summary.Errors == 0 && listsPerPage <= 1.5 && p99Ratio <= 2)
	return nil
}

// runNoisyNeighbor expects at most twice the victim's median latencies.
func runNoisyNeighbor(ctx context.Context, r *run) error {
	scanned, err := r.addFiles(ctx, "warehouse/scan", r.newSparseSpec())
	if err != nil {
		return err
	}
	files, err := r.addFiles(ctx, "warehouse/tenant", r.newSparseSpec())
	if err != nil {
		return err
	}
	scanners, err := r.newCallers(ctx, r.Clients, r.CallersPerConnection)
	if err != nil {
		return err
	}
	read := r.newUniformWorkload(files, (*caller).readFile)
	victim, err := r.newLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		if sequence%2 == 0 {
			return c.putNewObject(files, fmt.Sprint("tenant/new/", sequence))
		}
		return read(c, sequence)
	})
	if err != nil {
		return err
	}
	alone, err := r.emitLoad(ctx, "alone", victim, r.Rate, r.Duration/2)
	if err != nil {
		return err
	}
	scan := r.startSideLoad(ctx, scanners, 0, r.newUniformWorkload(scanned, (*caller).readFile))
	defer scan.stop()
	report, err := r.measureLoad(ctx, "beside-scan", victim, r.Rate, r.Duration)
	if err != nil {
		return err
	}
	var ratio float64
	for _, operation := range []meter.Operation{meter.ReadSmall, meter.ReadLarge, meter.WriteThrough} {
		ratio = max(ratio, meter.Divide(report.GetCounts(operation).P50, alone.GetCounts(operation).P50))
	}
	report.SetFigure("victim_p50_ratio", ratio)
	report.SetFigure("scan_reads_per_second", meter.Divide(scan.successCount.Load(), report.Seconds))
	r.emitFinalReport(report, scan.errorCount.Load()+report.Summary.Errors == 0 && ratio <= 2)
	return nil
}

// runSharedLimit expects no failed read.
func runSharedLimit(ctx context.Context, r *run) error {
	files, err := r.addSpreadFiles(ctx, r.name, r.newSparseSpec())
	if err != nil {
		return err
	}
	reads, err := r.newLoad(ctx, r.newUniformWorkload(files, (*caller).readFile))
	if err != nil {
		return err
	}
	return r.runWithStore(ctx, func(s *emulator.Settings) { s.SharedPrefixes = emulator.PrefixList(r.Bucket + "/") }, func() error {
		report, err := r.measureLoad(ctx, "", reads, r.Rate, r.Duration)
		if err == nil {
			r.emitFinalReport(report, report.Summary.Errors == 0)
		}
		return err
	})
}

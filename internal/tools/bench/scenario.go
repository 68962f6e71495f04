package bench

import (
	"context"
	"slices"
	"time"
)

// Scenario is a named benchmark.
type Scenario struct {
	Name, Summary string
	Defaults      Options
	IsShardable   bool
	// IsAllHits means that the scenario times cached reads only, and does not write.
	IsAllHits bool
	// IsListing means that the scenario's throughput is in entries.
	IsListing bool
	// NeedsCluster means that the scenario has no meaning for another server.
	NeedsCluster bool

	// usesBothClasses means that a native client needs a second connection to each worker, for listings or large reads.
	usesBothClasses bool
	run             func(context.Context, *run) error
}

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
	gibibyte = 1 << 30
)

// newDefaults returns the options that most scenarios share, changed by adjust.
func newDefaults(adjust func(*Options)) Options {
	options := Options{
		Protocol: ProtocolNative, Seed: 1, Files: 200_000, FileSize: kibibyte, Rate: 5000, WriteRate: 10,
		Clients: 1024, CallersPerConnection: 256, Attempts: 1, IsWarm: true,
		Ramp: 35 * time.Second, Duration: 95 * time.Second, ShardCount: 1,
	}
	adjust(&options)
	return options
}

// newClosedLoopDefaults returns the options of a short closed-loop scenario without writes.
func newClosedLoopDefaults(files, fileSize int64, clients int) Options {
	return newDefaults(func(o *Options) {
		o.Files, o.FileSize, o.Clients, o.CallersPerConnection = files, fileSize, clients, 16
		o.Rate, o.WriteRate, o.Ramp, o.Duration = 0, 0, 2*time.Second, 5*time.Second
	})
}

// Scenarios holds every scenario. The first is the default.
var Scenarios = slices.Concat(coreScenarios, patternScenarios, overloadScenarios)

var coreScenarios = []*Scenario{
	{
		Name: "mix", Summary: "The main job: training epochs, skewed queries, and writes from both sides",
		IsShardable: true, usesBothClasses: true,
		Defaults: newDefaults(func(o *Options) { o.FileSize, o.FanOut = 8*kibibyte, 1000 }),
		run:      func(ctx context.Context, r *run) error { return runMix(ctx, r, false) },
	},
	{
		Name: "metadata", Summary: "The mix with stats in place of reads, over part of a 2-billion-object dataset",
		IsShardable: true, usesBothClasses: true,
		Defaults: newDefaults(func(o *Options) {
			o.Files, o.DatasetFiles, o.FileSize, o.FanOut, o.Rate = 1_000_000, 2_000_000_000, 8*kibibyte, 1000, 20_000
		}),
		run: func(ctx context.Context, r *run) error { return runMix(ctx, r, true) },
	},
	{
		Name: "stat", Summary: "Cached stats of Zipf keys, in a closed loop", IsShardable: true, IsAllHits: true,
		Defaults: newClosedLoopDefaults(100_000, 4*kibibyte, 128), run: runStatHits,
	},
	{
		Name: "read-small", Summary: "Cached 4 KiB reads of Zipf keys, in a closed loop", IsShardable: true, IsAllHits: true,
		Defaults: newClosedLoopDefaults(100_000, 4*kibibyte, 128), run: runReadHits,
	},
	{
		Name: "read-range", Summary: "Cached 1 MiB ranges of 8 MiB files, in a closed loop", IsShardable: true, IsAllHits: true,
		Defaults: newClosedLoopDefaults(128, 8*mebibyte, 32), run: runRangeHits,
	},
	{
		Name: "read-large", Summary: "Cached reads of whole 8 MiB files, in a closed loop", IsShardable: true, IsAllHits: true,
		Defaults: newClosedLoopDefaults(128, 8*mebibyte, 32), run: runReadHits,
	},
	{
		Name: "read-shuffled", Summary: "Cached reads of whole 8 MiB files in shuffled epochs, in a closed loop", IsShardable: true, IsAllHits: true,
		Defaults: newClosedLoopDefaults(1024, 8*mebibyte, 32), run: runShuffledHits,
	},
	{
		Name: "list", Summary: "Cached listings of one directory, in a closed loop", IsAllHits: true, IsListing: true,
		Defaults: newClosedLoopDefaults(20_000, kibibyte, 32), run: runListHits,
	},
	{
		Name: "epoch", Summary: "Shuffled epochs in a closed loop, for the hit rate or the disk tier's bandwidth",
		Defaults: newClosedLoopDefaults(8192, mebibyte, 64), run: runEpochs,
	},
	{
		Name: "cold-file", Summary: "One client reads one cold file, then writes one",
		Defaults: newClosedLoopDefaults(1, 10*gibibyte, 1), run: runColdFile,
	},
	{
		Name: "range-sync", Summary: "Shuffled reads of cached files that nobody lists, then lookups of missing files",
		IsShardable: true,
		Defaults:    newDefaults(func(o *Options) { o.Files, o.Rate, o.Duration = 5_000_000, 50_000, 3*time.Minute }),
		run:         runRangeSync,
	},
	{
		Name: "in-order", Summary: "Stats of cold files in key order, which nobody lists",
		Defaults: newDefaults(func(o *Options) {
			o.Files, o.Rate, o.Clients, o.IsWarm, o.Ramp, o.Duration = 20_000_000, 0, 64, false, 0, time.Minute
		}),
		run: runInOrder,
	},
	{
		Name: "sparse", Summary: "Cold reads spread over 2 billion objects",
		Defaults: newDefaults(func(o *Options) {
			o.Files, o.FanOut, o.Rate, o.IsWarm, o.Duration = 2_000_000_000, 1000, 2000, false, time.Minute
		}),
		run: runSparseReads,
	},
	{
		Name: "idle", Summary: "Store requests and CPU of a cluster without load", NeedsCluster: true,
		Defaults: newDefaults(func(o *Options) { o.Ramp, o.Duration = 90*time.Second, 30*time.Second }), run: runIdle,
	},
	{
		Name: "costs", Summary: "Peer messages and worker CPU of a cold page, a sync, a write, a prefix sync, a cached page and a stat", NeedsCluster: true,
		Defaults: newDefaults(func(o *Options) { o.Rate, o.Clients, o.Ramp, o.Duration = 20, 256, 5*time.Second, 10*time.Second }), run: runCosts,
	},
	{
		Name: "listing", Summary: "One client lists a huge directory: one page, cold and warm, for each kind of name",
		IsListing: true,
		Defaults: newDefaults(func(o *Options) {
			o.Files, o.Clients, o.Rate, o.Ramp, o.Duration = 5_000_000, 1, 1000, 45*time.Second, time.Minute
		}),
		run: runListings,
	},
	{
		Name: "stampede", Summary: "Many clients list one cold, huge directory at once", IsListing: true, IsShardable: true,
		Defaults: newDefaults(func(o *Options) {
			// Stats in this process would wait behind thousands of runnable listings, and time the generator.
			o.Files, o.Clients, o.CallersPerConnection, o.Rate, o.Duration = 5_000_000, 3000, 1, 0, 30*time.Minute
		}),
		run: runStampede,
	},
	{
		Name: "write-overlap", Summary: "Write-throughs are acknowledged while a store LIST of their directory is held", NeedsCluster: true,
		Defaults: newDefaults(func(o *Options) { o.Files, o.Clients, o.Duration = 100_000, 128, 10*time.Minute }),
		run:      runWriteOverlap,
	},
	{
		Name: "busy-directory", Summary: "A directory under write-throughs is listed from the cache and from the store", NeedsCluster: true, IsListing: true,
		Defaults: newDefaults(func(o *Options) {
			o.Files, o.Rate, o.WriteRate, o.Clients, o.Ramp, o.Duration = 5000, 20, 1000, 256, 10*time.Second, 35*time.Second
		}),
		run: runBusyDirectory,
	},
	{
		Name: "write-latency", Summary: "Write-throughs alternate with direct writes, to new, cached, uncached and consecutive paths", NeedsCluster: true,
		Defaults: newDefaults(func(o *Options) { o.Rate, o.Clients, o.Duration = 400, 64, 20*time.Second }),
		run:      runWriteLatency,
	},
	{
		Name: "memory", Summary: "Bytes per entry, GC time and resident memory, at the rate and at ten times the rate",
		NeedsCluster: true,
		Defaults:     newDefaults(func(o *Options) { o.Files, o.Rate, o.Duration = 7_000_000, 50_000, time.Minute }),
		run:          runMemory,
	},
	{
		Name: "hot-key", Summary: "One key takes 20% of all stats and reads", IsShardable: true,
		Defaults: newDefaults(func(o *Options) {
			o.Files, o.FileSize, o.Rate, o.Ramp, o.Duration = 100_000, 4*kibibyte, 100_000, 10*time.Second, 35*time.Second
		}),
		run: runHotKey,
	},
	{
		Name: "checkpoint", Summary: "Every client reads one cold 1 GiB file at once", IsShardable: true,
		Defaults: newDefaults(func(o *Options) { o.Files, o.FileSize, o.Clients, o.CallersPerConnection = 1, gibibyte, 64, 1 }), run: runCheckpoint,
	},
}

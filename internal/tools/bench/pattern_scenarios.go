package bench

import (
	"time"

	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// newPatternDefaults returns the options of an open loop from cold, changed by each of adjustments.
func newPatternDefaults(files int64, rate float64, rampSeconds, seconds int, adjustments ...func(*Options)) Options {
	return newDefaults(func(o *Options) {
		o.Files, o.Rate, o.IsWarm = files, rate, false
		o.Ramp, o.Duration = time.Duration(rampSeconds)*time.Second, time.Duration(seconds)*time.Second
		for _, adjust := range adjustments {
			adjust(o)
		}
	})
}

func withPhases(names ...string) func(*Options) { return func(o *Options) { o.Phases = names } }

func withoutWrites(o *Options) { o.WriteRate = 0 }

// withManyPrefixes keeps the store's limit per prefix out of a measurement.
func withManyPrefixes(o *Options) { o.PrefixCount, o.FanOut = 400, 1000 }

// patternScenarios measure the store requests of access patterns against their floor.
var patternScenarios = []*Scenario{
	newPeakScenario("peak", "Skewed stats of 2 billion files, listings of a million directories, and writes", noHotSpot),
	newPeakScenario("peak-hot-path", "The same, with 30% of the operations on one path", hotPath),
	newPeakScenario("peak-hot-listing", "The same, with 30% of the operations on one directory's listing", hotListing),
	newPeakScenario("peak-immutable", "The peak load, with nine tenths of its files under an immutable rule", mostlyImmutable),
	{
		Name: "directories", Summary: "Zipf listings of ten-file directories", IsShardable: true,
		Defaults: newPatternDefaults(1_000_000, 5000, 35, 60), run: directoriesPattern.run,
	},
	{
		Name: "cold-listings", Summary: "Worker CPU and peer messages of listing an unused ten-file directory",
		IsShardable: true,
		Defaults:    newPatternDefaults(dataset.MaxCount, 2000, 5, 20, withManyPrefixes, withoutWrites),
		run:         coldListingsPattern.run,
	},
	{
		Name: "cold-syncs", Summary: "Worker CPU and peer messages of syncing an unused ten-file directory",
		IsShardable: true, NeedsCluster: true,
		Defaults: newPatternDefaults(dataset.MaxCount, 2000, 5, 20, withManyPrefixes, withoutWrites), run: coldSyncsPattern.run,
	},
	{
		Name: "walk", Summary: "One client walks a tree of ten-file directories, cold and then warm",
		Defaults: newPatternDefaults(24_000, 0, 0, 1, withoutWrites, func(o *Options) { o.Clients, o.FanOut = 1, 24 }),
		run:      walkPattern.run,
	},
	{
		Name: "probes", Summary: "Hadoop's probes of Zipf directories: a HEAD, two keys, a listing and a stat",
		IsShardable: true, usesBothClasses: true,
		Defaults: newPatternDefaults(100_000, 5000, 35, 60), run: probesPattern.run,
	},
	{
		Name: "first-keys", Summary: "Listings of two keys of cold, large directories, from the store and from the cache",
		Defaults: newPatternDefaults(dataset.MaxCount, 50, 0, 10, withoutWrites, func(o *Options) { o.Clients = 64 }),
		run:      firstKeysPattern.run,
	},
	{
		Name: "replace", Summary: "Table scans beside a writer that replaces one partition after another",
		Defaults: newPatternDefaults(1000, 5000, 5, 30, withPhases(phaseWriteThrough, phaseDirect), func(o *Options) {
			o.FileSize = 32 * kibibyte
		}),
		run: replacePattern.run,
	},
	{
		Name: "new-object", Summary: "Reads of each new object from the moment that its write is acknowledged",
		Defaults: newPatternDefaults(1, 2000, 1, 10, withPhases(phaseWriteThrough, phaseDirect)), run: newObjectPattern.run,
	},
	{
		Name: "scan", Summary: "Stats of every nth cold file in key order, in either direction",
		Defaults: newPatternDefaults(20_000_000, 2000, 0, 20, withoutWrites, withPhases(
			"forward-1", "forward-3", "forward-8", "forward-20", "reverse-1", "reverse-3", "reverse-8", "reverse-20")),
		run: scanPattern.run,
	},
	{
		Name: "density", Summary: "Uniform stats at 1 to 100 per page and staleness bound",
		Defaults: newPatternDefaults(dataset.MaxCount, 1000, 60, 60, withoutWrites, withPhases("1", "3", "10", "30", "100")),
		run:      densityPattern.run,
	},
	{
		Name: "start", Summary: "Shuffled stats from cold, and again after a pause as long as the ramp",
		Defaults: newPatternDefaults(3_000_000, 10_000, 75, 20, withoutWrites), run: startPattern.run,
	},
	{
		Name: "refresh", Summary: "Worker CPU and memory with every file in use, and 0.1% changing per staleness bound",
		Defaults: newPatternDefaults(21_000_000, 30_000, 90, 60, withoutWrites), run: refreshPattern.run, NeedsCluster: true,
	},
	{
		Name: "ranks", Summary: "256 ranks stat their own slices of sorted files, each through a shuffle buffer",
		Defaults: newPatternDefaults(20_000_000, 3000, 35, 60), run: ranksPattern.run,
	},
	{
		Name: "imports", Summary: "Searches of a path list: four missing files for each that is read",
		Defaults: newPatternDefaults(100_000, 3000, 35, 60, withoutWrites), run: importsPattern.run,
	},
	{
		Name: "sliding-window", Summary: "Listings and stats of the recent partitions of a table, as its newest one advances",
		Defaults: newPatternDefaults(1_000_000, 5000, 35, 60), run: slidingWindowPattern.run, usesBothClasses: true,
	},
	{
		Name: "globs", Summary: "Zipf listings of parts of names in one flat directory",
		Defaults: newPatternDefaults(1_000_000, 2000, 35, 60), run: globsPattern.run,
	},
	{
		Name: "log-tail", Summary: "Polls for the next commit of many logs that are written straight to the store",
		Defaults: newPatternDefaults(20_000, 2000, 35, 60), run: logTailPattern.run, usesBothClasses: true,
	},
}

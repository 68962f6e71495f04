package bench

import (
	"context"
	"log/slog"
	"slices"
	"strings"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

const (
	// Of every peakCycleLength operations, the first is a listing, the next peakSkewedCount are stats of popular files,
	// and the rest are stats in shuffled epochs, which keep all files in use.
	peakCycleLength, peakSkewedCount = 10, 2
	// peakFilesPerPartition gives 2 billion files a million listed directories.
	peakFilesPerPartition = 2000
	peakPartitionFanOut   = 100
	// peakMutableCount is the approximate number of written files in each of the two datasets.
	peakMutableCount = 20_000
)

// peakSkew is what takes peakHotShare of the operations, in place of the others.
type peakSkew int

const (
	noHotSpot peakSkew = iota
	hotPath
	hotListing
	// mostlyImmutable has no hot spot, and an immutable rule on nine tenths of the prefixes of the files.
	mostlyImmutable
)

const peakHotShare = 0.3

func newPeakScenario(name, summary string, skew peakSkew) *Scenario {
	return &Scenario{
		Name: name, Summary: summary, IsShardable: true, usesBothClasses: true, NeedsCluster: skew == mostlyImmutable,
		Defaults: newPatternDefaults(dataset.MaxCount, 1_200_000, 120, 300, withManyPrefixes, func(o *Options) {
			o.Clients, o.CallersPerConnection, o.WriteRate = 15_000, 8, 500
		}),
		run: skew.runPeak,
	}
}

// setImmutableRules makes all but the first tenth of the groups of files immutable. Shard 0 sets the rules and removes them.
func (r *run) setImmutableRules(ctx context.Context, files *fileSet) (removeRules func(), err error) {
	groupCount := max(r.PrefixCount, 1)
	groupSize, mutableGroupCount := files.count/groupCount, (groupCount+9)/10
	files.immutableCount = files.count - mutableGroupCount*groupSize
	if r.ShardIndex != 0 {
		return func() {}, nil
	}
	shared, err := r.dialNative(ctx)
	if err != nil {
		return func() {}, err
	}
	setRules := func(ctx context.Context, rule *freshness.Rule) (err error) {
		for group := mutableGroupCount; group < groupCount && err == nil; group++ {
			directory, _, _ := strings.Cut(files.getFile(group*groupSize).path.Key(), "/")
			err = preload.SetFreshness(ctx, clientrouter.Get(shared), object.NewPath(r.Bucket, directory+"/"), rule)
		}
		return err
	}
	return func() {
		if err := setRules(context.WithoutCancel(ctx), nil); err != nil {
			slog.Warn("cannot remove the benchmark's rules; `ringcache policy ls` lists them", "error", err)
		}
	}, setRules(ctx, &freshness.Rule{IsImmutable: true})
}

// runPeak is the metadata load of a whole cluster. Every shard uses all files, and writes its own share of a few.
func (skew peakSkew) runPeak(ctx context.Context, r *run) error {
	files, err := r.addSpreadFiles(ctx, "files", dataset.Spec{
		Count: r.Files, MinSize: r.FileSize, FanOut: r.FanOut, Naming: r.Naming,
	})
	if err != nil {
		return err
	}
	tables, err := r.addSpreadFiles(ctx, "tables", dataset.Spec{
		Count: r.Files / peakFilesPerPartition * filesPerPartition, MinSize: r.FileSize,
		FilesPerDirectory: filesPerPartition, FanOut: peakPartitionFanOut,
	})
	if err != nil {
		return err
	}
	if skew == mostlyImmutable {
		removeRules, err := r.setImmutableRules(ctx, files)
		defer removeRules()
		if err != nil {
			return err
		}
	}
	for _, set := range []*fileSet{files, tables} {
		mutableRange := set.count - set.immutableCount
		r.addMutables(set, max(mutableRange/peakMutableCount, 100*mutableRange/set.count))
	}
	if err := r.waitForStart(ctx); err != nil {
		return err
	}
	chooseFile, choosePartition := r.chooseSkewed(files.count), r.chooseSkewed(tables.dataset.CountDirectories())
	statNext := r.statEpochs(files)
	_, err = r.runSteadyLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		random := newDraw(r.shardSeed+1, sequence)
		isHot := (skew == hotPath || skew == hotListing) && random.nextFraction() < peakHotShare
		switch step := sequence % peakCycleLength; {
		case isHot && skew == hotPath:
			return c.statFile(files.getFile(files.count/2 + 1))
		case isHot:
			return c.listDirectory(tables.getSubdirectory(tables.dataset.CountDirectories()/2), nil)
		case step == 0:
			return c.listDirectory(tables.getSubdirectory(choosePartition(sequence)), nil)
		case step <= peakSkewedCount:
			return c.statFile(files.getFile(chooseFile(sequence)))
		}
		return statNext(c, sequence)
	}, slices.Concat(files.getStreams(), tables.getStreams()))
	return err
}

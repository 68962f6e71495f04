package bench

import (
	"context"
	"slices"

	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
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
)

const peakHotShare = 0.3

func newPeakScenario(name, summary string, skew peakSkew) *Scenario {
	return &Scenario{
		Name: name, Summary: summary, IsShardable: true, usesBothClasses: true,
		Defaults: newPatternDefaults(dataset.MaxCount, 1_200_000, 120, 300, withManyPrefixes, func(o *Options) {
			o.Clients, o.CallersPerConnection, o.WriteRate = 15_000, 8, 500
		}),
		run: skew.runPeak,
	}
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
	for _, set := range []*fileSet{files, tables} {
		r.addMutables(set, max(set.count/peakMutableCount, 100))
	}
	if err := r.waitForStart(ctx); err != nil {
		return err
	}
	chooseFile, choosePartition := r.chooseSkewed(files.count), r.chooseSkewed(tables.dataset.CountDirectories())
	statNext := r.statEpochs(files)
	_, err = r.runSteadyLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		random := newDraw(r.shardSeed+1, sequence)
		isHot := skew != noHotSpot && random.nextFraction() < peakHotShare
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

package bench

import (
	"context"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// statUniformly stats files that are chosen with equal probability among the first count.
func (p *phase) statUniformly(count int64) workload {
	choose := p.chooseUniform(count)
	return func(c *caller, sequence int64) meter.Outcome { return c.statFile(p.files.getFile(choose(sequence))) }
}

// scanPattern stats files in key order. A phase's name has the direction and the stride.
var scanPattern = pattern{newWorkload: func(p *phase) workload {
	stride, isReverse := p.getNumber(), strings.HasPrefix(p.name, "reverse")
	return func(c *caller, sequence int64) meter.Outcome {
		position := sequence * stride % p.files.count
		if isReverse {
			position = p.files.count - 1 - position
		}
		return c.statFile(p.files.getFile(position))
	}
}}

// densityPattern uses as many of the files as give each page the phase's number of stats per staleness bound.
var densityPattern = pattern{
	adjust: func(p *phase, spec *dataset.Spec) {
		pageCount := p.Rate * p.StalenessBound.Seconds() / float64(p.getNumber())
		spec.Count = min(spec.Count, int64(pageCount*object.StorePageSize))
	},
	newWorkload: func(p *phase) workload { return p.statUniformly(p.files.count) },
}

// startPattern starts a job from cold, pauses it for the ramp, and resumes it.
var startPattern = pattern{
	newWorkload: func(p *phase) workload {
		p.addFigures = p.addStartFigures
		return p.statEpochs(p.files)
	},
	drive: func(ctx context.Context, p *phase, operation workload) error {
		l, err := p.newLoad(ctx, operation)
		if err != nil {
			return err
		}
		for _, name := range []string{"cold", "resumed"} {
			if name == "resumed" {
				sleepUntil(ctx, getElapsed()+p.Ramp)
			}
			report, err := p.measureLoad(ctx, name, l, p.Rate, p.Duration)
			if err != nil {
				return err
			}
			p.emit(report)
		}
		return nil
	},
}

func (p *phase) addStartFigures(report *meter.Report) {
	report.SetFigure("seconds_until_90_percent", report.CountSecondsUntil(func(second *meter.Second) bool {
		return float64(second.Operations) >= 0.9*p.Rate
	}))
	report.SetFigure("seconds_until_p99_under_5_ms", report.CountSecondsUntil(func(second *meter.Second) bool {
		return second.Operations > 0 && second.SmallP99 < targetP99Milliseconds
	}))
	store := report.StoreSettings
	sendingSeconds := meter.Divide(p.files.count/object.StorePageSize, store.RequestRate)
	report.SetFigure("store_listing_seconds", sendingSeconds+(store.Latency+store.ListLatency).Seconds())
}

const (
	// One file in refreshChangeInterval changes per staleness bound, and one in refreshMutableStride ever does.
	refreshChangeInterval, refreshMutableStride = 1000, 100
	// The baseline of the refresh scenario is this many times shorter than its ramp and its measurement.
	refreshBaselineDivisor = 6
)

// refreshPattern keeps every file in use while a few change in the store. The cost of the refreshes is the workers'
// CPU above that of the same rate of stats on one page.
var refreshPattern = pattern{
	adjust: func(_ *phase, spec *dataset.Spec) { spec.KeyLength = entryKeyLength },
	newWorkload: func(p *phase) workload {
		p.addMutables(p.files, refreshMutableStride)
		p.streams = []writeStream{{files: p.files.mutables}}
		p.WriteRate += float64(p.files.count) / refreshChangeInterval / p.StalenessBound.Seconds()
		return p.statEpochs(p.files)
	},
	drive: func(ctx context.Context, p *phase, operation workload) error {
		l, err := p.newLoad(ctx, p.statUniformly(min(p.files.count, object.StorePageSize)))
		if err != nil {
			return err
		}
		l.runFor(ctx, p.Rate, p.Ramp/refreshBaselineDivisor)
		baseline, err := p.measureLoad(ctx, "one-page", l, p.Rate, p.Duration/refreshBaselineDivisor)
		if err != nil {
			return err
		}
		p.emit(baseline)
		before := meter.ScrapeMetrics(ctx, p.AdminEndpoints)
		p.addFigures = func(report *meter.Report) {
			cores := report.Summary.WorkerCores - baseline.Summary.WorkerCores
			report.SetFigure("refresh_cores_per_worker", meter.Divide(cores, len(report.Workers)))
			addMemoryFigures(report, before, meter.ScrapeMetrics(ctx, p.AdminEndpoints))
		}
		_, err = p.runSteadyLoad(ctx, operation, p.streams)
		return err
	},
}

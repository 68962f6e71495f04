package bench

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// newWriteLoad returns a load whose callers can also write directly.
func (r *run) newWriteLoad(ctx context.Context, write func(w *writer, c *caller, sequence int64)) (*load, error) {
	w := &writer{run: r}
	writes, err := r.newLoad(ctx, func(c *caller, sequence int64) meter.Outcome {
		write(w, c, sequence)
		return meter.Outcome{Operation: meter.Unrecorded}
	})
	if err != nil {
		return nil, err
	}
	for _, c := range writes.callers {
		c.store = r.newStoreSession()
	}
	return writes, nil
}

func runBusyDirectory(ctx context.Context, r *run) error {
	files, err := r.addFiles(ctx, "busy", dataset.Spec{Count: r.Files, MinSize: r.FileSize})
	if err != nil {
		return err
	}
	r.addMutables(files, 1)
	d := files.getDirectory()
	writes, writesErr := r.newWriteLoad(ctx, func(w *writer, c *caller, sequence int64) {
		random := newDraw(r.shardSeed, sequence)
		w.writeGeneration(c, files.mutables[random.nextBelow(files.count)], true)
	})
	cached, cachedErr := r.newLoad(ctx, func(c *caller, _ int64) meter.Outcome { return c.listDirectory(d, nil) })
	// The store's listings are not checked: what the store returns first is no lower bound for the cache.
	direct, directErr := r.newWriteLoad(ctx, func(w *writer, c *caller, _ int64) {
		w.runStep(c, meter.List, func() (outcome meter.Outcome) {
			outcome.Err = c.store.List(c.ctx, d.prefix, d.delimiter, 0, func(*object.Entry) bool {
				outcome.EntryCount++
				return true
			})
			return outcome
		})
	})
	if err := errors.Join(writesErr, cachedErr, directErr); err != nil {
		return err
	}
	if r.WriteRate > 0 {
		defer writes.runInBackground(ctx, r.WriteRate)()
	}
	cached.runFor(ctx, r.Rate, r.Ramp)
	fromCache, cachedErr := r.measureLoad(ctx, "cache", cached, r.Rate, r.Duration)
	fromStore, directErr := r.measureLoad(ctx, "store", direct, r.Rate, r.Duration)
	if err := errors.Join(cachedErr, directErr); err != nil {
		return err
	}
	fromCache.SetFigure("list_speedup_p50",
		meter.Divide(fromStore.GetCounts(meter.List).P50, fromCache.GetCounts(meter.List).P50))
	fromCache.SetFigure("list_speedup_p99",
		meter.Divide(fromStore.GetCounts(meter.List).P99, fromCache.GetCounts(meter.List).P99))
	r.emit(fromCache)
	r.emit(fromStore)
	return nil
}

func runWriteLatency(ctx context.Context, r *run) error {
	for _, phase := range []string{"new", "cached", "uncached", "consecutive"} {
		files, err := r.addFiles(ctx, phase, dataset.Spec{Count: dataset.MaxCount, MinSize: r.FileSize})
		if err != nil {
			return err
		}
		writes, err := r.newWriteLoad(ctx, func(w *writer, c *caller, sequence int64) {
			// The paths are far apart, so that range sync does not cache them.
			f := files.getFile(sequence * 100_003 % files.count)
			switch phase {
			case "new":
				f.path, f.expected = f.path+".new", object.Fingerprint{Size: r.FileSize}
			case "consecutive": // The write-throughs replace one run of uncached paths, and the direct writes another.
				f = files.getFile(sequence/2 + sequence%2*files.count/2)
			case "cached":
				w.runStep(c, meter.Probe, func() meter.Outcome { return c.statFile(f) })
			}
			m := newMutableFile(f.path, f.expected, false, true)
			// Stats of consecutive paths would start range sync, whatever the writes do.
			w.writeGeneration(c, m, sequence%2 == 0)
			if phase != "consecutive" {
				w.runStep(c, meter.Probe, func() meter.Outcome { return c.statFile(m.getFile()) })
			}
		})
		if err != nil {
			return err
		}
		report, err := r.measureLoad(ctx, phase, writes, r.Rate, r.Duration)
		if err != nil {
			return err
		}
		report.SetFigure("write_overhead_p50_ms",
			report.GetCounts(meter.WriteThrough).P50-report.GetCounts(meter.WriteDirect).P50)
		r.emit(report)
	}
	return nil
}

package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

// targetFigure is 1 in the last report of an overload scenario's phase if the phase met its target, and otherwise 0.
const targetFigure = meter.TargetFigure

// emitFinalReport emits the last report of a phase. No target is met with a ring change.
func (r *run) emitFinalReport(report *meter.Report, isMet bool) {
	report.SetFigure(targetFigure, 0)
	if isMet && report.RingChanges == 0 {
		report.SetFigure(targetFigure, 1)
	}
	r.emit(report)
}

// emitLoad is measureLoad for a report that needs no figures.
func (r *run) emitLoad(ctx context.Context, phase string, l *load, rate float64, duration time.Duration) (*meter.Report, error) {
	report, err := r.measureLoad(ctx, phase, l, rate, duration)
	if err == nil {
		r.emit(report)
	}
	return report, err
}

// runWithStore runs body with the emulator's settings changed by adjust, and restores them, also after ctx has ended.
func (r *run) runWithStore(ctx context.Context, adjust func(*emulator.Settings), body func() error) error {
	if r.ShardIndex != 0 {
		return body()
	}
	original, err := r.emulator.GetSettings(ctx)
	if err != nil {
		return err
	}
	changed := original
	adjust(&changed)
	if err := r.emulator.SetSettings(ctx, changed); err != nil {
		return err
	}
	return errors.Join(body(), r.emulator.SetSettings(context.WithoutCancel(ctx), original))
}

// sideLoad is a load that reports leave out, except for its wrong answers.
type sideLoad struct {
	successCount, errorCount atomic.Int64
	// stop aborts the operations in progress.
	stop func()
}

// startSideLoad applies operation from callers, at rate per second or, if that is 0, in a closed loop.
func (r *run) startSideLoad(ctx context.Context, callers []*caller, rate float64, operation workload) *sideLoad {
	side := new(sideLoad)
	side.stop = startTask(ctx, func(ctx context.Context) {
		(&load{run: r, callers: callers, workload: func(c *caller, sequence int64) meter.Outcome {
			c.ctx = ctx
			switch err := operation(c, sequence).Err; {
			case errors.Is(err, target.ErrWrongAnswer):
				return meter.Outcome{Operation: meter.Unrecorded, Err: err}
			case err == nil:
				side.successCount.Add(1)
			case ctx.Err() == nil:
				side.errorCount.Add(1)
			}
			return meter.Outcome{Operation: meter.Unrecorded}
		}}).runFor(ctx, rate, never)
	})
	return side
}

// newSparseSpec describes a dataset so large that every access to it misses, and that no listing helps another.
func (r *run) newSparseSpec() dataset.Spec {
	return dataset.Spec{Count: dataset.MaxCount, MinSize: r.FileSize, FanOut: 1000, FilesPerDirectory: filesPerPartition}
}

func (r *run) newUniformWorkload(files *fileSet, access func(*caller, file) meter.Outcome) workload {
	choose := r.chooseUniform(files.count)
	return func(c *caller, sequence int64) meter.Outcome { return access(c, files.getFile(choose(sequence))) }
}

// putNewObject writes a small object that nothing reads. name is under the top-level prefix of files.
func (c *caller) putNewObject(files *fileSet, name string) meter.Outcome {
	path := files.dataset.Path(0).TopPrefix() + object.Path(name)
	_, err := c.session.Put(c.ctx, path, []byte(name))
	return meter.Outcome{Operation: meter.WriteThrough, ByteCount: int64(len(name)), Err: err}
}

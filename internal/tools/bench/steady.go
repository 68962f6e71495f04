package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
)

const (
	// A warm-up keeps up to warmUpCallers requests, and about warmUpBytes, in flight in all shards together.
	warmUpCallers, warmUpBytes = 2048, 128 << 20
	warmUpAttempts             = 5

	// The targets that a rate must meet in a search, and the ratio between rates at which the search ends.
	targetP99Milliseconds, targetErrorShare, targetStorePerThousand = 5, 0.001, 10
	searchResolution                                                = 1.1
	maxSearchSteps                                                  = 20
)

// warmFunc accesses every file of a set once.
type warmFunc func(files *fileSet, access func(*caller, file) meter.Outcome)

// warmUp is loadWorkingSet, then waitForStart.
func (r *run) warmUp(ctx context.Context, body func(warmFunc)) error {
	if err := r.loadWorkingSet(ctx, body); err != nil {
		return err
	}
	return r.waitForStart(ctx)
}

// loadWorkingSet runs body with the store's throttle lifted, if the run has a warm-up.
func (r *run) loadWorkingSet(ctx context.Context, body func(warmFunc)) (err error) {
	if !r.IsWarm {
		return nil
	}
	if r.ShardIndex == 0 {
		restore, liftErr := r.liftThrottle(ctx)
		if liftErr != nil {
			return liftErr
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	body(func(files *fileSet, access func(*caller, file) meter.Outcome) {
		if err == nil {
			err = r.warmFiles(ctx, files, access)
		}
	})
	r.closeSessions()
	return err
}

// waitForStart returns at the start time of the options, if they have one. Without a warm-up, a late shard may
// join during the ramp.
func (r *run) waitForStart(ctx context.Context) error {
	if r.StartAt.IsZero() {
		return nil
	}
	switch remaining := time.Until(r.StartAt); {
	case remaining > 0:
		sleepUntil(ctx, getElapsed()+remaining)
	case !r.IsWarm && -remaining < r.Ramp:
		slog.Warn("joining the ramp after --start-at", "delay", -remaining)
	default:
		return fmt.Errorf("--start-at is %s, which passed before the warm-up ended", r.StartAt.Format(time.RFC3339))
	}
	return nil
}

// getTimeUntil returns the time from now until offset after the start, which is now if the options name none.
func (r *run) getTimeUntil(offset time.Duration) time.Duration {
	if r.StartAt.IsZero() {
		return offset
	}
	return time.Until(r.StartAt.Add(offset))
}

// liftThrottle returns a function that restores the store's request limit, also after ctx has ended.
func (r *run) liftThrottle(ctx context.Context) (restore func() error, err error) {
	original, err := r.emulator.GetSettings(ctx)
	if err != nil {
		return nil, err
	}
	lifted := original
	lifted.RequestRate = 0
	return func() error { return r.emulator.SetSettings(context.WithoutCancel(ctx), original) }, r.emulator.SetSettings(ctx, lifted)
}

func (r *run) warmFiles(ctx context.Context, files *fileSet, access func(*caller, file) meter.Outcome) error {
	first, count := int64(0), files.count
	if files.count == files.dataset.Count {
		first, count = r.getShare(files.count)
	}
	callerCount := min(max(min(warmUpCallers, warmUpBytes/files.dataset.MaxSize)/int64(r.ShardCount), 8), count)
	callers, err := r.newCallers(ctx, int(callerCount), warmUpCallers/8)
	if err != nil {
		return err
	}
	slog.Info("warming up", "prefix", files.dataset.Prefix, "files", count)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var doneCount atomic.Int64
	defer logPeriodically(ctx, func() {
		slog.Info("warming up", "prefix", files.dataset.Prefix, "files", count, "done", doneCount.Load())
	})()
	(&load{run: r, callers: callers, workload: func(c *caller, sequence int64) meter.Outcome {
		defer doneCount.Add(1)
		f := files.getFile(first + getShuffledIndex(^r.shardSeed, sequence, count))
		for attempt := 1; ; attempt++ {
			outcome := access(c, f)
			if outcome.Err == nil || errors.Is(outcome.Err, target.ErrWrongAnswer) {
				return outcome
			}
			if attempt == warmUpAttempts {
				cancel(fmt.Errorf("warm-up of %s failed %d times: %w", f.path, attempt, outcome.Err))
				return outcome
			}
			doneBefore := doneCount.Load()
			sleepUntil(ctx, getElapsed()+100*time.Millisecond<<attempt)
			// A small worker refuses some of the callers, for as long as it is busy with the others.
			if attempt == warmUpAttempts-1 && errors.Is(outcome.Err, object.ErrThrottled) && doneCount.Load() > doneBefore {
				attempt--
			}
		}
	}}).runClosedLoop(ctx, count, never)
	if count < files.count {
		files.setLastRead(getReadStamp(getElapsed())) // The other shards have read the rest.
	}
	return context.Cause(ctx)
}

// startLoad starts the writes and runs the ramp. stop ends the writes.
func (r *run) startLoad(ctx context.Context, operation workload, streams []writeStream) (l *load, stop func(), err error) {
	if l, err = r.newLoad(ctx, operation); err != nil {
		return nil, nil, err
	}
	l.rates = rateSchedule{r.RateSteps, getElapsed() + r.getTimeUntil(0)}
	if stop, err = r.startWrites(ctx, streams); err != nil {
		return nil, nil, err
	}
	slog.Info("applying load", "scenario", r.name, "ramp", r.Ramp, "duration", r.Duration)
	remaining := r.getTimeUntil(r.Ramp)
	if !r.HasTimeline || remaining <= 0 {
		l.runFor(ctx, r.Rate/float64(r.ShardCount), remaining)
		return l, stop, nil
	}
	report, err := r.measureLoad(ctx, "ramp", l, r.Rate, remaining)
	if err != nil {
		stop()
		return nil, nil, err
	}
	r.emit(report)
	return l, stop, nil
}

// runSteadyLoad ramps up and emits one report at the rate of the options, or at the rate that a search finds.
func (r *run) runSteadyLoad(ctx context.Context, operation workload, streams []writeStream) (*load, error) {
	l, stopWrites, err := r.startLoad(ctx, operation, streams)
	if err != nil {
		return nil, err
	}
	defer stopWrites()
	var report *meter.Report
	if r.SearchStep == 0 {
		shedBefore := r.countShedCalls(ctx)
		report, err = r.measureLoad(ctx, "", l, r.Rate, r.Duration)
		if shedCount := r.countShedCalls(ctx) - shedBefore; err == nil && shedCount > 0 {
			report.SetFigure("shed_native_calls", shedCount)
		}
	} else {
		report, err = searchRate(r.Rate, r.SearchStep, r.Duration, func(rate float64, duration time.Duration) (*meter.Report, error) {
			return r.measureLoad(ctx, "", l, rate, duration)
		})
	}
	if err != nil {
		return nil, err
	}
	r.emit(report)
	return l, nil
}

// countShedCalls returns the native calls that the workers have refused. The client sends those again by itself.
func (r *run) countShedCalls(ctx context.Context) float64 {
	if r.ShardIndex != 0 || r.Protocol == ProtocolS3 {
		return 0
	}
	return r.sumMetric(ctx, "ringcache_native_shed_calls_total")
}

// sumMetric returns the sum of a metric over the workers that answer.
func (r *run) sumMetric(ctx context.Context, name string) (sum float64) {
	for _, metrics := range meter.ScrapeMetrics(ctx, r.AdminEndpoints) {
		sum += metrics[name]
	}
	return sum
}

func isWithinTargets(report *meter.Report) bool {
	s := report.Summary
	return report.Unsent == 0 && s.SmallP99 < targetP99Milliseconds &&
		float64(s.Errors) < targetErrorShare*float64(s.Operations) &&
		s.NetStorePerThousand <= targetStorePerThousand
}

// searchRate doubles the rate until a step misses the targets, bisects, and then lowers the rate until a run of the
// full duration meets them. It returns that run, or the first run with a wrong answer.
func searchRate(
	rate float64, step, duration time.Duration, measure func(rate float64, duration time.Duration) (*meter.Report, error),
) (*meter.Report, error) {
	var passedRate, failedRate float64
	isConfirming := false
	for range maxSearchSteps {
		report, err := measure(rate, step)
		if err != nil {
			return nil, err
		}
		isPassed, s := isWithinTargets(report), report.Summary
		slog.Info("search step", "rate", int(rate), "passed", isPassed, "p99_ms", s.SmallP99, "errors", s.Errors,
			"unsent", report.Unsent,
			"store_per_1000", meter.FormatNumber(s.NetStorePerThousand), "per_cpu_second", int(s.OperationsPerCPUSecond))
		switch {
		case report.WrongAnswers > 0, isConfirming && isPassed:
			return report, nil
		case isConfirming:
			rate /= searchResolution
			continue
		case isPassed:
			passedRate = rate
		default:
			failedRate = rate
		}
		switch {
		case failedRate == 0:
			rate *= 2
		case failedRate > passedRate*searchResolution:
			rate = (passedRate + failedRate) / 2
		default:
			rate, step, isConfirming = passedRate, duration, true
		}
	}
	return nil, fmt.Errorf("in %d steps no rate kept p99 under %d ms, errors under %g%% and store requests at most %d per 1,000 operations",
		maxSearchSteps, targetP99Milliseconds, 100*targetErrorShare, targetStorePerThousand)
}

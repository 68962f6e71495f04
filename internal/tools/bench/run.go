package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const (
	// maxMessages limits the wrong answers, and separately the errors, that a report quotes.
	maxMessages = 5
	// storeAttempts lets a direct write pass while a cache saturates its prefix.
	storeAttempts = 20
)

// run is one execution of a scenario by one shard.
type run struct {
	Environment
	Options
	name      string
	shardSeed uint64
	// keyLength pads the keys of the working set.
	keyLength int64
	emit      func(*meter.Report)

	emulator    *emulator.Client
	monitor     meter.Monitor
	sampler     *meter.PageSampler
	firstEpoch  int64
	s3Endpoints []*url.URL
	storeURL    *url.URL
	closers     []func()

	// seriesLog is nil without Options.SeriesOutput.
	seriesLog *meter.SeriesLog
	// recorder is nil outside a measured interval.
	recorder atomic.Pointer[meter.Recorder]
	failures struct {
		mu                     sync.Mutex
		wrongCount, errorCount int64
		totalWrongCount        int64
		messages               []string
	}
}

// Run runs a scenario and passes each of its reports to emit. Its error wraps target.ErrWrongAnswer if an answer was
// wrong.
func Run(ctx context.Context, scenario *Scenario, environment Environment, options Options, emit func(*meter.Report)) error {
	if err := errors.Join(options.validate(), environment.validate(options.Protocol)); err != nil {
		return err
	}
	if options.ShardCount > 1 && !scenario.IsShardable {
		return fmt.Errorf("--shard-count is %d, but scenario %s runs in one process only", options.ShardCount, scenario.Name)
	}
	if scenario.Defaults.Files > 1 && options.Files < int64(options.ShardCount) {
		return fmt.Errorf("--files is %d, expected at least --shard-count (%d)", options.Files, options.ShardCount)
	}
	if len(options.Phases) == 0 {
		options.Phases = scenario.Defaults.Phases
	}
	for index, name := range options.Phases {
		if known := scenario.Defaults.Phases; !slices.Contains(known, name) || slices.Index(options.Phases, name) != index {
			return fmt.Errorf("--phases has %q, expected distinct names among %s", name, strings.Join(known, ", "))
		}
	}
	r := &run{Environment: environment, Options: options, name: scenario.Name, emit: emit, sampler: meter.NewPageSampler()}
	r.shardSeed = hashPair(uint64(r.Seed), uint64(r.ShardIndex))
	if err := r.parseEndpoints(); err != nil {
		return err
	}
	if err := r.checkOpenFileLimit(ctx, scenario); err != nil {
		return err
	}
	if options.RunID == "" {
		r.RunID = NewRunID()
	} else if err := r.claimRunID(ctx, scenario); err != nil {
		return err
	}
	r.emulator = emulator.NewClient(r.StoreEndpoint, r.AccessKeyID, r.SecretAccessKey)
	r.monitor = meter.Monitor{GetStoreSettings: r.emulator.GetSettings, GetUsage: r.getUsage}
	if r.ShardIndex == 0 {
		r.monitor.GetStoreStats = r.emulator.GetStats
	}
	if r.HasTimeline {
		r.monitor.SampledWorkers = getShareOf(r, r.AdminEndpoints)
	}
	r.firstEpoch = r.getRingEpoch(ctx)
	defer r.closeSessions()
	defer r.startSeriesLog(ctx)()
	if err := errors.Join(scenario.run(ctx, r), ctx.Err()); err != nil {
		return err
	}
	if count := r.failures.totalWrongCount; count > 0 {
		return fmt.Errorf("%w (%d in all)", target.ErrWrongAnswer, count)
	}
	return nil
}

// startSeriesLog writes to SeriesOutput, if there is one, until the returned function is called.
func (r *run) startSeriesLog(ctx context.Context) (stop func()) {
	if r.SeriesOutput == nil {
		return func() {}
	}
	r.seriesLog = meter.NewSeriesLog()
	return startTask(ctx, func(ctx context.Context) {
		if err := r.seriesLog.WriteLines(ctx, r.SeriesOutput, r.StartAt); err != nil {
			slog.Error("cannot write to --series-file", "error", err)
		}
	})
}

// NewRunID returns a value for Options.RunID that no earlier run has used.
func NewRunID() string { return strconv.FormatInt(time.Now().UnixMicro(), 36) }

func (r *run) parseEndpoints() (err error) {
	for _, text := range r.S3Endpoints {
		endpoint, err := target.ParseEndpoint(text)
		if err != nil {
			return fmt.Errorf("--s3-endpoints: %w", err)
		}
		r.s3Endpoints = append(r.s3Endpoints, endpoint)
	}
	if r.storeURL, err = target.ParseEndpoint(r.StoreEndpoint); err != nil {
		return fmt.Errorf("--store-endpoint: %w", err)
	}
	return nil
}

// getShareOf returns the part of workers that the shard of r measures.
func getShareOf[Worker any](r *run, workers []Worker) []Worker {
	first, count := r.getShare(int64(len(workers)))
	return workers[first : first+count]
}

func (r *run) getUsage(ctx context.Context) []meter.Usage {
	if len(r.WorkerPIDs) > 0 && runtime.GOOS == "linux" {
		return meter.ReadProcessUsage(getShareOf(r, r.WorkerPIDs))
	}
	return meter.ScrapeUsage(ctx, getShareOf(r, r.AdminEndpoints))
}

// getRingEpoch returns the epoch of this shard's first worker, or 0 if it is not known.
func (r *run) getRingEpoch(ctx context.Context) int64 {
	endpoints := getShareOf(r, r.AdminEndpoints)
	if len(endpoints) == 0 {
		return 0
	}
	return int64(meter.ScrapeMetrics(ctx, endpoints[:1])[0][meter.EpochMetric])
}

func (r *run) newS3Session(endpoint *url.URL, attempts int) target.Session {
	config := &target.S3Config{
		AccessKeyID: r.AccessKeyID, SecretAccessKey: r.SecretAccessKey, Region: r.Region, TLS: r.TLS, Attempts: attempts,
	}
	session := target.NewS3Session(config, endpoint)
	r.closers = append(r.closers, session.Close)
	return session
}

func (r *run) newStoreSession() target.Session { return r.newS3Session(r.storeURL, storeAttempts) }

func (r *run) dialNative(ctx context.Context) (*client.Client, error) {
	shared, err := client.Dial(ctx, client.Config{
		Endpoints: r.NativeEndpoints, AccessKeyID: r.AccessKeyID, SecretAccessKey: r.SecretAccessKey, TLS: r.TLS, Zone: r.Zone,
	})
	if err == nil {
		r.closers = append(r.closers, func() { shared.Close() })
	}
	return shared, err
}

// newCallers returns count callers whose requests end with ctx. S3 callers take the endpoints in turn.
func (r *run) newCallers(ctx context.Context, count, callersPerConnection int) (callers []*caller, err error) {
	var shared *client.Client
	nativeCount, s3Count := 0, r.ShardIndex*count
	for index := range count {
		c := &caller{index: index, ctx: ctx}
		if r.Protocol == ProtocolS3 || (r.Protocol == ProtocolBoth && index%2 == 1) {
			c.session = r.newS3Session(r.s3Endpoints[s3Count%len(r.s3Endpoints)], r.Attempts)
			s3Count++
		} else {
			if nativeCount%callersPerConnection == 0 {
				if shared, err = r.dialNative(ctx); err != nil {
					return nil, err
				}
			}
			c.session = target.NewNativeSession(shared)
			nativeCount++
		}
		callers = append(callers, c)
	}
	return callers, nil
}

// newLoad returns this shard's share of the clients, running operation.
func (r *run) newLoad(ctx context.Context, operation workload) (*load, error) {
	_, count := r.getShare(int64(r.Clients))
	callers, err := r.newCallers(ctx, int(count), r.CallersPerConnection)
	return &load{run: r, callers: callers, workload: operation}, err
}

func (r *run) closeSessions() {
	for _, closeSession := range r.closers {
		closeSession()
	}
	r.closers = nil
}

// record counts a wrong answer at any time, and everything else during a measured interval.
func (r *run) record(c *caller, outcome *meter.Outcome, latency time.Duration) {
	r.sampler.Record(c.index, outcome, c.startedAt)
	recorder := r.recorder.Load()
	if recorder != nil && outcome.Operation != meter.Unrecorded {
		recorder.Record(c.index, outcome, latency)
	}
	if r.seriesLog != nil && outcome.Operation != meter.Unrecorded {
		r.seriesLog.Record(c.index, outcome, latency, errors.Is(outcome.Err, target.ErrWrongAnswer))
	}
	if outcome.Err == nil {
		return
	}
	failures := &r.failures
	failures.mu.Lock()
	defer failures.mu.Unlock()
	count := &failures.errorCount
	if errors.Is(outcome.Err, target.ErrWrongAnswer) {
		count = &failures.wrongCount
		failures.totalWrongCount++
		if failures.totalWrongCount <= maxMessages {
			slog.Error("wrong answer", "operation", outcome.Operation, "error", outcome.Err)
		}
	} else if recorder == nil {
		return
	}
	*count++
	if *count <= maxMessages {
		failures.messages = append(failures.messages, fmt.Sprintf("%v: %v", outcome.Operation, outcome.Err))
	}
}

// measure returns the report of body, which the caller emits. phase may be empty.
func (r *run) measure(ctx context.Context, phase string, clientCount int, body func()) (*meter.Report, error) {
	recorder := meter.NewRecorder()
	report, err := r.monitor.Measure(ctx, recorder, func() {
		r.sampler.Start(getElapsed())
		r.recorder.Store(recorder)
		defer r.recorder.Store(nil)
		body()
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	report.Name, report.Target, report.ClientCount = r.name, r.Protocol, clientCount
	r.sampler.AddTotals(report, r.StalenessBound)
	if r.firstEpoch > 0 {
		report.RingChanges = max(r.getRingEpoch(ctx)-r.firstEpoch, 0)
	}
	if phase != "" {
		report.Name += "/" + phase
	}
	failures := &r.failures
	failures.mu.Lock()
	defer failures.mu.Unlock()
	report.WrongAnswers, report.Messages = failures.wrongCount, failures.messages
	failures.wrongCount, failures.errorCount, failures.messages = 0, 0, nil
	return report, nil
}

// measureLoad measures l at the rate of all shards together.
func (r *run) measureLoad(
	ctx context.Context, phase string, l *load, rate float64, duration time.Duration,
) (*meter.Report, error) {
	rate /= float64(r.ShardCount)
	var unsentCount int64
	report, err := r.measure(ctx, phase, len(l.callers), func() { unsentCount = l.runFor(ctx, rate, duration) })
	if err == nil {
		report.OfferedRate, report.Unsent = rate, unsentCount
	}
	return report, err
}

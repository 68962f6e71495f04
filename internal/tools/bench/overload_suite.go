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

// The phases of the overload suite, which are the kinds of store.
const (
	phaseThrottled      = "throttled"
	phaseSaturated      = "saturated"
	phaseSlow           = "slow"
	phaseFewConnections = "few-connections"
	// The store of these has no limit, and the load is twice the workers' capacity. It has only reads: in a mix,
	// the kinds' equal shares favor the rare and expensive operations, so the rate would fall although no work is lost.
	phaseCPU, phaseCPUWithTimeout = "cpu", "cpu-timeout"
)

const (
	// baseLoadShare of the capacity is offered before, during and after the excess.
	baseLoadShare = 0.25
	// The targets are minUsefulShare of the capacity, and a p90 within maxRecoveredRatio of that before the excess.
	minUsefulShare, maxRecoveredRatio = 0.8, 2
)

var overloadSuite = &Scenario{
	Name: "overload", Summary: "Seeded mixes at up to 10 times the capacity of a limited store, and the recovery from them",
	NeedsCluster: true, usesBothClasses: true, run: overloadPattern.run,
	Defaults: newPatternDefaults(dataset.MaxCount, 0, 0, 20, withoutWrites, func(o *Options) {
		o.Phases = []string{phaseThrottled, phaseSaturated, phaseSlow, phaseFewConnections, phaseCPU, phaseCPUWithTimeout}
		o.PrefixCount, o.Clients = 20, 32_768
	}),
}

// overloadPattern measures a mix's capacity in a closed loop and its latency at a base load. It then offers a multiple
// of the capacity for the duration, waits half as long, and measures the latency again.
var overloadPattern = pattern{
	adjust:      func(p *phase, spec *dataset.Spec) { *spec = p.newSparseSpec() },
	newWorkload: func(*phase) workload { return nil },
	drive: func(ctx context.Context, p *phase, _ workload) error {
		o := drawOverload(p)
		return p.runWithStore(ctx, o.limitStore, func() error { return o.drive(ctx) })
	},
}

// overload is one draw of the suite.
type overload struct {
	*phase
	// storeRate is about the number of requests per second that the store serves.
	storeRate, loadFactor float64
	storeLatency          time.Duration
	// clientTimeout is 0 for clients that wait for any answer.
	clientTimeout time.Duration
	// The rest of the operations are reads.
	listShare, syncShare, writeShare float64

	// sequence numbers the operations of all loads, so that none repeats another's path.
	sequence atomic.Int64
	// usefulCount counts the operations that needed the store and succeeded. A sync needs none.
	usefulCount atomic.Int64
}

func drawOverload(p *phase) *overload {
	random := newDraw(object.Path(p.name).Hash(), p.Seed)
	o := &overload{
		phase: p, storeRate: float64(random.nextLogUniform(400, 2000)), loadFactor: float64(2 + random.nextBelow(9)),
		storeLatency:  emulator.DefaultSettings().Latency,
		clientTimeout: []time.Duration{0, 2 * time.Second, 5 * time.Second}[random.nextBelow(3)],
		listShare:     0.4 * random.nextFraction(), syncShare: 0.1 * random.nextFraction(),
		writeShare: 0.3 * random.nextFraction(),
	}
	switch p.name {
	case phaseSlow:
		o.storeLatency = time.Duration(random.nextLogUniform(100, 250)) * time.Millisecond
	case phaseCPU:
		return &overload{phase: p, storeRate: 2000, loadFactor: 2, storeLatency: o.storeLatency}
	case phaseCPUWithTimeout:
		return &overload{phase: p, storeRate: 2000, loadFactor: 2, storeLatency: o.storeLatency, clientTimeout: 2 * time.Second}
	}
	return o
}

func (o *overload) limitStore(s *emulator.Settings) {
	slotCount := int(o.storeRate * o.storeLatency.Seconds())
	s.Latency, s.RequestRate = o.storeLatency, 0
	switch o.name {
	case phaseThrottled:
		s.RequestRate, s.SharedPrefixes = int(o.storeRate), emulator.PrefixList(o.Bucket+"/")
	case phaseCPU, phaseCPUWithTimeout:
	case phaseFewConnections:
		const connectionsPerWorker = 8
		s.MaxConnections = slotCount + connectionsPerWorker*max(len(o.NativeEndpoints), len(o.S3Endpoints))
	default:
		s.MaxConcurrency = slotCount
	}
}

func (o *overload) runOperation(c *caller, _ int64) (outcome meter.Outcome) {
	if o.clientTimeout != 0 {
		parent := c.ctx
		ctx, cancel := context.WithTimeout(parent, o.clientTimeout)
		c.ctx = ctx
		defer func() {
			cancel()
			c.ctx = parent
		}()
	}
	sequence := o.sequence.Add(1)
	random := newDraw(o.shardSeed, sequence)
	switch choice := random.nextFraction(); {
	case choice < o.syncShare:
		synced := o.files.getSubdirectory(random.nextBelow(o.files.dataset.CountDirectories()))
		return meter.Outcome{Operation: meter.Sync, Err: c.session.SyncPrefix(c.ctx, synced.prefix)}
	case choice < o.syncShare+o.listShare:
		outcome = c.listDirectory(o.files.getSubdirectory(random.nextBelow(o.files.dataset.CountDirectories())), nil)
	case choice < o.syncShare+o.listShare+o.writeShare:
		outcome = c.putNewObject(o.files, fmt.Sprint("new/", sequence))
	default:
		outcome = c.readFile(o.files.getFile(random.nextBelow(o.files.count)))
	}
	if outcome.Err == nil {
		o.usefulCount.Add(1)
	}
	return outcome
}

// measureUsefulRate emits a report of the next duration, and returns the useful operations per second of all loads.
func (o *overload) measureUsefulRate(ctx context.Context, name string, duration time.Duration) (float64, error) {

	var usefulCount int64
	report, err := o.measure(ctx, name, o.Clients, func() {
		before := o.usefulCount.Load()
		sleepUntil(ctx, getElapsed()+duration)
		usefulCount = o.usefulCount.Load() - before
	})
	if err != nil {
		return 0, err
	}
	rate := meter.Divide(usefulCount, duration.Seconds())
	report.SetFigure("useful_operations_per_second", rate)
	o.emit(report)
	return rate, nil
}

// measureCapacity uses as many callers as the store serves in half a second.
func (o *overload) measureCapacity(ctx context.Context, callers []*caller) (float64, error) {
	closedLoop := &load{run: o.run, callers: callers[:min(int(o.storeRate/2), len(callers))], workload: o.runOperation}
	defer closedLoop.runInBackground(ctx, 0)()
	sleepUntil(ctx, getElapsed()+o.Duration*3/4)
	return o.measureUsefulRate(ctx, "capacity", o.Duration/4)
}

// measureBaseLoad returns the report of the base load, and the p90 of all its operations.
func (o *overload) measureBaseLoad(ctx context.Context, name string, base *load, rate float64) (*meter.Report, float64, error) {
	report, err := o.measureLoad(ctx, name, base, rate, o.Duration/5)
	if err != nil {
		return nil, 0, err
	}
	var latency meter.Histogram
	for _, counts := range report.Operations {
		latency.Merge(counts.Latency)
	}
	report.SetFigure("p90_ms", latency.GetMilliseconds(90))
	return report, latency.GetMilliseconds(90), nil
}

func (o *overload) drive(ctx context.Context) error {
	baseCount := max(o.Clients/16, 1)
	callers, err := o.newCallers(ctx, o.Clients+2*baseCount, o.CallersPerConnection)
	if err != nil {
		return err
	}
	base, recovering, callers := &load{run: o.run, callers: callers[:baseCount], workload: o.runOperation}, callers[baseCount:2*baseCount], callers[2*baseCount:]
	capacity, err := o.measureCapacity(ctx, callers)
	if err != nil {
		return err
	}
	capacity = max(capacity, 1) // A rate of 0 would be a closed loop.
	before, normalP90, err := o.measureBaseLoad(ctx, "before", base, baseLoadShare*capacity)
	if err != nil {
		return err
	}
	o.emit(before)

	// The clients of the excess keep waiting for their answers after it has ended.
	endAt := getElapsed() + o.Duration
	excess := o.startSideLoad(ctx, callers, o.loadFactor*capacity, func(c *caller, sequence int64) meter.Outcome {
		if c.startedAt >= endAt {
			return meter.Outcome{}
		}
		return o.runOperation(c, sequence)
	})
	defer excess.stop()
	usefulRate, err := o.measureUsefulRate(ctx, "excess", o.Duration)
	if err != nil {
		return err
	}
	recovery := o.startSideLoad(ctx, recovering, baseLoadShare*capacity, o.runOperation)
	sleepUntil(ctx, endAt+o.Duration/2)
	recovery.stop()

	report, p90, err := o.measureBaseLoad(ctx, "after", base, baseLoadShare*capacity)
	if err != nil {
		return err
	}
	report.SetFigure("load_factor", o.loadFactor)
	report.SetFigure("client_timeout_seconds", o.clientTimeout.Seconds())
	report.SetFigure("useful_share_of_capacity", usefulRate/capacity)
	report.SetFigure("p90_ratio", meter.Divide(p90, normalP90))
	o.emitFinalReport(report, usefulRate > minUsefulShare*capacity && p90 <= maxRecoveredRatio*normalP90 &&
		report.Summary.Errors == 0)
	return nil
}

// Package faults starts a cluster, applies an open-loop load, and injects one fault after another. It needs Linux.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// The values of Config.Scenario.
const (
	ScenarioPeak = "peak"
	ScenarioMix  = "mix"
)

const (
	// The default load of ScenarioPeak is proportional to the ring, and is that of the reference run on 72 workers.
	referenceWorkerCount, referenceRate, referenceFiles = 72, 96_000, 100_000_000
	// The load has the target's proportions.
	operationsPerClient, operationsPerWrite, filesPerPrefix, callersPerConnection = 80, 2000, 5_000_000, 32

	// generatorStartTime is for the generator's process to start and add its datasets.
	generatorStartTime = 2 * time.Second
	exitTimeout        = 2 * time.Minute
)

// Config describes a run.
type Config struct {
	// Cluster has this program as its Binary, which runs the emulator. Without a DataDirectory it gets a temporary one.
	Cluster localcluster.Options
	// Binary runs the workers, the gateways and the generator, which has that release's client.
	Binary string
	// WorkerCores and LoadCores, those of the gateways and the generator, are lists for taskset, or empty.
	WorkerCores, LoadCores string
	// WorkerThreadCount is the GOMAXPROCS of each worker.
	WorkerThreadCount int

	Scenario, Protocol string
	GatewayCount       int
	// A Rate or Files of 0 selects the scenario's default.
	Rate, Files        int64
	GeneratorArguments []string

	// WarmUpTime is how long ScenarioMix may take to read its files. Ramp is the length of the phase before Phases.
	WarmUpTime, Ramp time.Duration
	Phases           []meter.Phase
	// RestartInterval is the least time between two drains of a rolling restart.
	RestartInterval time.Duration
	// StopPercent is the share of the time for which a slow worker is stopped.
	StopPercent int
}

// Result has the generator's reports, with the workers' CPU time in every second, and the figures of each phase.
type Result struct {
	Reports []*meter.Report
	Phases  []meter.PhaseFigures
}

// ListFaults returns the names that Config.Phases can have.
func ListFaults() []string { return slices.Sorted(maps.Keys(faultsByName)) }

func (c *Config) validate() error {
	var names []string
	for _, phase := range c.Phases {
		names = append(names, phase.Name)
	}
	switch {
	case len(names) == 0 || c.Ramp < time.Second:
		return fmt.Errorf("--phases has %d elements and --ramp is %v, expected at least one and 1s", len(names), c.Ramp)
	case c.StopPercent < 0 || c.StopPercent > 100:
		return fmt.Errorf("--stop-percent is %d, expected 0 to 100", c.StopPercent)
	case c.GatewayCount < 1 || c.WorkerThreadCount < 1:
		return fmt.Errorf("--gateways is %d and --worker-threads is %d, expected at least 1 of each", c.GatewayCount, c.WorkerThreadCount)
	}
	return errors.Join(bench.CheckNames("--phases", names, ListFaults()),
		bench.CheckNames("--scenario", []string{c.Scenario}, []string{ScenarioPeak, ScenarioMix}),
		bench.CheckNames("--protocol", []string{c.Protocol}, []string{bench.ProtocolNative, bench.ProtocolS3}))
}

// Run returns a result whenever the generator has written one, also with the error of a wrong answer.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	options := config.Cluster
	if options.DataDirectory == "" {
		if options.DataDirectory, err = os.MkdirTemp("", "ringcache-faults-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(options.DataDirectory)
	} else if entries, _ := os.ReadDir(options.DataDirectory); len(entries) > 0 { // Start reports any other error.
		return nil, fmt.Errorf("--output-dir %s is not empty", options.DataDirectory)
	}
	options.ConfigureWorker = func(_ *localcluster.Cluster, worker *localcluster.Worker) {
		worker.Binary, worker.Environment = config.Binary, append(worker.Environment, fmt.Sprint("GOMAXPROCS=", config.WorkerThreadCount))
		worker.PinToCores(config.WorkerCores)
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	defer cluster.Kill()
	var gatewayEndpoints []string
	for config.Protocol == bench.ProtocolS3 && len(gatewayEndpoints) < config.GatewayCount {
		gateway, endpoint, err := cluster.NewGateway(fmt.Sprint("gateway-", len(gatewayEndpoints)))
		if err != nil {
			return nil, err
		}
		config.configureLoadProcess(cluster, gateway)
		defer gateway.Kill()
		if err := gateway.Restart(ctx); err != nil {
			return nil, err
		}
		gatewayEndpoints = append(gatewayEndpoints, endpoint)
	}
	i := &injector{Config: &config, cluster: cluster}
	return i.runTimeline(ctx, gatewayEndpoints, filepath.Join(options.DataDirectory, "result.json.gz"))
}

func (c *Config) configureLoadProcess(cluster *localcluster.Cluster, process *localcluster.Process) {
	process.Binary, process.Environment = c.Binary, cluster.Environment()
	process.PinToCores(c.LoadCores)
}

// listLoadArguments returns the generator's flags for the size of the load.
func (c *Config) listLoadArguments() (arguments []string) {
	rate, files := c.Rate, c.Files
	if c.Scenario == ScenarioPeak {
		workerCount := int64(c.Cluster.WorkerCount)
		rate, files = cmp.Or(rate, referenceRate*workerCount/referenceWorkerCount), cmp.Or(files, referenceFiles*workerCount/referenceWorkerCount)
		arguments = []string{
			fmt.Sprint("--prefixes=", max(files/filesPerPrefix, 1)), fmt.Sprint("--write-rate=", float64(rate)/operationsPerWrite),
			fmt.Sprint("--clients=", max(rate/operationsPerClient, 1)), fmt.Sprint("--callers-per-connection=", callersPerConnection),
		}
	}
	if rate != 0 {
		arguments = append(arguments, fmt.Sprint("--rate=", rate))
	}
	if files != 0 {
		arguments = append(arguments, fmt.Sprint("--files=", files))
	}
	return arguments
}

func (i *injector) runTimeline(ctx context.Context, gatewayEndpoints []string, resultPath string) (*Result, error) {
	start, firstPhase := time.Now().Add(generatorStartTime+time.Second).Truncate(time.Second), meter.Phase{Name: "cold", Duration: i.Ramp}
	if i.Scenario == ScenarioMix {
		start, firstPhase.Name = start.Add(i.WarmUpTime), "ramp"
	}
	var duration time.Duration
	for _, phase := range i.Phases {
		duration += phase.Duration
	}
	generator := i.cluster.NewProcess("generator", slices.Concat([]string{
		"bench", i.Scenario, "--protocol=" + i.Protocol, "--s3-endpoints=" + strings.Join(gatewayEndpoints, ","), "--admin-endpoints=",
		"--start-at=" + start.Format(time.RFC3339Nano), "--ramp=" + i.Ramp.String(), "--duration=" + duration.String(), "--result-file=" + resultPath,
	}, i.listLoadArguments(), i.GeneratorArguments)...)
	i.configureLoadProcess(i.cluster, generator)
	if err := generator.Start(); err != nil {
		return nil, err
	}
	defer generator.Kill()
	loadContext, cancel := context.WithCancel(ctx)
	defer cancel()
	samples := make(chan []cpuSample, 1)
	go func() { samples <- sampleCPU(loadContext, i.listProcessIDs) }()
	go func() {
		<-generator.Exited()
		cancel()
	}()
	phases, err := i.injectFaults(loadContext, start, firstPhase)
	if loadContext.Err() == nil && err != nil {
		return nil, err
	}
	_ = clock.Sleep(loadContext, phases[len(phases)-1].Duration+exitTimeout) // The generator's exit ends it.
	generator.Kill()
	if err = generator.Wait(); err != nil {
		err = fmt.Errorf("the generator failed: %w; its output ends with:\n%s", err, generator.ReadLogTail(2048))
	}
	reports, readErr := meter.MergeFiles([]string{resultPath})
	if readErr != nil || ctx.Err() != nil {
		return nil, cmp.Or(ctx.Err(), err, readErr)
	}
	addCPUTimes(reports, <-samples)
	result := &Result{reports, meter.SummarizePhases(reports, start, phases)}
	return result, errors.Join(err, i.checkLiveWorkers(), meter.WriteResultFile(resultPath, reports))
}

// injectFaults returns the phases that have begun. A fault that outlasts its phase takes that time from the next one.
func (i *injector) injectFaults(ctx context.Context, start time.Time, firstPhase meter.Phase) ([]meter.Phase, error) {
	phases, end := []meter.Phase{firstPhase}, start.Add(firstPhase.Duration)
	for _, phase := range i.Phases {
		if err := errors.Join(clock.Sleep(ctx, time.Until(end)), i.checkLiveWorkers()); err != nil {
			return phases, err
		}
		phases[len(phases)-1].Duration = time.Since(start)
		phases, start, end = append(phases, phase), time.Now(), end.Add(phase.Duration)
		slog.Info("starting a phase", "name", phase.Name, "duration", phase.Duration)
		if err := faultsByName[phase.Name](i, ctx, end); err != nil {
			return phases, fmt.Errorf("phase %s: %w", phase.Name, err)
		}
	}
	return phases, nil
}

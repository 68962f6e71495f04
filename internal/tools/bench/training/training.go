// Package training measures what accelerators wait for: training data, a checkpoint's save and reload, and a model.
// It starts a new cluster for each workload and interface, and verifies every byte. It needs Linux.
package training

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// Interfaces are the values of Config.Interfaces.
var Interfaces = []string{rank.InterfaceStore, rank.InterfaceNative, rank.InterfaceS3, rank.InterfaceMount, rank.InterfacePython}

// Config describes a run.
type Config struct {
	Workloads, Interfaces []string
	// Scale multiplies the number of steps, the checkpoint's size and the model's layers.
	Scale float64
	Seed  int64
	// Cluster has this program as its Binary, which runs the emulator and the ranks. The clients are in its first zone.
	Cluster localcluster.Options
	UsesTLS bool
	// Binary runs the workers, the gateway and the mount. RankBinary, unless it is empty, runs the native ranks.
	Binary, RankBinary string
	// Python is the interpreter. PythonPath, unless it is empty, is the directory that has the package.
	Python, PythonPath string
	// WorkerCores and ClientCores are lists for taskset, or empty.
	WorkerCores, ClientCores string
	// ScratchDirectory holds the workers' and the clients' files, and StoreDirectory the emulator's.
	ScratchDirectory, StoreDirectory string
}

// Run passes a report of each phase to emit. It stops at the first error or wrong byte.
func Run(ctx context.Context, config Config, emit func(*Report)) error {
	if err := config.validate(ctx); err != nil {
		return err
	}
	for _, w := range workloads {
		if !slices.Contains(config.Workloads, w.name) {
			continue
		}
		if err := config.runWorkload(ctx, w, emit); err != nil {
			return err
		}
	}
	return nil
}

// runWorkload starts the clusters of all interfaces together, because the first ring of an earlier release takes 12 s.
func (c *Config) runWorkload(ctx context.Context, w workload, emit func(*Report)) error {
	workloadPlan, err := w.makePlan(parameters{name: w.name, scale: c.Scale, seed: c.Seed})
	if err != nil {
		return err
	}
	checker, cases := newVerifier(workloadPlan.data), []*testCase{}
	var group errgroup.Group
	for _, interfaceName := range c.Interfaces {
		current := &testCase{Config: c, plan: workloadPlan, verifier: checker, workloadName: w.name, interfaceName: interfaceName}
		defer current.stop()
		cases = append(cases, current)
		group.Go(func() error { return current.start(ctx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, current := range cases {
		if err := current.run(ctx, emit); err != nil {
			return fmt.Errorf("%s through %s: %w", w.name, current.interfaceName, err)
		}
		current.stop()
	}
	return nil
}

func (c *Config) validate(ctx context.Context) error {
	if !(c.Scale > 0 && c.Scale <= 1000) {
		return fmt.Errorf("--scale is %v, expected more than 0 and at most 1000", c.Scale)
	}
	if err := errors.Join(
		bench.CheckNames("--workloads", c.Workloads, ListWorkloads()), bench.CheckNames("--interfaces", c.Interfaces, Interfaces),
	); err != nil {
		return err
	}
	if !slices.Contains(c.Interfaces, rank.InterfacePython) {
		return nil
	}
	command := exec.CommandContext(ctx, c.Python, "-P", "-c", "import ringcache")
	if c.PythonPath != "" {
		command.Env = append(os.Environ(), "PYTHONPATH="+c.PythonPath)
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("--python %s cannot import ringcache: install it, set --python-path, or omit python from --interfaces: %w\n%s",
			c.Python, err, output)
	}
	return nil
}

// testCase is one workload through one interface.
type testCase struct {
	*Config
	plan
	verifier                    *verifier
	workloadName, interfaceName string
	directory, storeDirectory   string
	cluster                     *localcluster.Cluster
}

func (c *testCase) run(ctx context.Context, emit func(*Report)) error {
	for _, p := range c.phases {
		if p.name == phaseWarm && c.interfaceName == rank.InterfaceStore {
			continue
		}
		report, err := c.runPhase(ctx, &host{Config: c.Config, cluster: c.cluster, directory: filepath.Join(c.directory, p.name)}, &p)
		if err != nil {
			return fmt.Errorf("phase %s: %w", p.name, err)
		}
		emit(report)
	}
	return nil
}

// stop may be called more than once, and after a failed start.
func (c *testCase) stop() {
	if c.cluster != nil {
		c.cluster.Kill()
	}
	os.RemoveAll(c.directory)
	os.RemoveAll(c.storeDirectory)
}

func (c *testCase) start(ctx context.Context) (err error) {
	if c.directory, err = os.MkdirTemp(c.ScratchDirectory, "ringcache-training-"); err != nil {
		return err
	}
	if c.storeDirectory, err = os.MkdirTemp(c.StoreDirectory, "ringcache-training-"); err != nil {
		return err
	}
	options := c.Cluster
	options.DataDirectory = c.directory
	options.EmulatorArguments = slices.Concat([]string{"--data-dir=" + c.storeDirectory}, options.EmulatorArguments)
	if c.data != nil {
		options.Datasets = []string{c.data.String()}
	}
	options.ConfigureWorker = func(_ *localcluster.Cluster, worker *localcluster.Worker) {
		worker.Binary = c.Binary
		worker.PinToCores(c.WorkerCores)
	}
	if c.UsesTLS {
		if err := options.EnableTLS(); err != nil {
			return err
		}
	}
	c.cluster, err = localcluster.Start(ctx, options)
	return err
}

func (c *testCase) runPhase(ctx context.Context, h *host, p *phase) (*Report, error) {
	if err := os.Mkdir(h.directory, 0o700); err != nil {
		return nil, err
	}
	defer h.stop()
	if err := h.start(ctx, c.interfaceName, p); err != nil {
		return nil, err
	}
	before, beforeErr := readCounters(ctx, h)
	result, err := p.execute(ctx, h.connections)
	if err != nil {
		return nil, err
	}
	after, afterErr := readCounters(ctx, h)
	if err := errors.Join(beforeErr, afterErr, c.verifier.verifyPhase(p, result)); err != nil {
		return nil, err
	}
	report := newReport(p, result, before, after)
	report.Workload, report.Interface, report.UsesTLS = c.workloadName, c.interfaceName, c.UsesTLS
	return report, nil
}

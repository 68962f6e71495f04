// Package localcluster runs the store emulator and workers as child processes on loopback.
package localcluster

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/clock"
)

// The names that every local cluster uses.
const (
	DefaultBucket = "sample"
	ControlBucket = "ringcache-control"
	Region        = "us-east-1"
)

// Options configures a Cluster.
type Options struct {
	// Binary is the path of the ringcache executable.
	Binary        string
	WorkerCount   int
	DataDirectory string
	// ZoneCount puts worker i in zone i modulo ZoneCount. 0 means one zone.
	ZoneCount int
	// BasePort is the emulator's port, and worker i uses three ports from BasePort + 10(i+1). 0 selects free ports.
	BasePort int
	// Datasets are specifications of procedural datasets. They are added to those of earlier clusters in
	// DataDirectory. If there are none, a new directory gets DefaultDatasets.
	Datasets, DefaultDatasets []string
	// ExternalStore replaces the emulator. It must already have DefaultBucket and ControlBucket.
	ExternalStore *ExternalStore
	// WaitsForStoreLease makes the first ring on a new emulator wait for a store lease, as on any other store.
	WaitsForStoreLease bool
	// EmulatorArguments and WorkerArguments follow the cluster's own flags, so they override them.
	EmulatorArguments, WorkerArguments []string
	// ClientEnvironment has further NAME=value pairs for Cluster.Environment.
	ClientEnvironment []string
	// Logger, if it is not nil, receives the last log lines of each process that stays unready.
	Logger *slog.Logger
	// ConfigureWorker, if it is not nil, may change a worker before its first start.
	ConfigureWorker func(cluster *Cluster, worker *Worker)
}

// ExternalStore is an S3 server that the caller runs.
type ExternalStore struct {
	Endpoint, AccessKeyID, Secret string
}

// Worker is one worker process. Its addresses stay the same across restarts.
type Worker struct {
	*Process
	Index, ZoneIndex int
	DataDirectory    string
	// NativeAddress is a host:port. S3Endpoint and AdminEndpoint are URLs.
	NativeAddress, S3Endpoint, AdminEndpoint string
}

// Cluster is a running store and its workers.
type Cluster struct {
	// Emulator is nil with an external store.
	Emulator              *Process
	Workers               []*Worker
	StoreEndpoint, Bucket string
	// AccessKeyID and Secret are valid for the store and the workers.
	AccessKeyID, Secret string
	Datasets            []string

	options Options
	// isStoreNew is true while Start runs on an emulator that it has created.
	isStoreNew bool
	mu         sync.Mutex // guards locks and the writing of cluster.env
	locks      []io.Closer
}

// Start returns once every worker serves and cluster.env is written. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.WorkerCount < 1 {
		return nil, fmt.Errorf("--workers is %d, expected at least 1", options.WorkerCount)
	}
	if options.ZoneCount < 0 {
		return nil, fmt.Errorf("--zones is %d, expected at least 1", options.ZoneCount)
	}
	if lastPort := options.BasePort + portStride*(options.WorkerCount+1); options.BasePort < 0 || lastPort > 1<<16 {
		return nil, fmt.Errorf("--base-port %d with --workers %d needs ports outside 1 to 65535",
			options.BasePort, options.WorkerCount)
	}
	c := &Cluster{options: options, Bucket: DefaultBucket}
	if err := c.start(ctx); err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	state, err := c.openDataDirectory()
	if err != nil {
		return err
	}
	if store := c.options.ExternalStore; store != nil {
		c.StoreEndpoint, c.AccessKeyID, c.Secret = store.Endpoint, store.AccessKeyID, store.Secret
	} else if err := c.startEmulator(ctx, state); err != nil {
		return err
	}
	c.isStoreNew = state.isNew && c.usesOwnEmulator() && !c.options.WaitsForStoreLease
	for range c.options.WorkerCount {
		if _, err := c.AddWorker(); err != nil {
			return err
		}
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := c.removeNewStoreFiles(); err != nil {
		return err
	}
	return c.WriteEnvironment()
}

// NewProcess returns a ringcache process, not yet started, that has the cluster's credentials and log directory.
func (c *Cluster) NewProcess(name string, arguments ...string) *Process {
	return &Process{
		Name:        name,
		Binary:      c.options.Binary,
		Arguments:   arguments,
		Environment: c.getCredentialEnvironment(),
		LogPath:     filepath.Join(c.options.DataDirectory, "logs", name+".log"),
		logger:      c.options.Logger,
	}
}

func (c *Cluster) startEmulator(ctx context.Context, state savedState) error {
	port, err := c.allocatePorts(0)
	if err != nil {
		return err
	}
	c.Datasets = c.options.Datasets
	if len(c.Datasets) == 0 && state.isNew {
		c.Datasets = c.options.DefaultDatasets
	}
	c.StoreEndpoint, c.AccessKeyID, c.Secret = "http://"+formatAddress(port), state.AccessKeyID, state.Secret
	arguments := []string{"emulator", "--listen", formatAddress(port), "--data-dir", filepath.Join(c.options.DataDirectory, "store"),
		"--bucket", c.Bucket, "--bucket", ControlBucket, "--control-bucket", ControlBucket}
	arguments = slices.Concat(arguments, c.options.EmulatorArguments)
	c.Emulator = c.NewProcess("emulator", slices.Clone(arguments)...)
	for _, dataset := range c.Datasets {
		c.Emulator.Arguments = append(c.Emulator.Arguments, "--dataset", dataset)
	}
	c.Emulator.ReadyURL = c.StoreEndpoint + "/_emulator/stats"
	if err := c.Emulator.Restart(ctx); err != nil {
		return err
	}
	// The datasets are stored now. A restart that added them again would undo their replacements.
	c.Emulator.Arguments = arguments
	return c.saveState(state)
}

// AddWorker starts one more worker and does not wait until it is ready. It must not run beside another method of c.
func (c *Cluster) AddWorker() (*Worker, error) {
	index := len(c.Workers)
	port, err := c.allocatePorts(index + 1)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("worker-%d", index)
	worker := &Worker{
		Index:         index,
		ZoneIndex:     index % max(c.options.ZoneCount, 1),
		DataDirectory: filepath.Join(c.options.DataDirectory, name),
		S3Endpoint:    "http://" + formatAddress(port),
		NativeAddress: formatAddress(port + 1),
		AdminEndpoint: "http://" + formatAddress(port+2),
	}
	worker.Process = c.NewProcess(name, slices.Concat([]string{"worker", "--id", name, "--data-dir", worker.DataDirectory,
		"--store-endpoint", c.StoreEndpoint, "--control", "s3://" + ControlBucket + "/",
		"--s3-listen", formatAddress(port), "--native-listen", worker.NativeAddress, "--admin-listen", formatAddress(port + 2),
	}, c.options.WorkerArguments)...)
	if c.options.ZoneCount > 1 {
		worker.Environment = append(worker.Environment, "RINGCACHE_ZONE="+GetZoneName(worker.ZoneIndex))
	}
	worker.ReadyURL = worker.AdminEndpoint + "/readyz"
	if c.options.ConfigureWorker != nil {
		c.options.ConfigureWorker(c, worker)
	}
	if err := c.writeNewStoreFile(worker); err != nil {
		return nil, err
	}
	c.Workers = append(c.Workers, worker)
	return worker, worker.Start()
}

// GetZoneName returns the name of a zone of a cluster that has several.
func GetZoneName(zoneIndex int) string { return fmt.Sprintf("zone-%d", zoneIndex) }

// WaitUntilReady waits until every worker is ready, and fails if one is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, worker := range c.Workers {
		group.Go(func() error { return worker.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

func (c *Cluster) mapWorkers(getField func(*Worker) string) []string {
	fields := make([]string, len(c.Workers))
	for index, worker := range c.Workers {
		fields[index] = getField(worker)
	}
	return fields
}

// NativeAddresses returns the native host:port of every worker.
func (c *Cluster) NativeAddresses() []string {
	return c.mapWorkers(func(w *Worker) string { return w.NativeAddress })
}

// S3Endpoints returns the S3 URL of every worker.
func (c *Cluster) S3Endpoints() []string {
	return c.mapWorkers(func(w *Worker) string { return w.S3Endpoint })
}

// AdminEndpoints returns the admin URL of every worker.
func (c *Cluster) AdminEndpoints() []string {
	return c.mapWorkers(func(w *Worker) string { return w.AdminEndpoint })
}

// Processes returns the workers' processes, then the emulator's.
func (c *Cluster) Processes() []*Process {
	var processes []*Process
	for _, worker := range c.Workers {
		processes = append(processes, worker.Process)
	}
	if c.Emulator != nil {
		processes = append(processes, c.Emulator)
	}
	return processes
}

// Supervise restarts each process restartDelay after it exits and rewrites cluster.env, until ctx ends.
func (c *Cluster) Supervise(ctx context.Context, restartDelay time.Duration, logger *slog.Logger) {
	var group sync.WaitGroup
	for _, process := range c.Processes() {
		group.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-process.Exited():
				}
				logger.Warn("process exited", "name", process.Name, "error", process.Wait(), "restart_delay",
					restartDelay, "log", process.LogPath)
				if clock.Sleep(ctx, restartDelay) != nil {
					return
				}
				err := process.Restart(ctx)
				if err == nil {
					err = c.WriteEnvironment()
				}
				if err == nil {
					logger.Info("process restarted", "name", process.Name, "pid", process.PID())
				} else if ctx.Err() == nil {
					logger.Error("restart failed", "name", process.Name, "error", err)
				}
			}
		})
	}
	group.Wait()
}

// Stop drains the workers until ctx ends, then kills every process. The emulator has synced what it acknowledged.
func (c *Cluster) Stop(ctx context.Context) {
	var group sync.WaitGroup
	for _, worker := range c.Workers {
		group.Go(func() { _ = worker.Stop(ctx) })
	}
	group.Wait()
	c.Kill()
}

// Kill kills every process and releases the ports and the data directory.
func (c *Cluster) Kill() {
	for _, process := range c.Processes() {
		process.Kill()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, lock := range c.locks {
		_ = lock.Close()
	}
	c.locks = nil
}

// SetBinary selects the executable of the processes that are created from now on.
func (c *Cluster) SetBinary(binary string) { c.options.Binary = binary }

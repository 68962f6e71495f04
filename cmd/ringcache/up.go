package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

const (
	defaultStalenessBound = 30 * time.Second
	upStopTimeout         = 3 * time.Second
)

var sampleDatasets = []string{"prefix=train/,count=10000,size=4KiB-256KiB", "prefix=shards/,count=16,size=64MiB"}

type upFlags struct {
	options                      localcluster.Options
	restartDelay, stalenessBound time.Duration
	store                        emulator.Settings
	memoryLimit, diskLimit       config.ByteSize
}

func newUpCommand() *cobra.Command {
	f := &upFlags{options: localcluster.Options{DefaultDatasets: sampleDatasets}, store: emulator.DefaultSettings()}
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a store emulator and workers on this machine",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.IntVar(&f.options.WorkerCount, "workers", 3, "worker `count`")
	flags.IntVar(&f.options.ZoneCount, "zones", 1, "`count` of zones; worker i is in zone i modulo this")
	flags.StringVar(&f.options.DataDirectory, "data-dir", ".ringcache",
		"`directory` of all state; a later run finds the same objects")
	flags.IntVar(&f.options.BasePort, "base-port", 9400, "first `port`; the cluster uses 10 ports per process from here")
	flags.StringArrayVar(&f.options.Datasets, "dataset", nil,
		"procedural dataset `spec`, such as prefix=big/,count=5000000,size=4KiB; repeatable (default: a sample, in a new --data-dir)")
	flags.DurationVar(&f.restartDelay, "restart-delay", 5*time.Second, "delay before a process that exited is restarted")
	flags.DurationVar(&f.stalenessBound, "staleness-bound", defaultStalenessBound,
		"longest time that a direct write to the store stays invisible")
	flags.Var(&f.memoryLimit, "memory-limit",
		"memory of each worker (default: an equal share of half the machine's, at most 8GiB)")
	flags.Var(&f.diskLimit, "disk-limit",
		"disk tier of each worker; 0 disables it (default: an equal share of half the free space, at most 4GiB)")
	f.store.AddFlags(flags)
	flags.StringArrayVar(&f.options.WorkerArguments, "worker-flag", nil,
		"`flag` passed to every worker, such as --log-level=debug; repeatable")
	flags.StringArrayVar(&f.options.EmulatorArguments, "emulator-flag", nil, "`flag` passed to the emulator; repeatable")
	return command
}

// completeOptions fills in the options that depend on the machine.
func (f *upFlags) completeOptions(command *cobra.Command) (err error) {
	options := &f.options
	inheritedAuthority := os.Getenv("RINGCACHE_TLS_CA")
	if err := localcluster.UnsetClientEnvironment(); err != nil {
		return err
	}
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	if options.DataDirectory, err = filepath.Abs(options.DataDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(options.DataDirectory, 0o700); err != nil {
		return err
	}
	getShare := func(total config.ByteSize) config.ByteSize {
		return total / 2 / config.ByteSize(max(options.WorkerCount, 1)) &^ (1<<20 - 1)
	}
	if !command.Flags().Changed("memory-limit") {
		total, err := getMachineMemory()
		if err != nil {
			return err
		}
		f.memoryLimit = min(max(getShare(total), minMemoryLimit), 8<<30)
	}
	if !command.Flags().Changed("disk-limit") {
		free, err := getFreeDiskSpace(options.DataDirectory)
		if err != nil {
			return err
		}
		f.diskLimit = min(getShare(free), 4<<30)
	}
	if path := command.Flag(config.FileFlag).Value.String(); path != "" {
		if path, err = filepath.Abs(path); err != nil {
			return err
		}
		argument := "--" + config.FileFlag + "=" + path
		options.WorkerArguments = slices.Insert(options.WorkerArguments, 0, argument)
		options.EmulatorArguments = slices.Insert(options.EmulatorArguments, 0, argument)
	}
	for _, spec := range options.Datasets {
		options.EmulatorArguments = append(options.EmulatorArguments, "--dataset="+spec)
	}
	workerFlags, emulatorFlags := resolveFlags("worker", options.WorkerArguments), resolveFlags("emulator", options.EmulatorArguments)
	options.WorkerArguments = append(omitOverriddenDefaults(command.Flags(), workerFlags, []string{
		"--memory-limit=" + f.memoryLimit.String(), "--disk-limit=" + f.diskLimit.String(), "--staleness-bound=" + f.stalenessBound.String(),
	}), options.WorkerArguments...)
	options.EmulatorArguments = append(omitOverriddenDefaults(command.Flags(), emulatorFlags, f.store.Arguments()), options.EmulatorArguments...)
	// Whatever their source, the datasets go through the cluster, which omits them when it restarts the emulator.
	options.Datasets = selectDatasets(emulatorFlags.Lookup("dataset").Value.(pflag.SliceValue).GetSlice())
	options.EmulatorArguments = append(options.EmulatorArguments, "--dataset=")
	usesTLS := workerFlags.Lookup("tls-cert").Value.String() != ""
	path := workerFlags.Lookup("tls-ca").Value.String()
	if usesTLS && !workerFlags.Changed("tls-ca") && inheritedAuthority != "" {
		// A value that equals that of an earlier cluster.env can also be the user's own, so it only yields to other sources.
		path, options.WorkerArguments = inheritedAuthority, append(options.WorkerArguments, "--tls-ca="+inheritedAuthority)
	}
	if usesTLS && path != "" {
		if path, err = filepath.Abs(path); err != nil {
			return err
		}
		options.ClientEnvironment = []string{"RINGCACHE_TLS_CA=" + path, "AWS_CA_BUNDLE=" + path}
	} else if usesTLS {
		options.ClientEnvironment = []string{"RINGCACHE_TLS=true"}
	}
	options.ConfigureWorker = func(_ *localcluster.Cluster, worker *localcluster.Worker) {
		if options.WorkerCount > runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
			// Idle scheduler threads of many runtimes would spin on the few cores.
			worker.Environment = append(worker.Environment, "GOMAXPROCS=2")
		}
		if usesTLS {
			worker.S3Endpoint = strings.Replace(worker.S3Endpoint, "http:", "https:", 1)
		} else {
			// It is meant for the clients of another cluster. A worker would take it for its own --tls-ca.
			worker.Environment = append(worker.Environment, "RINGCACHE_TLS_CA=")
		}
	}
	return nil
}

// resolveFlags returns the flags that the subcommand name gets from arguments, the environment and its configuration file.
// The process itself reports invalid settings.
func resolveFlags(name string, arguments []string) *pflag.FlagSet {
	command, _, _ := newRootCommand().Find([]string{name})
	if command.ParseFlags(arguments) == nil {
		_ = config.Apply(command)
	}
	return command.Flags()
}

// omitOverriddenDefaults removes each --name=value from arguments that is only a default in own, and is set in child.
func omitOverriddenDefaults(own, child *pflag.FlagSet, arguments []string) []string {
	return slices.DeleteFunc(arguments, func(argument string) bool {
		name, _, _ := strings.Cut(strings.TrimPrefix(argument, "--"), "=")
		return !own.Changed(name) && child.Changed(name)
	})
}

func (f *upFlags) run(command *cobra.Command) error {
	if err := f.completeOptions(command); err != nil {
		return err
	}
	f.options.Logger = slog.Default()
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	program := shellescape.Quote(os.Args[0])
	if isStartedByGoRun() {
		program = "go run ./cmd/ringcache"
		go cancelWhenParentExits(ctx, cancel)
	}
	slog.Info("starting", "workers", f.options.WorkerCount, "logs", filepath.Join(f.options.DataDirectory, "logs"))
	cluster, err := localcluster.Start(ctx, f.options)
	if ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.Background(), upStopTimeout)
		defer cancel()
		cluster.Stop(ctx)
	}()
	if err := printNextSteps(command, cluster, program); err != nil {
		return err
	}
	cluster.Supervise(ctx, f.restartDelay, slog.Default())
	return nil
}

func isStartedByGoRun() bool {
	parent, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", os.Getppid()))
	return filepath.Base(parent) == "go"
}

// cancelWhenParentExits stops the cluster with `go run`, which dies of SIGTERM without forwarding it.
func cancelWhenParentExits(ctx context.Context, cancel func()) {
	for parent := os.Getppid(); os.Getppid() == parent && ctx.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
	}
	cancel()
}

func printNextSteps(command *cobra.Command, cluster *localcluster.Cluster, program string) error {
	record := map[string]any{
		"environment_file": cluster.EnvironmentPath(), "bucket": cluster.Bucket, "datasets": cluster.Datasets,
		"store_endpoint": cluster.StoreEndpoint, "s3_endpoints": cluster.S3Endpoints(), "endpoints": cluster.NativeAddresses(),
	}
	return printResult(command, record, `ringcache is up.
  workers   %[1]d, the first with S3 at %[2]s
  store     emulator at %[3]s
  datasets  %[4]s

In another terminal, try:
  source %[5]s
  %[6]s ls s3://%[7]s/
  echo hello | %[6]s cp - s3://%[7]s/hello.txt
  %[6]s cat s3://%[7]s/hello.txt
  %[6]s status
  aws s3 ls s3://%[7]s/

Ctrl-C stops the cluster.`, len(cluster.Workers), cluster.Workers[0].S3Endpoint, cluster.StoreEndpoint,
		cmp.Or(strings.Join(cluster.Datasets, "\n            "), "those of earlier runs"),
		shellescape.Quote(cluster.EnvironmentPath()), program, cluster.Bucket)
}

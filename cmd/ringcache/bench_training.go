package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/tools/bench/training"
	"github.com/loxbridge/ringcache/internal/tools/bench/training/rank"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func newTrainingCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "training",
		Short: "Start clusters, and time training steps, a checkpoint and model loads through each interface",
		Args:  cobra.NoArgs,
	}
	settings := training.Config{Cluster: localcluster.Options{WorkerCount: 6, ZoneCount: 3}}
	flags := command.Flags()
	completeCluster := addBenchClusterFlags(flags, &settings.Cluster, &settings.Binary, 2<<30, 2<<30)
	flags.Var(config.NewStringList(&settings.Workloads, training.ListWorkloads()...), "workloads", "`names` of the workloads")
	flags.Var(config.NewStringList(&settings.Interfaces, training.Interfaces...), "interfaces",
		"`names` of the interfaces; store has no cache, and s3 goes through a gateway")
	flags.Float64Var(&settings.Scale, "scale", 1, "`factor` for the number of steps and the sizes of the checkpoint and the model")
	flags.Int64Var(&settings.Seed, "seed", 1, "seed of the data and of the order of samples")
	flags.BoolVar(&settings.UsesTLS, "tls", false, "use TLS on every connection to a worker")
	flags.StringVar(&settings.RankBinary, "rank-binary", "", "`program` of the native ranks, built with the Go client of --binary")
	flags.StringVar(&settings.Python, "python", "python3", "Python `interpreter`")
	flags.StringVar(&settings.PythonPath, "python-path", "", "`directory` that has the Python package (default: the installed one)")
	flags.StringVar(&settings.WorkerCores, "worker-cores", "", "`list` of the workers' cores, such as 0-3 (default: all)")
	flags.StringVar(&settings.ClientCores, "client-cores", "", "`list` of the cores of the ranks, the gateway and the mount (default: all)")
	flags.StringVar(&settings.ScratchDirectory, "scratch-dir", os.TempDir(), "`directory` for the workers' and the clients' files")
	flags.StringVar(&settings.StoreDirectory, "store-dir", "/dev/shm", "`directory` for the emulator's files")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeCluster(); err != nil {
			return err
		}
		var printErr error
		printHeader := sync.OnceFunc(func() { _, printErr = fmt.Fprintln(command.OutOrStdout(), training.TableHeader) })
		err := training.Run(command.Context(), settings, func(report *training.Report) {
			if !isJSONOutput(command) {
				printHeader()
			}
			printErr = cmp.Or(printErr, printResult(command, report, "%s", report.FormatRow()))
		})
		return errors.Join(err, printErr)
	}
	command.AddCommand(&cobra.Command{
		Use: "rank CONFIG", Short: "Do the I/O of one simulated accelerator", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return rank.Run(command.Context(), arguments[0])
		},
	})
	return command
}

// addBenchClusterFlags adds the flags of a benchmark that starts its own cluster, with the values in options as
// defaults. The returned function completes options and binary after the flags are parsed.
func addBenchClusterFlags(
	flags *pflag.FlagSet, options *localcluster.Options, binary *string, memoryLimit, diskLimit config.ByteSize,
) func() error {
	flags.StringVar(binary, "binary", "", "ringcache `program` under test, such as another release's (default: this one)")
	flags.IntVar(&options.WorkerCount, "workers", options.WorkerCount, "worker `count`")
	flags.IntVar(&options.ZoneCount, "zones", options.ZoneCount, "`count` of zones; worker i is in zone i modulo this")
	flags.Var(&memoryLimit, "memory-limit", "memory of each worker")
	flags.Var(&diskLimit, "disk-limit", "disk tier of each worker; 0 disables it")
	flags.StringArrayVar(&options.WorkerArguments, "worker-flag", nil, "`flag` passed to every worker; repeatable")
	flags.StringArrayVar(&options.EmulatorArguments, "emulator-flag", nil, "`flag` passed to the emulator; repeatable")
	return func() (err error) {
		options.WorkerArguments = append([]string{"--memory-limit=" + memoryLimit.String(), "--disk-limit=" + diskLimit.String()},
			options.WorkerArguments...)
		options.Binary, err = os.Executable()
		*binary = cmp.Or(*binary, options.Binary)
		return errors.Join(err, localcluster.UnsetClientEnvironment())
	}
}

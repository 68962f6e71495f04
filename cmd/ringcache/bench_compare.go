package main

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/compare"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
)

func newCompareCommand() *cobra.Command {
	command := newComparisonCommand(bench.Scenarios[0])
	command.Use, command.Short = "compare", "Start ringcache, nginx and Varnish on the same cores, and run a scenario on each in turn"
	for _, scenario := range bench.Scenarios {
		if !scenario.NeedsCluster {
			command.AddCommand(newComparisonCommand(scenario))
		}
	}
	return command
}

func newComparisonCommand(scenario *bench.Scenario) *cobra.Command {
	command := &cobra.Command{Use: scenario.Name, Short: scenario.Summary, Args: cobra.NoArgs}
	settings, flags := compare.Config{Scenario: scenario, Options: scenario.Defaults, CacheSize: 8 << 30}, command.Flags()
	// A server that is bound by the store has no rate that keeps the latency target, so the default is a closed loop,
	// and its clients back off as an SDK does.
	settings.Options.Attempts = 10
	if !scenario.IsListing {
		settings.Options.Rate = 0
	}
	addScenarioFlags(flags, &settings.Options)
	flags.Var(config.NewStringList(&settings.Servers, compare.ServerNative, compare.ServerS3, compare.ServerNginx, compare.ServerVarnish), "servers",
		"`names` in the order of a round: native and s3 (ringcache), nginx, varnish, store")
	flags.IntVar(&settings.Rounds, "rounds", 3, "number of runs of each server")
	flags.BoolVar(&settings.ArePeersCold, "cold-peers", false,
		"warm up only ringcache; fair if no file returns to a peer within 30 s, since a revalidation then costs what a miss does")
	flags.IntVar(&settings.WorkerCount, "workers", 1, "number of ringcache workers, which share the server cores")
	flags.StringArrayVar(&settings.WorkerArguments, "worker-flag", nil, "`flag` for every worker; repeatable")
	flags.IntVar(&settings.ServerCoreCount, "server-cores", 0,
		"number of cores for the server (default: a quarter of those available)")
	flags.Var((*config.ByteSize)(&settings.CacheSize), "cache-size", "memory of each server")
	flags.StringVar(&settings.DataDirectory, "scratch-dir", os.TempDir(),
		"`directory` for ringcache's and the emulator's temporary files")
	flags.StringVar(&settings.PeerDirectory, "peer-dir", "/dev/shm", "`directory` for nginx's cache and Varnish's log")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if settings.Binary, err = os.Executable(); err != nil {
			return err
		}
		defer holdBallast()()
		var printErr error
		result, err := compare.Run(command.Context(), settings, func(report *meter.Report) {
			printErr = cmp.Or(printErr, printReport(command, report))
		})
		if err != nil {
			return err
		}
		return errors.Join(printErr, printResult(command, result, "%s", result.FormatTable()))
	}
	return command
}

package main

import (
	"errors"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/faults"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func newFaultsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "faults",
		Short: "Start a cluster, and kill, restart and slow down its workers under load",
		Args:  cobra.NoArgs,
	}
	settings := faults.Config{Cluster: localcluster.Options{WorkerCount: 12, ZoneCount: 3}}
	flags := command.Flags()
	completeCluster := addBenchClusterFlags(flags, &settings.Cluster, &settings.Binary, 1400<<20, 0)
	var phases []string
	flags.Var(config.NewStringList(&phases, "steady:15s", "tenth:12s", "rejoin:12s", "zone:25s", "rejoin:15s", "rolling:25s", "slow:20s"),
		"phases", "`list` of FAULT:DURATION; the faults are "+strings.Join(faults.ListFaults(), ", "))
	flags.StringVar(&settings.Scenario, "scenario", faults.ScenarioPeak, "`name` of the load: peak or mix")
	flags.StringVar(&settings.Protocol, "protocol", bench.ProtocolNative, "`protocol` of the clients: native, or s3 through gateways")
	flags.IntVar(&settings.GatewayCount, "gateways", 4, "gateway `count` for --protocol s3")
	flags.Int64Var(&settings.Rate, "rate", 0, "operations per second (default: that of the mix, or 1,333 per worker for peak)")
	flags.Int64Var(&settings.Files, "files", 0, "number of files (default: that of the mix, or 1.39 million per worker for peak)")
	flags.StringArrayVar(&settings.GeneratorArguments, "generator-flag", nil, "`flag` passed to bench peak or bench mix; repeatable")
	flags.DurationVar(&settings.WarmUpTime, "warm-up-time", 45*time.Second, "time that the mix is given to read its files once")
	flags.DurationVar(&settings.Ramp, "ramp", 35*time.Second, "time under load before --phases; for peak, the cold start")
	flags.DurationVar(&settings.RestartInterval, "restart-interval", 2*time.Second, "least time between the drains of rolling")
	flags.IntVar(&settings.StopPercent, "stop-percent", 96, "milliseconds of every 100 for which slow stops a worker")
	flags.IntVar(&settings.WorkerThreadCount, "worker-threads", 3, "GOMAXPROCS of each worker")
	flags.StringVar(&settings.WorkerCores, "worker-cores", "", "`list` of the workers' cores, such as 0-21 (default: all)")
	flags.StringVar(&settings.LoadCores, "load-cores", "", "`list` of the cores of the generator and the gateways (default: all)")
	flags.IntVar(&settings.Cluster.BasePort, "base-port", 0, "first `port` of the cluster, which uses 10 per process (default: free ports)")
	flags.StringVar(&settings.Cluster.DataDirectory, "output-dir", "",
		"empty `directory` that keeps the logs, cluster.env, and result.json.gz for bench merge (default: a temporary one)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		settings.Phases, err = meter.ParsePhases(phases)
		if err := errors.Join(err, completeCluster()); err != nil {
			return err
		}
		result, err := faults.Run(command.Context(), settings)
		if result == nil {
			return err
		}
		for _, report := range result.Reports {
			for _, message := range report.Messages {
				slog.Warn("an operation failed", "report", report.Name, "error", message)
			}
		}
		return errors.Join(err, printPhases(command, result.Phases))
	}
	return command
}

func printPhases(command *cobra.Command, figures []meter.PhaseFigures) error {
	return printResult(command, map[string]any{"phases": figures}, "%s", meter.FormatPhases(figures))
}

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/tools/bench"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

func newBenchCommand() *cobra.Command {
	command := newScenarioCommand(bench.Scenarios[0])
	command.Use, command.Short = "bench", "Benchmark a cluster, verifying every answer"
	command.Long = command.Short + ".\n\nWithout a subcommand it runs the mix. It needs the store emulator, to which it adds its datasets."
	for _, scenario := range bench.Scenarios {
		command.AddCommand(newScenarioCommand(scenario))
	}
	command.AddCommand(newMergeCommand(), newCompareCommand(), newTrainingCommand(), newFaultsCommand())
	return command
}

func newScenarioCommand(scenario *bench.Scenario) *cobra.Command {
	command := &cobra.Command{Use: scenario.Name, Short: scenario.Summary, Args: cobra.NoArgs}
	options, environment, flags := scenario.Defaults, bench.Environment{}, command.Flags()
	connection := addClientFlags(command)
	addScenarioFlags(flags, &options)
	flags.StringVar(&options.Protocol, "protocol", options.Protocol, "`protocol` of the clients: native, s3 or both")
	flags.Var(config.NewStringList(&environment.S3Endpoints), "s3-endpoints", "`URLs` of the S3 servers under test")
	flags.StringVar(&environment.StoreEndpoint, "store-endpoint", "", "`URL` of the store emulator")
	flags.StringVar(&environment.Bucket, "bucket", "", "`bucket` for the datasets")
	flags.IntSliceVar(&environment.WorkerPIDs, "worker-pids", nil,
		"process `IDs` whose CPU time is counted, with their children's")
	flags.Var(config.NewStringList(&environment.AdminEndpoints), "admin-endpoints",
		"workers' admin `URLs`, for their CPU time if there are no --worker-pids")
	flags.DurationVar(&environment.StalenessBound, "staleness-bound", defaultStalenessBound,
		"age from which an invisible direct write is a wrong answer")
	flags.BoolVar(&environment.IsTTLCache, "ttl-cache", false,
		"the server promises only the staleness bound, so all writes go straight to the store")
	flags.StringVar(&options.RunID, "run-id", "", "`name` in the datasets' prefixes (default: a new one)")
	resultPath := flags.String("result-file", "",
		"`file` for bench merge; adds the ramp, and the workers' CPU and ring epoch by second")
	var seriesPath string
	var rateStepTexts []string
	if scenario.IsShardable {
		flags.IntVar(&options.ShardIndex, "shard-index", 0, "index of this generator process, from 0")
		flags.IntVar(&options.ShardCount, "shard-count", 1,
			"number of generator processes, which share --files, --rate and --clients")
		flags.TimeVar(&options.StartAt, "start-at", time.Time{}, []string{time.RFC3339},
			"RFC 3339 `time` at which the ramp starts, after every warm-up")
		flags.StringVar(&seriesPath, "series-file", "", "`file` that gets a line of JSON as each second after --start-at ends")
		flags.Var(config.NewStringList(&rateStepTexts), "rate-steps",
			"`list` of DURATION:FRACTION; from that long after --start-at, only that fraction of --rate is offered")
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		environment.NativeEndpoints, environment.Region = connection.endpoints, cmp.Or(os.Getenv("AWS_REGION"),
			localcluster.Region)
		environment.Zone = connection.zone
		if environment.StoreEndpoint != "" { // Otherwise the missing endpoint is the clearer error.
			if environment.AccessKeyID, environment.SecretAccessKey, err = config.LoadCredentials(command.Context()); err != nil {
				return err
			}
		}
		if environment.TLS, err = connection.loadTLS(); err != nil {
			return err
		}
		var reports []*meter.Report
		saveReports := func() error {
			if *resultPath == "" {
				return nil
			}
			return meter.WriteResultFile(*resultPath, reports)
		}
		if _, err := os.Stat(filepath.Dir(*resultPath)); err != nil {
			return fmt.Errorf("--result-file: %w", err)
		}
		options.HasTimeline = *resultPath != ""
		if options.RateSteps, err = bench.ParseRateSteps(rateStepTexts); err != nil {
			return err
		}
		if seriesPath != "" {
			file, err := os.Create(seriesPath)
			if err != nil {
				return fmt.Errorf("--series-file: %w", err)
			}
			defer file.Close()
			options.SeriesOutput = file
		}
		defer holdBallast()()
		var printErr error
		err = bench.Run(command.Context(), scenario, environment, options, func(report *meter.Report) {
			reports = append(reports, report)
			printErr = cmp.Or(printErr, printReport(command, report), saveReports())
		})
		return errors.Join(err, printErr)
	}
	return command
}

// addScenarioFlags adds the flags that size a scenario, with the values in options as defaults.
func addScenarioFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.Int64Var(&options.Seed, "seed", options.Seed, "seed of the data and of the order of operations")
	flags.Int64Var(&options.Files, "files", options.Files, "number of files in the working set")
	flags.Int64Var(&options.DatasetFiles, "dataset-files", options.DatasetFiles,
		"number of files in the dataset, if it is larger than the working set")
	flags.Var((*config.ByteSize)(&options.FileSize), "file-size", "size of a file; in the mix, of the largest small file")
	flags.Int64Var(&options.FanOut, "fanout", options.FanOut, "entries per directory, or 0 for one flat directory")
	flags.StringVar((*string)(&options.Naming), "naming", string(options.Naming),
		"`kind` of file names: sequential, hashed or clustered")
	if options.PrefixCount > 0 {
		flags.Int64Var(&options.PrefixCount, "prefixes", options.PrefixCount, "number of top-level prefixes of each dataset")
	}
	if options.Phases != nil {
		flags.Var(config.NewStringList(&options.Phases, options.Phases...), "phases", "`names` of the phases to run")
	}
	flags.Float64Var(&options.Rate, "rate", options.Rate, "operations per second, or 0 for a closed loop")
	flags.Float64Var(&options.WriteRate, "write-rate", options.WriteRate, "writes per second, in addition to --rate")
	flags.IntVar(&options.Clients, "clients", options.Clients, "number of concurrent clients; over S3, each has a connection")
	flags.IntVar(&options.CallersPerConnection, "callers-per-connection", options.CallersPerConnection,
		"number of clients that share native connections")
	flags.IntVar(&options.Attempts, "attempts", options.Attempts,
		"most attempts of an S3 request that is answered with 503 SlowDown")
	flags.BoolVar(&options.IsWarm, "warm-up", options.IsWarm, "load the working set first, with the store's throttle lifted")
	flags.DurationVar(&options.Ramp, "ramp", options.Ramp, "time under load before the measurement")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measurement")
	flags.DurationVar(&options.SearchStep, "search-step", 0,
		"search from --rate, in steps of this length, for the highest rate that keeps p99 under 5 ms")
}

func printReport(command *cobra.Command, report *meter.Report) error {
	return printResult(command, report, "%s", report.FormatTable())
}

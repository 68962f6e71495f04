package main

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

type emulatorFlags struct {
	config                   emulator.Config
	address, controlBucket   string
	datasets, shardAddresses []string
}

func newEmulatorCommand() *cobra.Command {
	f := &emulatorFlags{config: emulator.Config{Settings: emulator.DefaultSettings()}}
	command := &cobra.Command{
		Use:   "emulator",
		Short: "Run a stand-in for S3, with its latency, limits and faults",
		Long:  "Run a stand-in for S3, with its latency, limits and faults.\n\nIt accepts the key pair in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.address, "listen", "127.0.0.1:9400", "`address` of the S3 endpoint")
	flags.StringVar(&f.config.DataDirectory, "data-dir", ".ringcache/store", "`directory` of the objects")
	flags.StringArrayVar(&f.config.Buckets, "bucket", []string{"ringcache"},
		"`name` of a bucket to create; repeatable; the first holds the datasets that name none")
	flags.StringVar(&f.controlBucket, "control-bucket", emulator.DefaultControl.Bucket(),
		"`name` of the bucket whose requests are counted apart")
	flags.StringArrayVar(&f.datasets, "dataset", nil,
		"procedural dataset `spec`, such as prefix=big/,count=5000000,size=4KiB; repeatable; an empty one cancels those before it")
	flags.BoolVar(&f.config.AllowAnonymousReads, "anonymous-reads", false,
		"accept unsigned reads, for HTTP caches that cannot sign")
	flags.Var(&f.config.Storage.Shard, "shard", "run one shard of a scaled-out store, which serves frontends instead of S3")
	flags.Var(config.NewStringList(&f.shardAddresses), "shards",
		"run a stateless S3 frontend of the shards at these `addresses`, in index order")
	f.config.Settings.AddFlags(flags)
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "shard" || flag.Name == "dataset" || strings.HasPrefix(flag.Name, "store-") {
			command.MarkFlagsMutuallyExclusive("shards", flag.Name) // The shards hold the data and the settings.
		}
	})
	return command
}

// selectDatasets returns the values of --dataset after the last empty one.
func selectDatasets(values []string) []string {
	for index, value := range slices.Backward(values) {
		if value == "" {
			return values[index+1:]
		}
	}
	return values
}

func (f *emulatorFlags) newServer(ctx context.Context) (server emulator.Server, err error) {
	if f.config.Keys, err = config.LoadKeyring(ctx, ""); err != nil {
		return nil, err
	}
	if len(f.shardAddresses) > 0 {
		return emulator.NewFrontend(ctx, emulator.FrontendConfig{
			ShardAddresses: f.shardAddresses, Key: slices.Collect(maps.Values(f.config.Keys))[0],
			AllowAnonymousReads: f.config.AllowAnonymousReads, Logger: slog.Default(),
			MaxShardDelay: emulator.DefaultMaxShardDelay, Control: object.NewPath(f.controlBucket, ""),
		})
	}
	for _, text := range selectDatasets(f.datasets) {
		spec, err := dataset.ParseSpec(text)
		if err != nil {
			return nil, err
		}
		f.config.Datasets = append(f.config.Datasets, spec)
	}
	f.config.Control, f.config.Logger = object.NewPath(f.controlBucket, ""), slog.Default()
	slog.Info("opening the store", "data_directory", f.config.DataDirectory)
	return emulator.New(f.config)
}

func (f *emulatorFlags) run(command *cobra.Command) (err error) {
	defer holdBallast()()
	instance, err := f.newServer(command.Context())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, instance.Close()) }()
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return err
	}
	slog.Info("emulator is serving", "address", listener.Addr())
	served := make(chan error, 1)
	go func() { served <- instance.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-command.Context().Done():
		return nil
	}
}

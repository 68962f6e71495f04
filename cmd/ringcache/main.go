// Command ringcache runs the workers, the store emulator, the gateway and the mount, and is the cluster's client.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		printError(os.Stderr, err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "ringcache",
		Short: "A masterless read cache in front of an S3-style object store",
		Long: "A masterless read cache in front of an S3-style object store.\n\n" +
			"Every flag can also be set by an environment variable (--data-dir is RINGCACHE_DATA_DIR) or in the --config file.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := config.Apply(command); err != nil {
				return err
			}
			return configureLogger(command)
		},
	}
	flags := root.PersistentFlags()
	flags.String(config.FileFlag, "", "TOML `file` whose keys are flag names")
	flags.Bool("json", false, "print JSON, one value per line")
	flags.String("log-level", "info", "lowest `level` logged: debug, info, warn or error")
	flags.String("log-format", "text", "`format` of the log on standard error: text or json")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	root.AddCommand(
		newUpCommand(), newWorkerCommand(), newGatewayCommand(), newEmulatorCommand(), newSidecarCommand(),
		newMountCommand(), newMountWriteBackCommand(), newCSICommand(),
		newLsCommand(), newStatCommand(), newCatCommand(), newCpCommand(), newRmCommand(), newTrashCommand(), newSyncCommand(),
		newPreloadCommand(), newPinCommand(), newUnpinCommand(), newEvictCommand(), newPolicyCommand(),
		newStatusCommand(), newTopCommand(), newDrainCommand(), newConfirmStoppedCommand(), newBenchCommand(), newVerifyCommand(), newVersionCommand(),
	)
	return root
}

// configureLogger sets the logger that slog.Default returns.
func configureLogger(command *cobra.Command) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(command.Flag("log-level").Value.String())); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format := command.Flag("log-format").Value.String(); format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(command.ErrOrStderr(), options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}

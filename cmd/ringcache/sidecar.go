package main

import (
	"context"
	"errors"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/sidecar"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

func newSidecarCommand() *cobra.Command {
	command := &cobra.Command{
		Use:    "sidecar",
		Short:  "Serve the Python process that started this command",
		Hidden: true,
		Args:   cobra.NoArgs,
	}
	flags := addReaderFlags(command)
	protocolVersion := command.Flags().Int("protocol-version", 1, "the caller's version of the sidecar protocol")
	command.RunE = func(*cobra.Command, []string) error {
		socket, err := net.FileConn(os.Stdin)
		control, isUnixSocket := socket.(*net.UnixConn)
		if !isUnixSocket {
			return errors.Join(errors.New("standard input is not a Unix socket"), err)
		}
		// Terminals and job schedulers signal every process of a job, whose handler may still write a checkpoint.
		signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer holdBallast()()
		return sidecar.Serve(control, *protocolVersion, flags.connect, func(ctx context.Context, path object.Path, version object.Fingerprint, since time.Time) bool {
			// Only a deletion that would otherwise be refused asks this, so the connection is not kept.
			settings, err := flags.loadSettings(ctx)
			if err != nil {
				return false
			}
			cluster, err := settings.dialRouter(ctx, 0)
			if err != nil {
				return false
			}
			defer cluster.Close()
			return writethrough.Cluster{Router: cluster}.WasWrittenSince(ctx, path, version, since)
		})
	}
	return command
}

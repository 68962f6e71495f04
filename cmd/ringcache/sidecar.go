package main

import (
	"errors"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/sidecar"
)

func newSidecarCommand() *cobra.Command {
	command := &cobra.Command{
		Use:    "sidecar",
		Short:  "Serve the Python process that started this command",
		Hidden: true,
		Args:   cobra.NoArgs,
	}
	flags := addReaderFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		control, err := openInputSocket()
		if err != nil {
			return err
		}
		// Terminals and job schedulers signal every process of a job, whose handler may still write a checkpoint.
		signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer holdBallast()()
		return sidecar.Serve(control, flags.connect)
	}
	return command
}

func openInputSocket() (*net.UnixConn, error) {
	socket, err := net.FileConn(os.Stdin)
	if connection, isUnixSocket := socket.(*net.UnixConn); isUnixSocket {
		return connection, nil
	}
	return nil, errors.Join(errors.New("standard input is not a Unix socket"), err)
}

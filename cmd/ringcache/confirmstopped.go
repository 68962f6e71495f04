package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

func newConfirmStoppedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-stopped",
		Short: "Let a new ring serve without waiting for the outage lease of earlier workers",
		Long: "Confirm that every earlier worker of this cluster has stopped, unless it is in the current ring. That ring then serves\n" +
			"after 10 s instead of --outage-lease. An earlier worker that still runs can return old versions.",
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := flags.loadSettings(command.Context())
		if err != nil {
			return err
		}
		errs := []error{errors.New("no worker in --endpoints has accepted the confirmation")}
		for _, address := range settings.endpoints {
			worker := native.NewRemote(address, settings.getDialConfig())
			err := admin.ConfirmStopped(command.Context(), worker)
			if worker.Close(); err == nil {
				return printResult(command, map[string]any{"confirmed_at": address}, "confirmed at %s", address)
			}
			errs = append(errs, err)
		}
		return errors.Join(errs...)
	}
	return command
}

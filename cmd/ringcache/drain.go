package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/worker/admin"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain WORKER",
		Short: "Take a worker out of the ring without failing a request",
		Long: "Take a worker out of the ring without failing a request. WORKER is its ID or its native host:port.\n" +
			"The command returns when the worker can be stopped. The worker stays out until it is restarted.",
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := flags.loadSettings(command.Context())
		if err != nil {
			return err
		}
		address, err := findWorkerAddress(command.Context(), settings, arguments[0])
		if err != nil {
			return err
		}
		worker := native.NewRemote(address, settings.getDialConfig())
		defer worker.Close()
		result, err := admin.Drain(command.Context(), worker)
		if err != nil {
			return fmt.Errorf("drain %s: %w", address, err)
		}
		format := "%s has left the ring and can be stopped"
		if result.IsRemovalUnconfirmed {
			format = "%s can be stopped, but has not seen its removal from the ring: other workers take its paths once they reach the store"
		}
		record := map[string]any{"drained": address, "is_removal_confirmed": !result.IsRemovalUnconfirmed}
		return printResult(command, record, format, quoteIfUnsafe(arguments[0]))
	}
	return command
}

// findWorkerAddress looks for the worker in the ring, and then among the endpoints, where a drained one still answers.
func findWorkerAddress(ctx context.Context, settings clientSettings, name string) (string, error) {
	if _, _, err := net.SplitHostPort(name); err == nil {
		return name, nil
	}
	dialContext, cancel := context.WithTimeout(ctx, statusTimeout) // Dial would wait for a drained endpoint to join the ring.
	defer cancel()
	cluster, ringErr := settings.dialRouter(dialContext, 0)
	if ringErr == nil {
		defer cluster.Close()
		members := cluster.Ring().Members
		if index := slices.IndexFunc(members, func(member ring.Member) bool { return member.ID == name }); index >= 0 {
			return members[index].Address, nil
		}
	}
	for _, worker := range collectWorkerRecords(ctx, settings, settings.endpoints) {
		if worker.Status != nil && worker.ID == name {
			return worker.Address, nil
		}
	}
	return "", errors.Join(fmt.Errorf("no worker in the ring or in --endpoints has the ID %q", name), ringErr)
}

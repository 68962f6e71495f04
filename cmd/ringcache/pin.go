package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func newPinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pin [s3://BUCKET/PREFIX]...",
		Short: "Preload prefixes and keep them cached, or list the pins",
		Long: "Exempt everything under the prefixes from eviction, objects written later included, and preload it. It needs a pin grant. " +
			"If the preload fails, the pin stays. Without a prefix, list the pins.",
	}
	skipsPreload := command.Flags().Bool("no-preload", false, "keep only what is cached or read later")
	return runWithSelection(command, true, func(cluster *router.Router, selection preload.Selection) error {
		if len(selection.Prefixes) == 0 {
			pins, err := preload.ListPins(command.Context(), cluster)
			return errors.Join(err, printPrefixes(command, pins, ""))
		}
		if err := preload.SetPinned(command.Context(), cluster, selection.Prefixes, true); err != nil {
			return err
		}
		if *skipsPreload {
			return printPrefixes(command, selection.Prefixes, "pinned ")
		}
		// Only the owners in the whole ring pin blocks, and each zone copies them from there.
		return runPreload(command, cluster, selection, "", "pinned")
	})
}

func newUnpinCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "unpin s3://BUCKET/PREFIX...", Short: "Remove pins; the objects stay cached until they are evicted",
	}
	return runWithSelection(command, true, func(cluster *router.Router, selection preload.Selection) error {
		if len(selection.Prefixes) == 0 {
			return errors.New("expected at least one s3:// prefix, or --from-file")
		}
		pins, err := preload.ListPins(command.Context(), cluster)
		if err != nil {
			return err
		}
		if err := preload.SetPinned(command.Context(), cluster, selection.Prefixes, false); err != nil {
			return err
		}
		var errs []error
		for _, prefix := range selection.Prefixes {
			if slices.Contains(pins, prefix) {
				errs = append(errs, printPrefixes(command, []object.Path{prefix}, "unpinned "))
			} else {
				errs = append(errs, wrapPathError(prefix,
					errors.New("no pin has exactly this prefix: `ringcache pin` lists them")))
			}
		}
		return errors.Join(errs...)
	})
}

func printPrefixes(command *cobra.Command, prefixes []object.Path, label string) error {
	for _, prefix := range prefixes {
		if err := printResult(command, map[string]string{"prefix": config.FormatRemotePath(prefix)}, "%s%s",
			label, formatPath(prefix)); err != nil {
			return err
		}
	}
	return nil
}

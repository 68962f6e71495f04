package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

// runWithSelection adds the flags that select objects to command, and makes it call run with a connected router.
// If isPrefixOnly is true, every path is a prefix and the selection may be empty.
func runWithSelection(
	command *cobra.Command, isPrefixOnly bool, run func(*router.Router, preload.Selection) error,
) *cobra.Command {
	flags, isRecursive := addClientFlags(command), isPrefixOnly
	listName := command.Flags().String("from-file", "", "`file` with one s3:// path on each line, or /dev/stdin")
	if !isPrefixOnly {
		command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "treat each path as a prefix")
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		paths, err := parseRemotePaths(arguments)
		if err == nil && *listName != "" {
			var listed []object.Path
			listed, err = config.ReadPathList(*listName)
			paths = append(paths, listed...)
		}
		if err != nil {
			return err
		}
		if len(paths) == 0 && !isPrefixOnly {
			return errors.New("expected at least one s3:// path, or --from-file")
		}
		var selection preload.Selection
		for _, path := range paths {
			if isRecursive || strings.HasSuffix(string(path), "/") {
				selection.Prefixes = append(selection.Prefixes, path)
			} else {
				selection.Paths = append(selection.Paths, path)
			}
		}
		return flags.runWithRouter(command.Context(), func(cluster *router.Router) error { return run(cluster, selection) })
	}
	return command
}

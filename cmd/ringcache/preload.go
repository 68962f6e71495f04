package main

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/preload"
	"github.com/loxbridge/ringcache/internal/router"
	"github.com/loxbridge/ringcache/internal/transfer"
)

func newPreloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preload [s3://BUCKET/KEY | s3://BUCKET/PREFIX/]...",
		Short: "Have the workers cache objects",
		Long: "Have the workers cache objects. A path that ends in a slash is a prefix. The command fails unless everything is cached " +
			"when it ends. Running it again fetches only what is missing.",
	}
	return runWithSelection(command, false, func(cluster *router.Router, selection preload.Selection) error {
		return runPreload(command, cluster, selection, "cached")
	})
}

// runWithSelection adds the flags that select objects to command, and makes it call run with a connected router.
// If isPrefixOnly is true, every path is a prefix and the selection may be empty.
func runWithSelection(command *cobra.Command, isPrefixOnly bool, run func(*router.Router, preload.Selection) error) *cobra.Command {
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
		settings, err := flags.loadSettings(command.Context())
		if err != nil {
			return err
		}
		cluster, err := settings.dialRouter(command.Context(), 0)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(cluster, selection)
	}
	return command
}

type failureRecord struct {
	Path  string `json:"path"`
	Error string `json:"error"`
}

func runPreload(command *cobra.Command, cluster *router.Router, selection preload.Selection, verb string) error {
	startedAt, loader, failures := time.Now(), &preload.Loader{Workers: cluster}, []failureRecord{}
	errorOutput, stopProgress := startProgress(command, func() transfer.Totals { return transfer.Totals(loader.GetProgress()) })
	loader.OnFailure = func(path object.Path, err error) {
		if printError(errorOutput, wrapPathError(path, err)); isJSONOutput(command) {
			failures = append(failures, failureRecord{config.FormatRemotePath(path), err.Error()})
		}
	}
	err := loader.Load(command.Context(), selection)
	stopProgress()
	progress, elapsed := loader.GetProgress(), time.Since(startedAt)
	if err != nil && progress.DoneCount == 0 && !isJSONOutput(command) {
		return err
	}
	record := map[string]any{"objects": progress.DoneCount, "bytes": progress.DoneBytes, "failures": failures, "is_complete": err == nil, "seconds": elapsed.Seconds()}
	return errors.Join(err, printResult(command, record, "%s %s in %s", verb, formatAmount(progress.DoneCount, progress.DoneBytes), elapsed.Round(time.Millisecond)))
}

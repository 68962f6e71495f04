package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func newPreloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "preload [s3://BUCKET/KEY | s3://BUCKET/PREFIX/]...",
		Short: "Have the workers cache objects",
		Long: "Have the workers cache objects. A path that ends in a slash is a prefix. The command fails unless everything is cached " +
			"when it ends. Running it again fetches only what is missing.",
	}
	return runWithSelection(command, false, func(cluster *router.Router, selection preload.Selection) error {
		return runPreload(command, cluster, selection, cluster.Zone(), "cached")
	})
}

type failureRecord struct {
	Path  string `json:"path"`
	Error string `json:"error"`
}

func runPreload(command *cobra.Command, cluster *router.Router, selection preload.Selection, zone, verb string) error {
	startedAt, loader, failures := time.Now(), &preload.Loader{Workers: cluster, Zone: zone}, []failureRecord{}
	errorOutput, stopProgress := startProgress(command, func() transfer.Totals { return transfer.Totals(loader.GetProgress()) })
	loader.OnFailure = func(path object.Path, err error) {
		printError(errorOutput, wrapPathError(path, err))
		if isJSONOutput(command) {
			failures = append(failures, failureRecord{config.FormatRemotePath(path), err.Error()})
		}
	}
	err := loader.Load(command.Context(), selection)
	stopProgress()
	progress, elapsed := loader.GetProgress(), time.Since(startedAt)
	if err != nil && progress.DoneCount == 0 && !isJSONOutput(command) {
		return err
	}
	record := map[string]any{
		"objects": progress.DoneCount, "bytes": progress.DoneBytes, "failures": failures, "is_complete": err == nil,
		"seconds": elapsed.Seconds(),
	}
	return errors.Join(err, printResult(command, record, "%s %s in %s",
		verb, formatAmount(progress.DoneCount, progress.DoneBytes), elapsed.Round(time.Millisecond)))
}

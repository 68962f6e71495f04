package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/transfer"
)

func addParallelFlag(command *cobra.Command) *int {
	return command.Flags().Int("parallel", 64, "`count` of small objects in flight; a large object counts as 16")
}

// runBatch runs the tasks that submit adds, with a progress bar on a terminal, and prints each failure and a summary.
func runBatch(command *cobra.Command, c *client.Client, parallelism int, verb string, submit func(*transfer.Batch)) error {
	if parallelism < 1 {
		return fmt.Errorf("--parallel is %d, expected at least 1", parallelism)
	}
	startedAt, errorOutput := time.Now(), command.ErrOrStderr()
	batch := transfer.NewBatch(command.Context(), c, parallelism, func(err error) { printError(errorOutput, err) })
	errorOutput, stopProgress := startProgress(command, batch.GetTotals)
	submit(batch)
	err := batch.Wait()
	stopProgress()
	totals, elapsed := batch.GetTotals(), time.Since(startedAt)
	if err != nil && totals.DoneCount == 0 && !isJSONOutput(command) {
		return err
	}
	record := map[string]any{
		"objects": totals.DoneCount, "bytes": totals.DoneBytes, "failures": totals.FailureCount, "seconds": elapsed.Seconds(),
	}
	return errors.Join(err, printResult(command, record, "%s %s in %s",
		verb, formatAmount(totals.DoneCount, totals.DoneBytes), elapsed.Round(time.Millisecond)))
}

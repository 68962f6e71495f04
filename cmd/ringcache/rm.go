package main

import (
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

func newRmCommand() *cobra.Command {
	command := &cobra.Command{Use: "rm s3://BUCKET/KEY...", Short: "Delete objects", Args: cobra.MinimumNArgs(1)}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "delete every object under each path, taken as a directory")
	// --permanent saves the copies, and their time. It is off because a direct write that nobody has read is then lost. Use it to erase
	// data, or for data that can be recomputed. See journal/trash.md.
	isPermanent := command.Flags().Bool("permanent", false, "keep no copy in the trash, even of a version that no client has read")
	parallelism := addParallelFlag(command)
	return runWithRemotePaths(command, func(c *client.Client, paths []object.Path) error {
		options := transfer.DeleteOptions{IsRecursive: *isRecursive}
		if *isPermanent {
			options.Retention = client.RetainNothing
		}
		return runBatch(command, c, *parallelism, "deleted", func(batch *transfer.Batch) {
			for _, path := range paths {
				batch.Delete(path, options)
			}
		})
	})
}

package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

func init() { registerCommand(newCatCommand) }

func newCatCommand() *cobra.Command {
	command := &cobra.Command{Use: "cat s3://BUCKET/KEY...", Short: "Write objects to standard output", Args: cobra.MinimumNArgs(1)}
	return runWithRemotePaths(command, func(c *client.Client, paths []object.Path) error {
		return writeObjects(command, c, paths)
	})
}

func writeObjects(command *cobra.Command, c *client.Client, paths []object.Path) error {
	enlargePipe(os.Stdout)
	for _, path := range paths {
		file, err := c.Open(command.Context(), path)
		if err == nil {
			_, err = io.Copy(command.OutOrStdout(), file)
			_ = file.Close()
		}
		if err != nil {
			return wrapPathError(path, err)
		}
	}
	return nil
}

package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/transfer"
)

var urlPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

// isStandardOutput reports whether name, such as /dev/stdout, is the file that the summary would be printed to.
func isStandardOutput(name string) bool {
	info, err := os.Stat(name)
	outputInfo, outputErr := os.Stdout.Stat()
	return err == nil && outputErr == nil && os.SameFile(info, outputInfo)
}

func newCpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cp SOURCE... DESTINATION",
		Short: "Copy files to, from or within the store",
		Long: "Copy files to, from or within the store. Remote paths are s3://BUCKET/KEY, and - is standard input or output.\n" +
			"With --recursive, the contents of each SOURCE directory go under DESTINATION.",
		Args: cobra.MinimumNArgs(2),
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "copy directories")
	// --cached saves the store requests that follow a sync. It is off because the copy can then be as old as the staleness bound, and
	// stays so. Use it where many hosts download the same files. See journal/changes-up-to-0.1.0.md.
	isCached := command.Flags().Bool("cached", false,
		"do not sync the sources first, and so possibly miss recent direct writes")
	parallelism := addParallelFlag(command)
	return runWithClient(command, func(c *client.Client, arguments []string) error {
		for _, argument := range arguments {
			if urlPattern.MatchString(argument) && !config.IsRemotePath(argument) {
				return fmt.Errorf("%q has an unknown scheme: expected s3://BUCKET/KEY or a local path", argument)
			}
		}
		sources, destination := arguments[:len(arguments)-1], arguments[len(arguments)-1]
		switch {
		case *isRecursive && slices.Contains(arguments, "-"):
			return errors.New("--recursive cannot be used with standard input or output")
		case destination == "-", !*isRecursive && isStandardOutput(destination):
			paths, err := parseRemotePaths(sources)
			for _, path := range paths {
				if err == nil && !*isCached {
					err = wrapPathError(path, c.Sync(command.Context(), path))
				}
			}
			if err != nil {
				return err
			}
			return writeObjects(command, c, paths)
		case !config.IsRemotePath(destination) &&
			slices.ContainsFunc(sources, func(s string) bool { return !config.IsRemotePath(s) }):
			return errors.New("SOURCE and DESTINATION are both local: expected s3://BUCKET/KEY for one of them")
		case len(sources) > 1 && !strings.HasSuffix(destination, "/"):
			destination += "/"
		}
		if slices.Contains(sources, "-") {
			enlargePipe(os.Stdin)
		}
		return runBatch(command, c, *parallelism, "copied", func(batch *transfer.Batch) {
			batch.Copy(sources, destination, transfer.CopyOptions{IsRecursive: *isRecursive, IsCached: *isCached})
		})
	})
}

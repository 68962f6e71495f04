package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is also in python/pyproject.toml, and a test compares the two. scripts/release.sh names its archives by it.
const releaseVersion = "0.2.0"

// getRevision returns the commit of the build, or "" if the build has not recorded it.
func getRevision() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return setting.Value
			}
		}
	}
	return ""
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			record := map[string]string{"version": releaseVersion, "revision": getRevision(), "go": runtime.Version(), "platform": platform}
			return printResult(command, record, "ringcache %s (%s, %s)", releaseVersion, runtime.Version(), platform)
		},
	}
}

package main

import (
	"cmp"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in a release build.
var releaseVersion string

func getVersion() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(releaseVersion, info.Main.Version)
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			record := map[string]string{"version": getVersion(), "go": runtime.Version(), "platform": platform}
			return printResult(command, record, "ringcache %s (%s, %s)", getVersion(), runtime.Version(), platform)
		},
	}
}

package main

import (
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/preload"
	"github.com/loxbridge/ringcache/internal/router"
)

func printPrefixStatus(command *cobra.Command, cluster *router.Router, prefix object.Path) error {
	usage, err := preload.GetUsage(command.Context(), cluster, prefix)
	if err != nil {
		return err
	}
	record := struct {
		Prefix string `json:"prefix"`
		preload.Usage
	}{config.FormatRemotePath(prefix), usage}
	return printResult(command, record, "%s: %s cached; in memory %s, on disk %s, pinned %s", formatPath(prefix), formatAmount(usage.ObjectCount, usage.Bytes),
		humanize.IBytes(uint64(usage.MemoryBytes)), humanize.IBytes(uint64(usage.DiskBytes)), humanize.IBytes(uint64(usage.PinnedBytes)))
}

func formatAmount(objectCount, byteCount int64) string {
	return english.Plural(int(objectCount), "object", "") + " (" + humanize.IBytes(uint64(byteCount)) + ")"
}

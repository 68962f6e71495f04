package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/worker/preload"
)

func newEvictCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evict [s3://BUCKET/KEY | s3://BUCKET/PREFIX/]...",
		Short: "Remove objects from the cache, not from the store",
		Long:  "Remove objects from the cache, not from the store. A path that ends in a slash is a prefix. It needs write access.",
	}
	return runWithSelection(command, false, func(cluster *router.Router, selection preload.Selection) error {
		usage, err := preload.Evict(command.Context(), cluster, selection)
		if err != nil {
			return err
		}
		evictedBytes := usage.Bytes + usage.CopyBytes - usage.PinnedBytes
		err = printResult(command, map[string]int64{"bytes": evictedBytes, "pinned_bytes": usage.PinnedBytes},
			"evicted %s", humanize.IBytes(uint64(evictedBytes)))
		if err == nil && usage.PinnedBytes > 0 {
			err = fmt.Errorf("%s are pinned and stay cached: `ringcache pin` lists the pins, and `ringcache unpin` removes one", humanize.IBytes(uint64(usage.PinnedBytes)))
		}
		return err
	})
}

package blockcache

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// erasureCountName is the file of a directory that has, in decimal, how many of the cluster's erasures have been applied there.
// A missing or damaged one counts as 0, so it needs no sync.
const erasureCountName = "erasure-count"

func (c *Cache) listAllDirectories() []string {
	return slices.Concat(c.config.Directories, c.config.UnusedDirectories)
}

// GetErasureCount returns the argument of the last SetErasureCount.
func (c *Cache) GetErasureCount() uint64 { return c.erasureCount.Load() }

// ReadErasureCount returns the least count of the directories that can have blocks, or total if there is none. A count above
// total is of another history of erasures, and so counts as 0.
func (c *Cache) ReadErasureCount(ctx context.Context, total uint64) uint64 {
	least := total
	for _, directory := range c.listAllDirectories() {
		var count uint64
		if c.runInUnusedDirectory(ctx, directory, func() error { count = readErasureCount(directory, total); return nil }) != nil {
			return 0
		}
		least = min(least, count)
	}
	return least
}

func readErasureCount(directory string, total uint64) uint64 {
	files, err := os.ReadDir(directory)
	isSegmentFile := func(file os.DirEntry) bool { _, ok := parseSegmentNumber(file.Name()); return ok }
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !slices.ContainsFunc(files, isSegmentFile)) {
		return total
	}
	text, _ := os.ReadFile(filepath.Join(directory, erasureCountName))
	if count, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil && count <= total {
		return count
	}
	return 0
}

// SetErasureCount records that the first count erasures have been applied. If a directory fails, its next start repeats some.
func (c *Cache) SetErasureCount(ctx context.Context, count uint64) {
	c.erasureCount.Store(count)
	for _, directory := range c.listAllDirectories() {
		_ = c.runInUnusedDirectory(ctx, directory, func() error {
			return os.WriteFile(filepath.Join(directory, erasureCountName), []byte(strconv.FormatUint(count, 10)+"\n"), 0o600)
		})
	}
}

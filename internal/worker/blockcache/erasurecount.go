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

// erasureCountName is the file of a directory that has how many of the cluster's erasures have been applied there, and the last one's ID.
// A missing or damaged one counts as 0, so it needs no sync.
const erasureCountName = "erasure-count"

func (c *Cache) listAllDirectories() []string {
	return slices.Concat(c.config.Directories, c.config.UnusedDirectories)
}

// GetErasureCount returns the argument of the last SetErasureCount.
func (c *Cache) GetErasureCount() uint64 { return c.erasureCount.Load() }

// ReadErasureCount returns the least count of the directories that can have blocks, or total if there is none. A count that
// isInLog rejects is of another history of erasures, and so counts as 0.
func (c *Cache) ReadErasureCount(ctx context.Context, total uint64, isInLog func(count uint64, lastID string) bool) uint64 {
	least := total
	for _, directory := range c.listAllDirectories() {
		var count uint64
		if c.runInUnusedDirectory(ctx, directory, func() error { count = readErasureCount(directory, total, isInLog); return nil }) != nil {
			return 0
		}
		least = min(least, count)
	}
	return least
}

func readErasureCount(directory string, total uint64, isInLog func(uint64, string) bool) uint64 {
	files, err := os.ReadDir(directory)
	isSegmentFile := func(file os.DirEntry) bool { _, ok := parseSegmentNumber(file.Name()); return ok }
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !slices.ContainsFunc(files, isSegmentFile)) {
		return total
	}
	text, _ := os.ReadFile(filepath.Join(directory, erasureCountName))
	countText, lastID, _ := strings.Cut(string(text), " ")
	if count, err := strconv.ParseUint(countText, 10, 64); err == nil && isInLog(count, lastID) {
		return count
	}
	return 0
}

// SetErasureCount records that the first count erasures have been applied. If a directory fails, its next start repeats some.
func (c *Cache) SetErasureCount(ctx context.Context, count uint64, lastID string) {
	c.erasureCount.Store(count)
	for _, directory := range c.listAllDirectories() {
		_ = c.runInUnusedDirectory(ctx, directory, func() error {
			return os.WriteFile(filepath.Join(directory, erasureCountName), []byte(strconv.FormatUint(count, 10)+" "+lastID), 0o600)
		})
	}
}

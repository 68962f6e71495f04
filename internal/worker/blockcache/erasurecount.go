package blockcache

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// erasureCountName is the file of a directory that has the IDs of the last erasures that have been applied there, as a JSON array.
// A missing or damaged one counts as empty, so it needs no sync.
const erasureCountName = "erasure-count"

func (c *Cache) listAllDirectories() []string {
	return slices.Concat(c.config.Directories, c.config.UnusedDirectories)
}

// GetErasureCount returns the argument of the last SetErasureCount.
func (c *Cache) GetErasureCount() uint64 { return c.erasureCount.Load() }

// ReadErasureIDs returns the IDs that every directory which can have blocks has recorded, and whether there is such a directory.
func (c *Cache) ReadErasureIDs(ctx context.Context) (commonIDs []string, hasBlocks bool) {
	for _, directory := range c.listAllDirectories() {
		var ids []string
		var isUsed bool
		if c.runInUnusedDirectory(ctx, directory, func() error { ids, isUsed = readErasureIDs(directory); return nil }) != nil {
			return nil, true
		}
		if isUsed && hasBlocks {
			commonIDs = slices.DeleteFunc(commonIDs, func(id string) bool { return !slices.Contains(ids, id) })
		} else if isUsed {
			commonIDs, hasBlocks = ids, true
		}
	}
	return commonIDs, hasBlocks
}

func readErasureIDs(directory string) (ids []string, hasBlocks bool) {
	files, err := os.ReadDir(directory)
	isSegmentFile := func(file os.DirEntry) bool { _, ok := parseSegmentNumber(file.Name()); return ok }
	if errors.Is(err, fs.ErrNotExist) || (err == nil && !slices.ContainsFunc(files, isSegmentFile)) {
		return nil, false
	}
	if data, _ := os.ReadFile(filepath.Join(directory, erasureCountName)); json.Unmarshal(data, &ids) != nil {
		return nil, true
	}
	return ids, true
}

// SetErasureCount records that the first count erasures of the log have been applied, and appliedIDs, which can include those of
// earlier logs. If a directory fails, its next start repeats some.
func (c *Cache) SetErasureCount(ctx context.Context, count uint64, appliedIDs ...string) {
	c.erasureCount.Store(count)
	data, _ := json.Marshal(appliedIDs) // It cannot fail for strings.
	for _, directory := range c.listAllDirectories() {
		_ = c.runInUnusedDirectory(ctx, directory, func() error { return os.WriteFile(filepath.Join(directory, erasureCountName), data, 0o600) })
	}
}

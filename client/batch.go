package client

import (
	"context"
	"errors"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
)

// MaxBatchSize is the most paths in one call of StatEach or ReadBatch.
const MaxBatchSize = 4096

// maxBatchAttempts limits how often ReadBatch reads the ranges of a path that keeps changing.
const maxBatchAttempts = 4

type (
	// PathRange is one read of a batch, with the fields Path and Range. A zero Range selects the whole object.
	PathRange = native.PathRange
	// Range, if its field IsSet is true, selects Length bytes (-1 for all) at Offset, or the last Length if IsSuffix.
	Range = object.Range
	// BatchResult is the result for one path, with the fields Version, Data and Err.
	// Data can share up to 1 MiB of memory with other results.
	BatchResult = router.BatchResult
)

// ErrBatchFull is the error of a read that does not fit in the maxBytes of ReadBatch. Its result has the Version.
var ErrBatchFull error = router.ErrBatchFull

// StatBatch returns the current version of each path, or the first error. For an absent path, Version.Exists is false.
func (c *Client) StatBatch(ctx context.Context, paths []Path) ([]Version, error) {
	return c.router.StatBatch(ctx, paths)
}

// StatEach returns the result of Stat for each path. It fails only if there are more than MaxBatchSize.
func (c *Client) StatEach(ctx context.Context, paths []Path) ([]BatchResult, error) {
	if err := checkBatchSize(len(paths)); err != nil {
		return nil, err
	}
	return c.router.StatEach(ctx, paths), nil
}

// ReadBatch reads each range, clamped to the object, from the current version of its path. The results hold at most
// maxBytes together, and those of one path are of one version. Each read has its own error: the call fails only if there are more than MaxBatchSize.
func (c *Client) ReadBatch(ctx context.Context, reads []PathRange, maxBytes int64) ([]BatchResult, error) {
	if err := checkBatchSize(len(reads)); err != nil {
		return nil, err
	}
	results := c.router.ReadBatch(ctx, reads, max(maxBytes, 0))
	for attempt := 1; ; attempt++ {
		indexes := findMixedReads(reads, results)
		repeated := make([]PathRange, len(indexes))
		for position, index := range indexes {
			repeated[position], results[index] = reads[index], BatchResult{Err: ErrVersionChanged}
		}
		if len(indexes) == 0 || attempt == maxBatchAttempts {
			return results, nil
		}
		freeBytes := max(maxBytes, 0)
		for _, result := range results {
			freeBytes -= int64(len(result.Data))
		}
		for position, result := range c.router.ReadBatch(ctx, repeated, freeBytes) {
			results[indexes[position]] = result
		}
	}
}

// Prefetch makes the workers fetch files that the caller will read soon, up to 256 MiB in all or the first 8 MiB of each. It
// returns at once and reports no errors. It is not a lookup or a read, so a later first lookup still asks the store.
func (c *Client) Prefetch(paths ...Path) { c.router.Prefetch(paths) }

// findMixedReads returns the indexes of all reads of each path whose results have several versions, "absent" included.
func findMixedReads(reads []PathRange, results []BatchResult) (indexes []int) {
	firstIndexes, isMixed := make(map[Path]int, len(reads)), map[Path]bool{}
	for index, result := range results {
		if !result.Version.Exists() && !errors.Is(result.Err, ErrNotFound) {
			continue
		}
		path := reads[index].Path
		if firstIndex, isRepeated := firstIndexes[path]; !isRepeated {
			firstIndexes[path] = index
		} else if results[firstIndex].Version.ETag != result.Version.ETag {
			isMixed[path] = true
		}
	}
	for index, read := range reads {
		if isMixed[read.Path] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func checkBatchSize(pathCount int) error {
	if pathCount > MaxBatchSize {
		return object.ErrInvalidArgument.Withf("the batch has %d paths, the limit is %d", pathCount, MaxBatchSize)
	}
	return nil
}

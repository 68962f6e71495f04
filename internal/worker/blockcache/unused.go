package blockcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// An unused directory can have the tier of an earlier start, which a later one can use again. Evict erases the same keys
// there as in a tier that is in use, and keeps the others. It reads one index at a time, so it needs no memory for the tier.

func (c *Cache) evictFromUnusedDirectories(ctx context.Context, match func(Key) bool) (firstErr error) {
	for _, directory := range c.config.UnusedDirectories {
		if err := c.evictFromUnusedDirectory(ctx, directory, match); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("erase blocks in %s: %w", directory, err))
		}
	}
	return cmp.Or(ctx.Err(), firstErr)
}

func (c *Cache) evictFromUnusedDirectory(ctx context.Context, directory string, match func(Key) bool) (firstErr error) {
	var files []os.DirEntry
	err := c.runInUnusedDirectory(ctx, directory, func() (err error) {
		files, err = os.ReadDir(directory)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	var names []string
	for _, file := range files {
		if _, ok := parseSegmentNumber(file.Name()); ok {
			names = append(names, filepath.Join(directory, strings.TrimSuffix(file.Name(), filepath.Ext(file.Name()))))
		}
	}
	for _, name := range slices.Compact(names) {
		err := c.runInUnusedDirectory(ctx, directory, func() error { return evictFromUnusedSegment(name, match) })
		if errors.Is(err, errDiskHangs) || ctx.Err() != nil {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return cmp.Or(firstErr, c.runInUnusedDirectory(ctx, directory, func() error { return syncFile(directory) }))
}

// runInUnusedDirectory runs the steps of one directory in turn. It leaves one that hangs running.
func (c *Cache) runInUnusedDirectory(ctx context.Context, directory string, step func() error) error {
	lock, _ := c.unusedDirectoryLocks.LoadOrStore(directory, new(sync.Mutex))
	result := make(chan error, 1)
	go func() {
		lock.(*sync.Mutex).Lock()
		defer lock.(*sync.Mutex).Unlock()
		result <- step()
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(diskHangTimeout):
		return errDiskHangs
	case <-ctx.Done():
		return ctx.Err()
	}
}

// evictFromUnusedSegment deletes a segment that has no other record, or that a start could not load.
func evictFromUnusedSegment(name string, match func(Key) bool) error {
	index, _ := os.ReadFile(name + indexSuffix)
	var records []listedRecord
	liveOffsets := map[uint32]bool{}
	intactLength := decodeRows(index, func(key Key, e entry, dataLength int) {
		if e.size != 0 {
			records = append(records, listedRecord{key, e, dataLength})
		}
		liveOffsets[e.offset] = e.size != 0 && !match(key)
	})
	isLive := func(written listedRecord) bool { return liveOffsets[written.offset] }
	if status, err := os.Stat(name + dataSuffix); err == nil && slices.ContainsFunc(records, isLive) {
		return cmp.Or(removeIfPresent(name+rewriteSuffix), eraseSegmentFiles(name, int(status.Size()), records, intactLength < len(index), isLive))
	}
	return cmp.Or(removeIfPresent(name+indexSuffix), removeIfPresent(name+rewriteSuffix), removeIfPresent(name+dataSuffix))
}

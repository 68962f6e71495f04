package worker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	// blocksDirectory has the disk tier, in the data directory or in each cache directory.
	blocksDirectory = "blocks"
	// cacheDirectoryTimeout is how long a start waits for a cache directory.
	cacheDirectoryTimeout = 20 * time.Second
)

var errDirectoryInUse = errors.New("another worker uses it, or --cache-dir names it twice")

// lockCacheDirectories returns the directories of the disk tier. It leaves out a cache directory whose disk hangs. One that
// fails stays, because the cache tries it again with each write.
func (w *worker) lockCacheDirectories(ctx context.Context) (directories []string, _ error) {
	if w.config.DiskLimit == 0 {
		return nil, nil
	}
	parents := w.config.CacheDirectories
	if len(parents) == 0 {
		parents = []string{w.config.DataDirectory}
	}
	for _, parent := range parents {
		directory := filepath.Join(parent, blocksDirectory)
		switch err := w.lockWithTimeout(ctx, directory); {
		case errors.Is(err, errDirectoryInUse):
			return nil, fmt.Errorf("cache directory %s: %w", parent, err)
		case errors.Is(err, context.DeadlineExceeded):
			w.config.Logger.Warn("a cache directory does not respond, and is not used until the next start", "directory", parent)
		default:
			directories = append(directories, directory)
		}
	}
	return directories, ctx.Err()
}

// listUnusedDirectories returns the directories besides used in which an earlier start can have left blocks.
func (w *worker) listUnusedDirectories(ctx context.Context, used []string) (unused []string) {
	for _, parent := range w.config.CacheDirectories {
		if directory := filepath.Join(parent, blocksDirectory); !slices.Contains(used, directory) {
			unused = append(unused, directory)
		}
	}
	// The lock fails for any name of a directory that is in use.
	directory := filepath.Join(w.config.DataDirectory, blocksDirectory)
	if files, _ := os.ReadDir(directory); len(files) > 0 && !slices.Contains(used, directory) &&
		!errors.Is(w.lockWithTimeout(ctx, directory), errDirectoryInUse) {
		w.config.Logger.Warn("blocks in --data-dir are not used; name it as a --cache-dir, or delete them", "directory", directory)
		unused = append(unused, directory)
	}
	return unused
}

// lockWithTimeout creates directory, and locks it until the worker stops.
func (w *worker) lockWithTimeout(ctx context.Context, directory string) error {
	ctx, cancel := context.WithTimeout(ctx, cacheDirectoryTimeout)
	defer cancel()
	type result struct {
		file *os.File
		err  error
	}
	results := make(chan result)
	go func() {
		file, err := lockDirectory(directory)
		select {
		case results <- result{file, err}:
		case <-ctx.Done():
			_ = file.Close()
		}
	}()
	select {
	case locked := <-results:
		w.closers = append(w.closers, func() { _ = locked.file.Close() })
		return locked.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lockDirectory can return a file together with an error.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err == nil && errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		err = errDirectoryInUse
	}
	return file, err
}

// Package transfer copies and deletes many objects in parallel.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// An object above largeObjectSize has several requests and buffers in flight, so it takes largeObjectWeight slots.
	largeObjectSize, largeObjectWeight = 8 << 20, 16
	// queueLength is how far the search for objects runs ahead of the tasks, which gives the progress bar its total.
	queueLength = 1 << 16
	// maxConsecutiveFailures ends a batch whose every task fails, as with a read-only key or a full disk.
	maxConsecutiveFailures = 1000
)

var (
	errIsDirectory = errors.New("the path is a directory: use --recursive")
	errNoObject    = errors.New("no object has this prefix")
)

// Totals is the progress of a Batch. The Found fields grow while directories are being listed.
type Totals struct {
	FoundCount, FoundBytes, DoneCount, DoneBytes, FailureCount int64
}

// task transfers or deletes one object, and adds the bytes that it has handled to progress.
type task struct {
	name string
	size int64
	run  func(progress *progressCounter) error
}

// Batch runs tasks in parallel. The failure of one does not stop the others.
type Batch struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	client    *client.Client
	order     MarkerOrder
	onFailure func(error)
	queue     chan task
	running   sync.WaitGroup
	// unfinished counts the submitted tasks that are queued or running.
	unfinished sync.WaitGroup
	closers    []io.Closer
	plan       copyPlan
	// deletedDirectories are the arguments of recursive deletions, whose objects may be gone already.
	deletedDirectories []object.Path

	foundCount, foundBytes, doneCount, doneBytes, failureCount, consecutiveFailures atomic.Int64
}

// NewBatch returns a Batch that reports each failure to onFailure, which must be safe for concurrent use.
func NewBatch(ctx context.Context, c *client.Client, parallelism int, onFailure func(error)) *Batch {
	b := &Batch{client: c, order: NewMarkerOrder(c), onFailure: onFailure, queue: make(chan task, queueLength)}
	b.ctx, b.cancel = context.WithCancelCause(ctx)
	b.running.Go(func() { b.dispatchTasks(int64(parallelism)) })
	return b
}

func (b *Batch) dispatchTasks(parallelism int64) {
	slots := semaphore.NewWeighted(parallelism)
	for task := range b.queue {
		weight := int64(1)
		if task.size > largeObjectSize {
			weight = min(largeObjectWeight, parallelism)
		}
		if slots.Acquire(b.ctx, weight) != nil {
			b.unfinished.Done()
			continue
		}
		b.running.Go(func() {
			defer b.unfinished.Done()
			defer slots.Release(weight)
			progress := &progressCounter{total: &b.doneBytes}
			if err := task.run(progress); err != nil {
				progress.reset()
				b.reportFailure(task.name, err)
				return
			}
			b.doneCount.Add(1)
			b.consecutiveFailures.Store(0)
		})
	}
}

func (b *Batch) submit(name string, size int64, run func(*progressCounter) error) {
	b.foundCount.Add(1)
	b.foundBytes.Add(size)
	b.unfinished.Add(1)
	b.queue <- task{name, size, run}
}

// reportFailure does nothing for a nil err, or once the batch is cancelled.
func (b *Batch) reportFailure(name string, err error) {
	if err == nil || b.ctx.Err() != nil {
		return
	}
	b.failureCount.Add(1)
	b.onFailure(fmt.Errorf("%q: %w", name, err))
	if b.consecutiveFailures.Add(1) == maxConsecutiveFailures {
		b.cancel(fmt.Errorf("stopped after %d consecutive failures", maxConsecutiveFailures))
	}
}

// Wait waits for every task, and returns an error unless all succeeded. No task may be added afterwards.
func (b *Batch) Wait() error {
	close(b.queue)
	b.running.Wait()
	defer b.cancel(nil)
	for _, closer := range b.closers {
		_ = closer.Close()
	}
	if err := context.Cause(b.ctx); err != nil {
		return err
	}
	if totals := b.GetTotals(); totals.FailureCount > 0 {
		return fmt.Errorf("%d failed, %d succeeded", totals.FailureCount, totals.DoneCount)
	}
	return nil
}

// GetTotals returns the progress so far.
func (b *Batch) GetTotals() Totals {
	return Totals{b.foundCount.Load(), b.foundBytes.Load(), b.doneCount.Load(), b.doneBytes.Load(), b.failureCount.Load()}
}

// progressCounter is one task's share of a byte total.
type progressCounter struct {
	total *atomic.Int64
	count int64
}

func (p *progressCounter) add(byteCount int64) {
	p.count += byteCount
	p.total.Add(byteCount)
}

func (p *progressCounter) reset() { p.add(-p.count) }

// Write counts data.
func (p *progressCounter) Write(data []byte) (int, error) {
	p.add(int64(len(data)))
	return len(data), nil
}

// walkObjects calls visit for each object under directory, which ends in a slash, and fails if there is none.
func (b *Batch) walkObjects(
	directory object.Path, visit func(path object.Path, relativeKey string, version object.Fingerprint),
) error {
	result := errNoObject
	for entry, err := range b.client.List(b.ctx, directory, client.ListOptions{}) {
		if err != nil {
			return err
		}
		path := object.NewPath(directory.Bucket(), entry.Key)
		visit(path, string(path[len(directory):]), entry.Fingerprint)
		result = nil
	}
	return result
}

// syncPath makes direct writes of the object at path, or under the directory path, visible.
func (b *Batch) syncPath(path object.Path, isRecursive bool) error {
	switch {
	case isRecursive:
		return b.client.SyncPrefix(b.ctx, config.ToDirectory(path))
	case strings.HasSuffix(string(path), "/"):
		return errIsDirectory
	}
	return b.client.Sync(b.ctx, path)
}

// statObject is Stat with an error that explains how to name a directory.
func (b *Batch) statObject(path object.Path) (object.Fingerprint, error) {
	if strings.HasSuffix(string(path), "/") {
		return object.Fingerprint{}, errIsDirectory
	}
	version, err := b.client.Stat(b.ctx, path)
	if errors.Is(err, object.ErrNotFound) {
		err = fmt.Errorf("%w (for a directory, use --recursive)", err)
	}
	return version, err
}

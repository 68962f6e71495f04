package fuse

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/object"
)

// renameBarrier holds up the requests under a directory that is being renamed. Its files are spread over two prefixes
// meanwhile, so a request in either would miss some.
type renameBarrier struct {
	source object.Path
	done   chan struct{}
}

// enterDirectories waits until no rename is moving the directories. Their paths are then constant until the call of leave.
func (t *nodeTable) enterDirectories(timeout time.Duration, ids ...uint64) (leave func(), err error) {
	var deadline <-chan time.Time
	for {
		leave, barrier := t.tryEnterDirectories(ids)
		if leave != nil {
			return leave, nil
		}
		if barrier == nil { // A directory is spilled.
			for _, id := range ids {
				if n, _ := t.get(id); n == nil {
					return nil, syscall.ESTALE
				}
			}
			continue
		}
		if deadline == nil {
			deadline = time.After(timeout)
		}
		select {
		case <-barrier.done:
		case <-deadline:
			return nil, fmt.Errorf("the rename of %s has not ended within --timeout (%s)", barrier.source, timeout)
		}
	}
}

func (t *nodeTable) tryEnterDirectories(ids []uint64) (leave func(), barrier *renameBarrier) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	directories := make([]*node, len(ids))
	for index, id := range ids {
		if directories[index] = t.byID[id]; directories[index] == nil {
			return nil, nil
		}
		directories[index].markUsed()
		for _, barrier := range t.barriers {
			if directories[index].path.HasPrefix(barrier.source) {
				return nil, barrier
			}
		}
	}
	for _, n := range directories {
		n.requestCount.Add(1)
	}
	return func() {
		for _, n := range directories {
			n.lastRequestAt.Store(time.Now().UnixNano())
			n.requestCount.Add(-1)
		}
	}, nil
}

// serveInDirectory calls serve with the path of name in a directory, or with the directory's own if name is empty.
// No rename changes that path until serve has returned.
func (f *fileSystem) serveInDirectory(operation string, id uint64, name string, serve func(object.Path) error) gofuse.Status {
	leave, err := f.nodes.enterDirectories(f.Timeout, id)
	path := f.getChildPath(id, name)
	if err == nil {
		defer leave()
		err = serve(path)
	}
	return f.toStatus(operation, path, err)
}

// blockDirectory holds up new requests under source until the call of unblock, which is due after an error too.
// It returns once the earlier requests have ended.
func (t *nodeTable) blockDirectory(ctx context.Context, source object.Path) (unblock func(), err error) {
	barrier := &renameBarrier{source, make(chan struct{})}
	unblock = func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.barriers = slices.DeleteFunc(t.barriers, func(other *renameBarrier) bool { return other == barrier })
		close(barrier.done)
	}
	isIdle := func(n *node) bool { return n.requestCount.Load() == 0 }
	var busy []*node
	t.mu.Lock()
	t.barriers = append(t.barriers, barrier)
	for n := range t.spill.resident {
		if !isIdle(n) && n.path.HasPrefix(source) {
			busy = append(busy, n)
		}
	}
	t.mu.Unlock()
	for ; len(busy) > 0 && ctx.Err() == nil; busy = slices.DeleteFunc(busy, isIdle) {
		time.Sleep(time.Millisecond)
	}
	return unblock, ctx.Err()
}

// hasRecentRequest reports whether a request in directory is in progress, or has ended within maxAge.
func (t *nodeTable) hasRecentRequest(directory object.Path, maxAge time.Duration) bool {
	n := t.findDirectory(directory)
	return n != nil && (n.requestCount.Load() > 0 || time.Since(time.Unix(0, n.lastRequestAt.Load())) < maxAge)
}

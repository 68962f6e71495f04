package writecache

import (
	"context"
	"sync"

	"github.com/loxbridge/ringcache/internal/object"
)

// Erase precedes an eviction of the paths that match. It returns once their earlier writes add no more blocks, and this worker
// has freed their staged bodies, or once ctx has ended.
func (s *Service) Erase(ctx context.Context, matches func(object.Path) bool) {
	s.waitForAssemblies(ctx, matches)
	s.staging.discardMatching(func(staged *stagedBody) bool { return matches(staged.path) })
	s.blockTasks.wait(ctx, matches)
	s.staging.releases.wait(ctx, matches)
}

// FreeDiskSpace discards all staged bodies, for an upload that needs their space.
func (s *Service) FreeDiskSpace() {
	if s != nil {
		s.staging.discardMatching(func(*stagedBody) bool { return true })
	}
}

func (s *Service) waitForAssemblies(ctx context.Context, matches func(object.Path) bool) {
	var ends []<-chan struct{}
	s.mutex.Lock()
	for path, a := range s.assemblies {
		if matches(path) {
			ends = append(ends, a.ctx.Done())
		}
	}
	s.mutex.Unlock()
	waitForAll(ctx, ends)
}

// taskSet has the running tasks that hold bytes of a path, and can hang on a disk.
type taskSet struct {
	mutex sync.Mutex
	paths map[chan struct{}]object.Path
}

// add returns the function that ends the task.
func (t *taskSet) add(path object.Path) (finish func()) {
	done := make(chan struct{})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.paths == nil {
		t.paths = map[chan struct{}]object.Path{}
	}
	t.paths[done] = path
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.paths, done)
		close(done)
	}
}

func (t *taskSet) wait(ctx context.Context, matches func(object.Path) bool) {
	var ends []<-chan struct{}
	t.mutex.Lock()
	for done, path := range t.paths {
		if matches(path) {
			ends = append(ends, done)
		}
	}
	t.mutex.Unlock()
	waitForAll(ctx, ends)
}

func waitForAll(ctx context.Context, ends []<-chan struct{}) {
	for _, done := range ends {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

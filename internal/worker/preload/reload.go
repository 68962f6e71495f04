package preload

import (
	"context"
	"sync"
)

// A full tier evicts whole segments, so a load can evict a few runs of a selection that fits. The Loader fetches only those
// again. Another whole pass over a selection that does not fit would evict each run just before it is reached.
const (
	maxReloads = 3
	// A selection that has lost more than 1/evictedDivisor of its runs, or maxEvictedRuns, does not fit.
	evictedDivisor, maxEvictedRuns = 8, 1 << 16
)

// evictedRuns is the tasks of a check that have ended with datapath.ErrNotCached.
type evictedRuns struct {
	mutex sync.Mutex
	tasks []task
}

func (e *evictedRuns) tryAdd(t task) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.tasks) == maxEvictedRuns {
		return false
	}
	e.tasks = append(e.tasks, t)
	return true
}

// hasFewEvictedRuns is called after the end of a check.
func (p *pass) hasFewEvictedRuns() bool {
	count := len(p.evicted.tasks)
	return count > 0 && count < maxEvictedRuns && int64(count)*evictedDivisor <= p.finishedRunCount.Load()
}

// reloadEvictedRuns leaves the progress at that of check.
func (l *Loader) reloadEvictedRuns(ctx context.Context, check *pass) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	queue := (&pass{Loader: l, isZoneLocal: check.isZoneLocal, abort: abort}).newQueue(ctx)
	for _, t := range check.evicted.tasks {
		queue.addTask(task{&job{path: t.path, isFromPrefix: t.isFromPrefix}, t.run})
	}
	queue.finish()
}

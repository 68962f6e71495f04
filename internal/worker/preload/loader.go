package preload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/worker/datapath"
)

const (
	// Runs are sent in batches. Several are in progress, so that workers do not idle while one waits for its slowest run.
	concurrentBatches   = 6
	batchRunsPerWorker  = 128
	batchBytesPerWorker = 8 * native.RunSize
	// maxVersionChanges is how often an object is started again because it changed while it was being loaded.
	maxVersionChanges = 3
	// maxConsecutiveFailures ends a load in which every object fails, as when the store is down.
	maxConsecutiveFailures = 1000
)

var errTooManyFailures = fmt.Errorf("stopped after %d failures in a row", maxConsecutiveFailures)

// Progress counts what one pass of a Loader has found so far, and how much of that is cached.
type Progress struct {
	FoundCount, FoundBytes, DoneCount, DoneBytes int64
	// FailureCount is the number of objects that either pass has reported.
	FailureCount int64
}

// Loader caches a selection in two passes. The first loads what is missing, so running it again resumes it. The second
// checks that everything is still cached, since a selection that does not fit evicts its own start.
type Loader struct {
	Workers *router.Router
	// Zone names the workers that get the blocks. If it is empty or has no worker, the owners in the whole ring do.
	Zone string
	// OnFailure is called once for each object or prefix that is not cached, one call at a time.
	OnFailure func(path object.Path, err error)

	current      atomic.Pointer[pass]
	failureCount atomic.Int64

	mu     sync.Mutex
	failed map[object.Path]bool
}

type pass struct {
	*Loader
	isChecking  bool
	isZoneLocal bool
	abort       context.CancelCauseFunc

	foundCount, foundBytes, doneCount, doneBytes, consecutiveFailures, finishedRunCount atomic.Int64

	evicted evictedRuns
}

// job is one object in one pass.
type job struct {
	path         object.Path
	isFromPrefix bool
	changeCount  int
	// remainingRuns is 1 while the version is unknown.
	remainingRuns atomic.Int64
	hasChanged    atomic.Bool
}

type task struct {
	*job
	run datapath.Run
}

// GetProgress may be called during Load.
func (l *Loader) GetProgress() (progress Progress) {
	if p := l.current.Load(); p != nil {
		progress = Progress{p.foundCount.Load(), p.foundBytes.Load(), p.doneCount.Load(), p.doneBytes.Load(), 0}
	}
	progress.FailureCount = l.failureCount.Load()
	return progress
}

// Load returns nil only if all of selection is cached.
func (l *Loader) Load(ctx context.Context, selection Selection) error {
	if err := l.runPass(ctx, selection, false); err != nil {
		return err
	}
	err := l.runPass(ctx, selection, true)
	for count := 0; count < maxReloads && err == nil && l.current.Load().hasFewEvictedRuns(); count++ {
		l.reloadEvictedRuns(ctx, l.current.Load())
		err = l.runPass(ctx, selection, true)
	}
	for _, t := range l.current.Load().evicted.tasks {
		l.reportFailure(t.path, datapath.ErrNotCached)
	}
	if err != nil {
		return err
	}
	if progress := l.GetProgress(); progress.FailureCount > 0 {
		return fmt.Errorf("%d of %d objects are not cached",
			progress.FailureCount, max(progress.FoundCount, progress.FailureCount))
	}
	return nil
}

func (l *Loader) runPass(ctx context.Context, selection Selection, isChecking bool) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	p := &pass{Loader: l, isChecking: isChecking, isZoneLocal: l.Workers.Ring().FindZone(l.Zone) != nil, abort: abort}
	l.current.Store(p)
	queue := p.newQueue(ctx)
	for _, prefix := range selection.Prefixes {
		if err := queue.addPrefix(prefix); err != nil && ctx.Err() == nil {
			l.reportFailure(prefix, err)
		}
	}
	for _, path := range selection.Paths {
		p.foundCount.Add(1)
		queue.addObject(&job{path: path}, object.Fingerprint{}, 0)
	}
	queue.finish()
	err := context.Cause(ctx)
	if errors.Is(err, errTooManyFailures) { // The failures must be a list that resumes the whole load.
		for _, path := range slices.Concat(selection.Prefixes, selection.Paths) {
			l.reportFailure(path, err)
		}
	}
	return err
}

// queue sends tasks in batches. It is used by one goroutine, which it blocks while concurrentBatches are in progress.
type queue struct {
	*pass
	ctx        context.Context
	batches    errgroup.Group
	tasks      []task
	batchBytes int64
}

func (p *pass) newQueue(ctx context.Context) *queue {
	q := &queue{pass: p, ctx: ctx}
	q.batches.SetLimit(concurrentBatches)
	return q
}

func (q *queue) addPrefix(prefix object.Path) error {
	isEmpty := true
	for entry, err := range store.ListAll(q.ctx, q.Workers,
		object.ListRequest{Prefix: prefix, MaxKeys: 8 * object.StorePageSize, IsInternal: true}) {
		if err != nil {
			return err
		}
		isEmpty = false
		q.foundCount.Add(1)
		q.foundBytes.Add(entry.Size)
		q.addObject(&job{path: object.NewPath(prefix.Bucket(), entry.Key), isFromPrefix: true}, entry.Fingerprint, 0)
	}
	if isEmpty {
		return errors.New("no object has this prefix")
	}
	return nil
}

// addObject adds the runs of version from firstRun on. Without a version it adds the first run, which finds it.
func (q *queue) addObject(j *job, version object.Fingerprint, firstRun int64) {
	if q.ctx.Err() != nil || q.hasFailed(j.path) {
		return
	}
	runCount := datapath.CountRuns(version.Size)
	j.remainingRuns.Add(runCount - firstRun)
	for index := firstRun; index < runCount && q.ctx.Err() == nil; index++ {
		isZoneLocal := q.isZoneLocal && index > 0 // The first run goes to the path's owner, and then finishTask sends it to the zone.
		q.addTask(task{j, datapath.Run{Path: j.path, Version: version, Index: index, IsZoneLocal: isZoneLocal}})
	}
}

func (q *queue) addTask(t task) {
	workerCount := len(q.Workers.Ring().Members)
	q.tasks, q.batchBytes = append(q.tasks, t), q.batchBytes+t.run.Length()
	if len(q.tasks) >= batchRunsPerWorker*workerCount ||
		(!q.isChecking && q.batchBytes >= batchBytesPerWorker*int64(workerCount)) {
		q.flush()
	}
}

func (q *queue) flush() {
	if tasks := q.tasks; len(tasks) > 0 {
		q.tasks, q.batchBytes = nil, 0
		q.batches.Go(func() error { q.runBatch(q.ctx, tasks); return nil })
	}
}

func (q *queue) finish() {
	q.flush()
	_ = q.batches.Wait() // batches report failures by path
}

// runBatch returns once every task has ended, along with the tasks that follow from it.
func (p *pass) runBatch(ctx context.Context, tasks []task) {
	nextTasks := p.newQueue(ctx)
	defer nextTasks.finish()
	for attempt := 1; ; attempt++ {
		var retries []task
		for i, result := range p.sendTasks(ctx, tasks) {
			if result.Error != nil && isRetryable(result.Error) && attempt < maxAttempts {
				retries = append(retries, tasks[i])
			} else if ctx.Err() == nil {
				p.finishTask(tasks[i], result, nextTasks)
			}
		}
		tasks = retries
		if len(tasks) == 0 || waitForNewRing(ctx, p.Workers) != nil {
			return
		}
	}
}

// sendTasks sends each task to its owner. A failed call becomes the result of each of its tasks.
func (p *pass) sendTasks(ctx context.Context, tasks []task) []loadResult {
	current, results := p.Workers.Ring(), make([]loadResult, len(tasks))
	positions := make([][]int, len(current.Members))
	for position := range tasks {
		run := &tasks[position].run
		blockOwner := current.GetOwnerIndex(run.Hash())
		run.CopyHolder = 0
		if zoneOwner := current.GetZoneOwnerIndex(p.Zone, run.Hash()); run.IsZoneLocal {
			blockOwner = zoneOwner
		} else if p.isZoneLocal && zoneOwner != blockOwner {
			run.CopyHolder = current.Members[zoneOwner].Incarnation
		}
		positions[blockOwner] = append(positions[blockOwner], position)
	}
	_ = callMembers(ctx, current.Members, func(ctx context.Context, blockOwner int, address string) error {
		for remaining := positions[blockOwner]; len(remaining) > 0; {
			sent, request := remaining[:min(len(remaining), maxRunsPerCall)], loadRequest{IsCheckOnly: p.isChecking}
			for _, position := range sent {
				request.Runs = append(request.Runs, tasks[position].run)
			}
			received, err := native.CallMethod[[]loadResult](ctx, p.Workers.GetRemote(address), loadCall, request)
			if err == nil && len(received) != len(sent) {
				err = fmt.Errorf("worker %s returned %d results, expected %d", address, len(received), len(sent))
			}
			for i, position := range sent {
				results[position].Error = toObjectError(err)
				if err == nil {
					results[position] = received[i]
				}
			}
			remaining = remaining[len(sent):]
		}
		return nil
	})
	return results
}

func (p *pass) finishTask(t task, result loadResult, nextTasks *queue) {
	p.finishedRunCount.Add(1)
	switch err := result.Error; {
	case err == nil:
		p.consecutiveFailures.Store(0)
		if !t.run.Version.Exists() {
			t.run.Version = result.Version
			if t.changeCount == 0 {
				p.foundBytes.Add(result.Version.Size)
			}
			nextTasks.addObject(t.job, result.Version, 1)
		}
		if p.isZoneLocal && !t.run.IsZoneLocal && t.run.Version.Size > native.MaxUncopiedSize {
			t.run.IsZoneLocal = true
			nextTasks.addTask(t)
			return
		}
		p.doneBytes.Add(t.run.Length())
		if t.remainingRuns.Add(-1) == 0 {
			p.doneCount.Add(1)
		}
	case errors.Is(err, object.ErrVersionChanged) && t.changeCount < maxVersionChanges:
		if !t.hasChanged.Swap(true) {
			nextTasks.addObject(&job{path: t.path, isFromPrefix: t.isFromPrefix, changeCount: t.changeCount + 1},
				object.Fingerprint{}, 0)
		}
	case errors.Is(err, object.ErrNotFound) && t.isFromPrefix: // deleted since it was listed
	case errors.Is(err, datapath.ErrNotCached) && p.isChecking && p.evicted.tryAdd(t): // Load reloads or reports it.
	default:
		p.reportFailure(t.path, err)
		if err.Status >= 500 && !p.isChecking && p.consecutiveFailures.Add(1) == maxConsecutiveFailures {
			p.abort(errTooManyFailures)
		}
	}
}

func (l *Loader) hasFailed(path object.Path) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.failed[path]
}

func (l *Loader) reportFailure(path object.Path, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed == nil {
		l.failed = map[object.Path]bool{}
	}
	if !l.failed[path] {
		l.failed[path] = true
		l.failureCount.Add(1)
		l.OnFailure(path, err)
	}
}

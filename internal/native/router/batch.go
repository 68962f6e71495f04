package router

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// A batch asks each owner for its hits in a few large calls. Every other path then takes the route of a single request,
// which retries, follows ring changes and reports the error. A failed call for hits therefore needs no handling.

// batchConcurrency is the number of calls of one batch in flight.
const batchConcurrency = 256

// ErrBatchFull is the error of a read whose bytes do not fit in the remainder of its batch's byte limit.
var ErrBatchFull = &object.Error{Code: "BatchFull", Status: 400, Message: "the read exceeds the byte limit of its batch"}

// BatchResult is the result for one path of a batch.
type BatchResult struct {
	Version object.Fingerprint
	Data    []byte
	Err     error
}

// StatBatch returns the version of each path, or the first error. The version of an absent path is zero.
func (r *Router) StatBatch(ctx context.Context, paths []object.Path) ([]object.Fingerprint, error) {
	versions := make([]object.Fingerprint, len(paths))
	err := r.statPaths(ctx, paths, func(index int, version object.Fingerprint, err error) error {
		versions[index] = version
		return err
	})
	if err != nil {
		return nil, err
	}
	return versions, nil
}

// StatEach returns the version or the error of each path.
func (r *Router) StatEach(ctx context.Context, paths []object.Path) []BatchResult {
	results := make([]BatchResult, len(paths))
	_ = r.statPaths(ctx, paths, func(index int, version object.Fingerprint, err error) error {
		results[index] = newBatchResult(nil, version, err)
		return nil
	})
	return results
}

func newBatchResult(data []byte, version object.Fingerprint, err error) BatchResult {
	if err == nil && !version.Exists() {
		return BatchResult{Err: object.ErrNotFound}
	}
	return BatchResult{version, data, err}
}

// statPaths calls onResult concurrently, once for each path, until it returns an error.
func (r *Router) statPaths(ctx context.Context, paths []object.Path, onResult func(int, object.Fingerprint, error) error) error {
	r.recordStart()
	defer r.recordFinish()
	isHit := make([]bool, len(paths))
	r.callGroups(ctx, paths, native.CountStatHitsPaths, func(ctx context.Context, group *pathGroup) {
		r.statHits(ctx, group, func(index int, version object.Fingerprint) {
			isHit[group.indexes[index]] = onResult(group.indexes[index], version, nil) == nil
		})
	})
	return r.callMisses(ctx, isHit, func(ctx context.Context, batch *Router, index int) error {
		lookup, result := native.Lookup{IsStat: true}, native.LookupResult{}
		lookup.Path = paths[index]
		err := batch.lookup(ctx, &lookup, nil, &result)
		return onResult(index, result.Fingerprint, err)
	})
}

// statHits gives up a call that a silent owner holds, so that its paths take their detours.
func (r *Router) statHits(ctx context.Context, group *pathGroup, onHit func(int, object.Fingerprint)) {
	if !r.canHedge(ctx, group.owner) {
		_ = group.owner.remote.StatHits(ctx, group.paths, onHit)
		return
	}
	// If the owner is silent, all paths need a hedge at once, before any could earn credit. So each further path adds that
	// of one prompt answer in advance.
	r.hedgeDebt.repay(int32(len(group.paths) - 1))
	first := group.paths[0]
	call := r.startHedgedCall(ctx, group.owner, first.Hash(), viewQuery{path: first, caller: r.caller}, endsSilentCall)
	call.finish(group.owner.remote.StatHits(call, group.paths, onHit), false)
}

// ReadBatch reads each range from the current version of its path. The results hold at most maxBytes together.
func (r *Router) ReadBatch(ctx context.Context, reads []native.PathRange, maxBytes int64) []BatchResult {
	r.recordStart()
	defer r.recordFinish()
	results, isHit, paths := make([]BatchResult, len(reads)), make([]bool, len(reads)), make([]object.Path, len(reads))
	for index := range reads {
		paths[index] = reads[index].Path
	}
	quota := &byteQuota{semaphore.NewWeighted(maxBytes)}
	r.callGroups(ctx, paths, native.CountReadHitsPaths, func(ctx context.Context, group *pathGroup) {
		if len(group.indexes) == 1 {
			return // A single read takes one round trip for a miss too.
		}
		selected := make([]native.PathRange, len(group.indexes))
		for index, batchIndex := range group.indexes {
			selected[index] = reads[batchIndex]
		}
		_ = group.owner.remote.ReadHits(ctx, selected, r.isOutsideZone(group.owner), func(index int, version object.Fingerprint, data []byte) {
			if quota.tryCharge(int64(len(data))) {
				results[group.indexes[index]], isHit[group.indexes[index]] = newBatchResult(data, version, nil), true
			}
		})
	})
	_ = r.callMisses(ctx, isHit, func(ctx context.Context, batch *Router, index int) error {
		results[index] = newBatchResult(batch.readRange(ctx, reads[index], quota))
		return nil
	})
	return results
}

func (r *Router) readRange(ctx context.Context, read native.PathRange, quota *byteQuota) ([]byte, object.Fingerprint, error) {
	if read.Range.IsSet && read.Range.Length == 0 {
		version, err := r.Stat(ctx, read.Path)
		return nil, version, err
	}
	return r.readCurrent(ctx, read.ToRequest(), nil, quota)
}

// byteQuota limits the bytes in the results of a batch. A nil quota is unlimited.
type byteQuota struct{ remaining *semaphore.Weighted }

func (q *byteQuota) tryCharge(size int64) bool { return q == nil || q.remaining.TryAcquire(size) }

func (q *byteQuota) refund(size int64) {
	if q != nil {
		q.remaining.Release(size)
	}
}

// pathGroup is paths of one owner, with their indexes in a batch.
type pathGroup struct {
	owner   *target
	paths   []object.Path
	indexes []int
}

// callGroups divides each owner's paths into groups of the size that countPaths returns, and runs call on them in
// parallel. It leaves out the paths of local, unreachable and slow owners.
func (r *Router) callGroups(
	ctx context.Context, paths []object.Path, countPaths func([]object.Path) int, call func(context.Context, *pathGroup),
) {
	if r.IsStrict() {
		return // No path is a hit.
	}
	byOwner := map[*target]*pathGroup{}
	for index, path := range paths {
		if owner := r.getRemoteOwner(path.Hash()); owner != nil && !owner.isSlow() {
			group := byOwner[owner]
			if group == nil {
				group = new(pathGroup)
				byOwner[owner] = group
			}
			group.paths, group.indexes = append(group.paths, path), append(group.indexes, index)
		}
	}
	var groups []pathGroup
	for owner, rest := range byOwner {
		for len(rest.paths) > 0 {
			count := countPaths(rest.paths)
			groups = append(groups, pathGroup{owner, rest.paths[:count], rest.indexes[:count]})
			rest.paths, rest.indexes = rest.paths[count:], rest.indexes[count:]
		}
	}
	_ = r.runInParallel(ctx, len(groups), batchConcurrency, func(ctx context.Context, index int) error {
		call(ctx, &groups[index])
		return nil
	})
}

// callMisses runs call in parallel on each index whose isHit is false, and stops at the first error.
func (r *Router) callMisses(ctx context.Context, isHit []bool, call func(ctx context.Context, batch *Router, index int) error) error {
	var missed []int
	for index := range isHit {
		if !isHit[index] {
			missed = append(missed, index)
		}
	}
	if len(missed) == 0 {
		return nil
	}
	batch := *r
	batch.isInBatch = true
	return r.runInParallel(ctx, len(missed), batchConcurrency, func(ctx context.Context, index int) error {
		return call(ctx, &batch, missed[index])
	})
}

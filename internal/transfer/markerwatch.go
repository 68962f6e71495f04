package transfer

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxSingleCheckCount is the most markers that a check lists one by one. Above it, they share listings.
	maxSingleCheckCount = 32
	// maxEntriesPerMarker ends a shared listing once it has taken about as long as one listing for each of its markers.
	maxEntriesPerMarker = object.StorePageSize / pairParallelism
)

// markerWatch finds the commit markers that another client writes again after a move has deleted them. Such a marker may
// publish the files that the move has yet to delete.
type markerWatch struct {
	mover *Mover
	order MarkerOrder
	// markersByDirectory has the sources that publish each directory, in descending order of stages, if other sources
	// under it are deleted after them.
	markersByDirectory map[object.Path][]object.Path
	checks             singleflight.Group
	// failure is that of the first failed check. It ends all later deletions.
	failure atomic.Pointer[error]
}

func newMarkerWatch(mover *Mover, order MarkerOrder, pairs []Pair) *markerWatch {
	w := &markerWatch{mover: mover, order: order, markersByDirectory: map[object.Path][]object.Path{}}
	lowestStages := map[object.Path]int{}
	for _, pair := range pairs {
		stage := order.GetStage(pair.Source)
		for _, directory := range listAncestors(pair.Source) {
			if lowest, isFound := lowestStages[directory]; !isFound || stage < lowest {
				lowestStages[directory] = stage
			}
		}
	}
	for _, group := range slices.Backward(groupByStage(order, pairs, func(pair Pair) object.Path { return pair.Source })) {
		for _, pair := range slices.Backward(group) {
			if directory, stage := order.matchMarker(pair.Source); stage > lowestStages[directory] {
				w.markersByDirectory[directory] = append(w.markersByDirectory[directory], pair.Source)
			}
		}
	}
	return w
}

func listAncestors(path object.Path) (directories []object.Path) {
	for index := range len(path) {
		if path[index] == '/' {
			directories = append(directories, path[:index+1])
		}
	}
	return directories
}

// checkPublishers precedes the deletion of source. It checks the markers above source that the move has deleted before it.
// Concurrent deletions share the check of a directory.
func (w *markerWatch) checkPublishers(ctx context.Context, source object.Path) error {
	stage := w.order.GetStage(source)
	var group sync.WaitGroup
	for _, directory := range listAncestors(source) {
		markers := w.markersByDirectory[directory]
		if len(markers) == 0 {
			continue
		}
		// All deletions in flight are of one stage, so they agree on this count.
		count := sort.Search(len(markers), func(index int) bool { return w.order.GetStage(markers[index]) <= stage })
		group.Go(func() {
			_, _, _ = w.checks.Do(string(directory), func() (any, error) {
				if err := w.checkMarkers(ctx, markers[:count]); err != nil {
					w.failure.CompareAndSwap(nil, &err)
				}
				return nil, nil
			})
		})
	}
	group.Wait()
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// checkAll follows the last deletion.
func (w *markerWatch) checkAll(ctx context.Context) error {
	return w.checkMarkers(ctx, slices.Concat(slices.Collect(maps.Values(w.markersByDirectory))...))
}

func (w *markerWatch) checkMarkers(ctx context.Context, markers []object.Path) error {
	if len(markers) > maxSingleCheckCount {
		markers = w.excludeAbsentMarkers(ctx, markers)
	}
	var group errgroup.Group
	group.SetLimit(pairParallelism)
	for _, marker := range markers {
		group.Go(func() error {
			if err := w.mover.runIdempotent(ctx, func(ctx context.Context) error { return w.checkAbsent(ctx, marker) }); err != nil {
				return &PairError{Pair{Source: marker}, err}
			}
			return nil
		})
	}
	return group.Wait()
}

// excludeAbsentMarkers returns those of markers that no shared listing has found absent. The markers of a listing have
// the same parent and first byte of their names, so that it can leave out the files with other names.
func (w *markerWatch) excludeAbsentMarkers(ctx context.Context, markers []object.Path) (remaining []object.Path) {
	markersByPrefix := map[object.Path][]object.Path{}
	for _, marker := range markers {
		prefix := marker[:min(len(marker)-len(getBaseName(marker))+1, len(marker))]
		markersByPrefix[prefix] = append(markersByPrefix[prefix], marker)
	}
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(pairParallelism)
	for _, siblings := range markersByPrefix {
		group.Go(func() error {
			if len(siblings) == 1 || !w.confirmAbsence(ctx, slices.Sorted(slices.Values(siblings))) {
				mutex.Lock()
				defer mutex.Unlock()
				remaining = append(remaining, siblings...)
			}
			return nil
		})
	}
	_ = group.Wait()
	return remaining
}

// confirmAbsence reports whether one synced listing has found all of the sorted siblings absent. It is false after an
// error too, which checkAbsent then retries or reports.
func (w *markerWatch) confirmAbsence(ctx context.Context, siblings []object.Path) bool {
	ctx, cancel := w.mover.limitRequest(ctx)
	defer cancel()
	prefix, last := siblings[0], siblings[len(siblings)-1]
	for !last.HasPrefix(prefix) || !utf8.ValidString(string(prefix)) {
		prefix = prefix[:len(prefix)-1]
	}
	if w.mover.Client.SyncPrefix(ctx, prefix) != nil {
		return false
	}
	remainingCount := maxEntriesPerMarker * len(siblings)
	options := client.ListOptions{Delimiter: "/", PageSize: min(remainingCount, object.StorePageSize)}
	for entry, err := range w.mover.Client.List(ctx, prefix, options) {
		if remainingCount--; err != nil || remainingCount == 0 {
			return false
		}
		if _, isMarker := slices.BinarySearch(siblings, object.NewPath(prefix.Bucket(), entry.Key)); isMarker {
			return false
		}
	}
	return true
}

// checkAbsent lists marker. After a stat had found it absent, a client's first lookup could miss its next version.
func (w *markerWatch) checkAbsent(ctx context.Context, marker object.Path) error {
	if err := w.mover.Client.Sync(ctx, marker); err != nil {
		return err
	}
	for entry, err := range w.mover.Client.List(ctx, marker, client.ListOptions{PageSize: 1}) {
		if err == nil && entry.Key == marker.Key() {
			err = object.ErrVersionChanged.Withf("the commit marker was written again during the move, and lacks the files " +
				"that were deleted by then; the destination has them all")
		}
		return err
	}
	return nil
}

package transfer

import (
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxCheckedCount bounds the markers of one directory that are checked before each deletion, which would otherwise take
	// quadratic time where each file has its own marker.
	maxCheckedCount = 32
	// fixedCheckedCount is how many markers of the highest stages, such as _SUCCESS, are in every check.
	fixedCheckedCount = 4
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
	// failure is that of the first failed check. The next check of its directory can select other markers.
	failure atomic.Pointer[error]

	mutex sync.Mutex
	// rotations counts the markers of each directory that have been selected in rotation.
	rotations map[object.Path]int
}

func newMarkerWatch(mover *Mover, order MarkerOrder, pairs []Pair) *markerWatch {
	w := &markerWatch{
		mover: mover, order: order, markersByDirectory: map[object.Path][]object.Path{}, rotations: map[object.Path]int{},
	}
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
				if err := w.checkMarkers(ctx, w.selectMarkers(directory, markers[:count])); err != nil {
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

// selectMarkers returns at most maxCheckedCount of markers: the first fixedCheckedCount, and the others in rotation.
func (w *markerWatch) selectMarkers(directory object.Path, markers []object.Path) []object.Path {
	if len(markers) <= maxCheckedCount {
		return markers
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	selected, others := slices.Clone(markers[:fixedCheckedCount]), markers[fixedCheckedCount:]
	for len(selected) < maxCheckedCount {
		selected = append(selected, others[w.rotations[directory]%len(others)])
		w.rotations[directory]++
	}
	return selected
}

// checkAll follows the last deletion.
func (w *markerWatch) checkAll(ctx context.Context) error {
	return w.checkMarkers(ctx, slices.Concat(slices.Collect(maps.Values(w.markersByDirectory))...))
}

func (w *markerWatch) checkMarkers(ctx context.Context, markers []object.Path) error {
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

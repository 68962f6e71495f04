package transfer

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// maxPublisherCount bounds the markers of one directory that are checked before each deletion, which would otherwise take
// quadratic time where each file has its own marker. The others are checked only after the last deletion.
const maxPublisherCount = 4

// markerWatch finds the commit markers that another client writes again after a move has deleted them. Such a marker may
// publish the files that the move has yet to delete.
type markerWatch struct {
	mover *Mover
	order MarkerOrder
	// markersByDirectory has the sources that publish each directory, in descending order of stages, if other sources
	// under it are deleted after them.
	markersByDirectory map[object.Path][]object.Path
	checks             singleflight.Group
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

// findPublishers returns the markers above source that the move deletes before it, at most maxPublisherCount per directory.
func (w *markerWatch) findPublishers(source object.Path) (publishers []object.Path) {
	stage := w.order.GetStage(source)
	for _, directory := range listAncestors(source) {
		markers := w.markersByDirectory[directory]
		for _, marker := range markers[:min(len(markers), maxPublisherCount)] {
			if w.order.GetStage(marker) > stage {
				publishers = append(publishers, marker)
			}
		}
	}
	return publishers
}

// checkPublishers precedes the deletion of source.
func (w *markerWatch) checkPublishers(ctx context.Context, source object.Path) error {
	return w.checkMarkers(ctx, w.findPublishers(source))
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
			_, err, _ := w.checks.Do(string(marker), func() (any, error) {
				return nil, w.mover.runIdempotent(ctx, func(ctx context.Context) error { return w.checkAbsent(ctx, marker) })
			})
			if err != nil {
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

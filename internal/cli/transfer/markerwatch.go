package transfer

import (
	"context"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// markerWatch finds the commit markers that another client writes again after a move has deleted them. Such a marker may
// publish the files that the move has yet to delete.
type markerWatch struct {
	mover *Mover
	order MarkerOrder
	// markerByDirectory has the source that publishes each directory last, if other sources are deleted after it.
	markerByDirectory map[object.Path]object.Path
	checks            singleflight.Group
}

func newMarkerWatch(mover *Mover, order MarkerOrder, pairs []Pair) *markerWatch {
	w := &markerWatch{mover: mover, order: order, markerByDirectory: map[object.Path]object.Path{}}
	for _, pair := range pairs {
		if directory, stage := order.matchMarker(pair.Source); stage > 0 && stage >= order.GetStage(w.markerByDirectory[directory]) {
			w.markerByDirectory[directory] = pair.Source
		}
	}
	publishing := map[object.Path]bool{}
	for _, pair := range pairs {
		for _, marker := range w.findPublishers(pair.Source) {
			publishing[marker] = true
		}
	}
	maps.DeleteFunc(w.markerByDirectory, func(_, marker object.Path) bool { return !publishing[marker] })
	return w
}

// findPublishers returns the markers above source that the move deletes before it.
func (w *markerWatch) findPublishers(source object.Path) (markers []object.Path) {
	stage := w.order.GetStage(source)
	for end := len(source); end > 0; {
		end = strings.LastIndexByte(string(source[:end]), '/')
		if marker, isFound := w.markerByDirectory[source[:end+1]]; isFound && w.order.GetStage(marker) > stage {
			markers = append(markers, marker)
		}
	}
	return markers
}

// checkPublishers precedes the deletion of source.
func (w *markerWatch) checkPublishers(ctx context.Context, source object.Path) error {
	return w.checkMarkers(ctx, w.findPublishers(source))
}

// checkAll follows the last deletion.
func (w *markerWatch) checkAll(ctx context.Context) error {
	return w.checkMarkers(ctx, slices.Collect(maps.Values(w.markerByDirectory)))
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

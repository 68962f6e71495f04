package sidecar

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// takePairs decodes the remaining fields as pairs of a source and a destination.
func (a *arguments) takePairs() []transfer.Pair {
	pairs := make([]transfer.Pair, len(a.fields)/2)
	for index := range pairs {
		pairs[index] = transfer.Pair{Source: a.takePath(), Destination: a.takePath()}
	}
	return pairs
}

// takeListedMarkers decodes a count, and that many paths with their versions.
func (a *arguments) takeListedMarkers() map[client.Path]client.Version {
	versions := map[client.Path]client.Version{}
	for count := a.takeInteger(); count > 0 && a.err == nil; count-- {
		path := a.takePath()
		versions[path] = a.takeVersion()
	}
	return versions
}

// getMarkerStages takes paths. It returns the stage of each.
func (s *session) getMarkerStages(a *arguments) (stages message, err error) {
	order := transfer.NewMarkerOrder(s.cache)
	for _, path := range a.takePaths() {
		stages = append(stages, []byte(strconv.Itoa(order.GetStage(path))))
	}
	return stages, nil
}

// planTransfer takes a flag that a listing has found the sources, and pairs that the caller will upload or download.
// It checks the pairs, and returns their indexes in the order of writing.
func (s *session) planTransfer(a *arguments) (indexes message, err error) {
	isListed, pairs := a.takeFlag(), a.takePairs()
	destinations := make([]client.Path, len(pairs))
	for index, pair := range pairs {
		destinations[index] = pair.Destination
	}
	for _, index := range transfer.NewMarkerOrder(s.cache).OrderWrites(destinations, isListed) {
		indexes = append(indexes, []byte(strconv.Itoa(index)))
	}
	return indexes, transfer.CheckPairs(pairs)
}

// findRecentMarker takes the milliseconds since the sync of a listing, and its markers. It returns one field if
// transfer.MayKeepFingerprint is true.
func (s *session) findRecentMarker(a *arguments) (message, error) {
	syncedAt := clock.Now().Add(-time.Duration(a.takeInteger()) * time.Millisecond)
	if transfer.MayKeepFingerprint(s.ctx, s.cache, a.takeListedMarkers(), syncedAt) {
		return message{[]byte("1")}, nil
	}
	return nil, nil
}

// copyObjects takes a flag to skip absent sources, listed markers and pairs.
// It returns what formatOutcome does. A copy with a commit marker skips no source, because the marker publishes them all.
func (s *session) copyObjects(a *arguments) (message, error) {
	canSkip, listedMarkers, pairs := a.takeFlag(), a.takeListedMarkers(), a.takePairs()
	order := transfer.NewMarkerOrder(s.cache)
	hasMarker := len(listedMarkers) > 0 || slices.ContainsFunc(pairs, func(pair transfer.Pair) bool {
		return order.GetStage(pair.Source) > 0 || order.GetStage(pair.Destination) > 0
	})
	mover := transfer.Mover{Client: s.cache, SkipAbsentSources: canSkip && !hasMarker, ListedMarkers: listedMarkers}
	return s.reportOutcome(mover.Copy(s.ctx, pairs))
}

// moveObjects takes listed markers and pairs. It returns what formatOutcome does.
func (s *session) moveObjects(a *arguments) (message, error) {
	mover := transfer.Mover{Client: s.cache, ListedMarkers: a.takeListedMarkers()}
	results, err := mover.Move(s.ctx, a.takePairs())
	for _, result := range results {
		if err == nil && !result.IsSourceDeleted {
			err = &transfer.PairError{
				Pair: result.Pair, Err: object.ErrVersionChanged.Withf("the source was overwritten during the move, and has not been deleted"),
			}
		}
	}
	return s.reportOutcome(results, err)
}

// deleteObjects takes a flag to skip the trash, and paths. It returns what formatOutcome does.
func (s *session) deleteObjects(a *arguments) (message, error) {
	var retention object.Retention
	if a.takeFlag() {
		retention = object.RetainNothing
	}
	paths := a.takePaths()
	deletions, err := s.checkDeletions(paths, retention)
	if err != nil {
		return formatOutcome(nil, err)
	}
	return s.reportOutcome((&transfer.Mover{Client: s.cache}).Delete(s.ctx, deletions))
}

func (s *session) reportOutcome(results []*transfer.Result, err error) (message, error) {
	s.recordResults(results)
	return formatOutcome(results, err)
}

// formatOutcome returns no field after a success, and the error and the source of a pair that has failed.
// It never reports "not applied" for an operation that has changed an object.
func formatOutcome(results []*transfer.Result, err error) (message, error) {
	failure, isPairError := errors.AsType[*transfer.PairError](err)
	if !isPairError {
		return nil, err
	}
	if cause := object.ToError(err); (cause.Is(object.ErrUnavailable) || cause.Is(object.ErrThrottled)) &&
		slices.ContainsFunc(results, (*transfer.Result).MayHaveChanged) {
		err = object.ErrInternal.Withf("the operation was applied in part, and then failed: %v", cause)
	}
	return message{formatError(err), []byte(failure.Source)}, nil
}

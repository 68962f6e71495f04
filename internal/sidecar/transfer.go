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

// planTransfer takes pairs that the caller will upload or download. It checks them, and returns the stage of each.
func (s *session) planTransfer(a *arguments) (stages message, err error) {
	pairs, order := a.takePairs(), transfer.NewMarkerOrder(s.cache)
	for _, pair := range pairs {
		stages = append(stages, []byte(strconv.Itoa(order.GetStage(pair.Destination))))
	}
	return stages, transfer.CheckPairs(pairs)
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

// copyObjects takes a field that is nonempty to skip absent sources, listed markers and pairs.
// It returns what formatOutcome does.
func (s *session) copyObjects(a *arguments) (message, error) {
	mover := transfer.Mover{Client: s.cache, SkipAbsentSources: a.takeString() != "", ListedMarkers: a.takeListedMarkers()}
	return s.reportOutcome(mover.Copy(s.ctx, a.takePairs()))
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

// deleteObjects takes paths. It returns what formatOutcome does.
func (s *session) deleteObjects(a *arguments) (message, error) {
	paths := make([]client.Path, len(a.fields))
	for index := range paths {
		paths[index] = a.takePath()
	}
	if err := s.server.history.checkDeletions(s.ctx, s.cache, paths); err != nil {
		return formatOutcome(nil, err)
	}
	return s.reportOutcome((&transfer.Mover{Client: s.cache}).Delete(s.ctx, paths))
}

func (s *session) reportOutcome(results []*transfer.Result, err error) (message, error) {
	s.server.history.recordResults(results)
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

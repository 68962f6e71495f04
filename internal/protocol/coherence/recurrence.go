package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// This file is R17. A store can return to a fingerprint, so a response can be that of a later write than the source which
// has the same fingerprint. A version from in between must then not replace that source.

// canFollowSource reports whether a source that is still fresh can be older than the write that result describes.
// The Last-Modified of a multipart upload is its start.
func (e *Engine) canFollowSource(result *scheduler.ObserveResult) bool {
	return result.Version.Exists() &&
		(!result.Version.ETag.IsSinglePart() || result.Version.IsModifiedWithin(e.getMarkerAge(result.StartedAt), result.Date))
}

// SetFloors calls done, which can be at once, when no store response that is older than result and differs from it can
// still become the source of path. It revokes nothing, so its caller then checks that the source has the version of result.
func (e *Engine) SetFloors(path object.Path, result *scheduler.ObserveResult, done func(error)) {
	if !e.canFollowSource(result) {
		done(nil)
		return
	}
	e.runAsOwner(path, done, func(finish func(clock.Time, error)) {
		r := &round{names: span.Set{span.OfPath(path)}, startedAt: result.StartedAt}
		r.response = newPathSnapshot(path, version{result.Version, result.StorageClass})
		e.setOwnFloor(r)
		e.addWatchedHolders(r)
		holders := map[peer.Worker]bool{}
		join := peer.Join(len(r.targets), func(err error) { finish(0, err) })
		for _, t := range r.targets {
			if t.Incarnation == e.network.Self.Incarnation || holders[t.Worker] {
				join(nil)
				continue
			}
			holders[t.Worker] = true
			floorMethod.Call(e.network, t.Worker, &floorRequest{path, r.number}, e.network.NewDeadline(), func(_ *peer.Empty, err error) {
				join(e.ignoreIfDeparted(t.Worker, err))
			})
		}
	})
}

type floorRequest struct {
	Path        object.Path
	RoundNumber uint64
}

var floorMethod = peer.Method[floorRequest, peer.Empty]{Name: "floor", AwaitsDeparture: true}

func (e *Engine) handleFloor(from peer.Worker, request *floorRequest, reply func(*peer.Empty, error)) {
	e.setFloor(&floor{names: span.Set{span.OfPath(request.Path)}, sender: from.Incarnation, roundNumber: request.RoundNumber})
	reply(new(peer.Empty), nil)
}

package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// Sync calls done once no worker can show a version of path that the store held only before the call.
// isRemoval is false after a write that cannot have emptied a directory.
func (e *Engine) Sync(path object.Path, isRemoval bool, done func(error)) {
	hash := path.Hash()
	e.waitForOwnership(hash, e.ownership.ownsPath, e.network.NewDeadline(), func(_ clock.Time, err error) {
		if err != nil {
			done(err)
			return
		}
		if directory, isMarker := e.config.Markers.MatchPath(path); isMarker && !isRemoval {
			e.SyncPrefix(directory, done) // R14
			return
		}
		ownedSince, shared := e.ownership.settled, e.retainRegistration(getDirectory(path))
		finish := func(_ clock.Time, err error) {
			e.releaseReference(shared)
			if err == nil && !ownedSince.retains(hash) { // R1
				err = object.ErrNotOwner
			}
			done(err)
		}
		e.activateRegistration(shared, func(err error) { // R2
			if err != nil {
				finish(0, err)
				return
			}
			r := &round{names: span.Set{span.OfPath(path)}, isRemoval: isRemoval, isOwnPath: true}
			e.addWatchedHolders(r)
			e.runRound(r, finish)
		})
	})
}

// SyncPrefix is Sync for every path that starts with prefix. Any worker can run it. The calls that arrive during one
// round share the next.
func (e *Engine) SyncPrefix(prefix object.Path, done func(error)) {
	if e.network.Ring == nil {
		done(object.ErrNotOwner)
		return
	}
	waiters, isRunning := e.prefixSyncs[prefix]
	e.prefixSyncs[prefix] = append(waiters, done)
	if !isRunning {
		e.runPrefixSync(prefix)
	}
}

func (e *Engine) runPrefixSync(prefix object.Path) {
	waiters, shared := e.prefixSyncs[prefix], e.retainRegistration(getDirectory(prefix))
	e.prefixSyncs[prefix] = nil
	finish := func(_ clock.Time, err error) {
		e.releaseReference(shared)
		for _, waiter := range waiters {
			waiter(err)
		}
		if len(e.prefixSyncs[prefix]) > 0 {
			e.runPrefixSync(prefix)
		} else {
			delete(e.prefixSyncs, prefix)
		}
	}
	e.activateRegistration(shared, func(err error) { // R2
		if err != nil {
			finish(0, err)
			return
		}
		request := &publishRequest{Directory: shared.directory}
		publishMethod.CallOwner(e.network, shared.hash, request, e.network.NewDeadline(), func(reply *publishReply, err error) {
			if err != nil {
				finish(0, err)
				return
			}
			r := &round{names: span.Set{span.OfPrefix(prefix)}, isRemoval: true}
			r.addTargets(reply.Sharers...) // R3
			e.addWatchedHolders(r)
			e.runRound(r, finish)
		})
	})
}

// getMarkerAge returns the age, at its response, above which a commit marker was written over a staleness bound before
// the store request that started at startedAt. P3 then covers everything that was written before the marker (R14).
func (e *Engine) getMarkerAge(startedAt clock.Time) time.Duration {
	return e.config.StalenessBound + clock.AddDrift(e.network.Now().Sub(startedAt))
}

// equalWritePeriod bounds the time between the starts of two writes with one Last-Modified. It is that header's resolution,
// plus the assumed disagreement between the clocks of the store's servers.
const equalWritePeriod = time.Second + 100*time.Millisecond

// syncedMarker is the latest version of a commit marker whose directory this worker has synced.
type syncedMarker struct {
	version object.Fingerprint
	// seenAt is a time at which the store had already returned version.
	seenAt clock.Time
	// isFinal means that a sync has started after every write that can have this fingerprint did.
	isFinal bool
}

// isMarkerSynced reports whether shown, a version of the marker at path, needs no further sync of its directory (R14).
func (e *Engine) isMarkerSynced(path object.Path, shown object.Fingerprint, now clock.Time) bool {
	synced, _ := e.syncedMarkers.get(path, now)
	return synced.isFinal && synced.version == shown
}

// recordSyncedMarker follows a sync of a marker's directory that started at syncedAt, after a store response whose Date is
// date. A later write of equal bytes can get the same fingerprint, and must publish the directory too (R14).
func (e *Engine) recordSyncedMarker(path object.Path, shown object.Fingerprint, date int64, syncedAt clock.Time) {
	now := e.network.Now()
	synced, _ := e.syncedMarkers.get(path, now)
	if synced.version != shown {
		synced = syncedMarker{version: shown, seenAt: syncedAt}
	}
	synced.isFinal = synced.isFinal || !shown.IsModifiedWithin(0, date) || syncedAt.Sub(synced.seenAt) > clock.AddDrift(equalWritePeriod)
	e.syncedMarkers.set(path, synced, now)
}

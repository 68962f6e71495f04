package coherence

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// Sync calls done once no worker can show a version of path that the store held only before the call.
// isRemoval is false after a write that cannot have emptied a directory.
func (e *Engine) Sync(path object.Path, isRemoval bool, done func(error)) {
	if directory, isMarker := e.config.Markers.MatchPath(path); isMarker {
		e.waitForOwnership(path.Hash(), e.ownership.ownsPath, e.network.NewDeadline(), func(_ clock.Time, err error) {
			if err != nil {
				done(err)
			} else {
				e.syncPrefix(directory, false, done) // R14
			}
		})
		return
	}
	e.runAsOwner(path, done, func(finish func(clock.Time, error)) {
		r := &round{names: span.Set{span.OfPath(path)}, isRemoval: isRemoval, isOwnPath: true}
		e.addWatchedHolders(r)
		e.runRound(r, finish)
	})
}

// runAsOwner starts operation once this worker owns path and shares its directory, and passes its result to done.
func (e *Engine) runAsOwner(path object.Path, done func(error), operation func(finish func(clock.Time, error))) {
	hash := path.Hash()
	e.waitForOwnership(hash, e.ownership.ownsPath, e.network.NewDeadline(), func(_ clock.Time, err error) {
		if err != nil {
			done(err)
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
			operation(finish)
		})
	})
}

// SyncPrefix is Sync for every path that starts with prefix, and also ends their final attributes. Any worker can run it.
func (e *Engine) SyncPrefix(prefix object.Path, done func(error)) { e.syncPrefix(prefix, true, done) }

// prefixSync is the calls that share one round.
type prefixSync struct {
	waiters []func(error)
	// isAnnounced is false if all are for commit markers. Those publish writes, which change no final attributes.
	isAnnounced bool
}

// syncPrefix starts a round, or joins the next one if one is running.
func (e *Engine) syncPrefix(prefix object.Path, isAnnounced bool, done func(error)) {
	if e.network.Ring == nil {
		done(object.ErrNotOwner)
		return
	}
	next, isRunning := e.prefixSyncs[prefix]
	if next == nil {
		next = new(prefixSync)
		e.prefixSyncs[prefix] = next
	}
	next.waiters, next.isAnnounced = append(next.waiters, done), next.isAnnounced || isAnnounced
	if !isRunning {
		e.runPrefixSync(prefix)
	}
}

func (e *Engine) runPrefixSync(prefix object.Path) {
	current, shared := e.prefixSyncs[prefix], e.retainRegistration(getDirectory(prefix))
	e.prefixSyncs[prefix] = nil
	finish := func(_ clock.Time, err error) {
		e.releaseReference(shared)
		for _, waiter := range current.waiters {
			waiter(err)
		}
		if e.prefixSyncs[prefix] != nil {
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
			join := peer.Join(2, func(err error) { finish(0, err) })
			e.runRound(r, func(_ clock.Time, err error) { join(err) })
			if current.isAnnounced {
				e.announceSync(prefix, r.deadline, join) // R16
			} else {
				join(nil)
			}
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

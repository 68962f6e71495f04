package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

func (o *owner) syncPath(path object.Path, isRemoval bool, done func(error)) {
	if directory, isMarker := o.config.Markers.MatchPath(path); isMarker {
		o.waitForOwnership(path.Hash(), o.ownership.ownsPath, o.network.NewDeadline(), func(_ clock.Time, err error) {
			if err != nil {
				done(err)
				return
			}
			// R14. The caller has written the marker, or knows of a write, so a return to the confirmed version is another one.
			finish := peer.Join(2, done)
			o.rounds.syncPrefix(directory, false, finish)
			o.forgetMarkers(span.Set{span.OfPath(path)}, finish)
		})
		return
	}
	o.revokePath(path, isRemoval, done)
}

// syncRevealedPath is the sync after a read. That is no write of a marker, so only a version that its home has not confirmed
// syncs the directory (R14).
func (o *owner) syncRevealedPath(revealed Revelation, priority scheduler.Priority, done func(error)) {
	path := revealed.Path
	if !o.isMarkerKey(path.Key()) {
		o.revokePath(path, revealed.IsRemoval, done)
		return
	}
	readMarker := peer.Join(2, func(err error) {
		if err != nil {
			done(err)
			return
		}
		o.guessVersion(path, priority, func(version object.Fingerprint, _ object.StorageClass, _ scheduler.Payload, err error) {
			// The revealed marker can be new, also if it has been deleted since, and a sync needs no store request.
			if err != nil || (!revealed.IsAbsent && !version.Exists()) {
				o.syncPath(path, revealed.IsRemoval, done)
				return
			}
			done(nil)
		})
	})
	o.revokePath(path, revealed.IsRemoval, readMarker)
	if revealed.IsAbsent {
		o.forgetMarkers(span.Set{span.OfPath(path)}, readMarker)
	} else {
		readMarker(nil)
	}
}

func (o *owner) revokePath(path object.Path, isRemoval bool, done func(error)) {
	o.runAsOwner(path, done, func(finish func(clock.Time, error)) {
		r := &round{names: span.Set{span.OfPath(path)}, isRemoval: isRemoval, isOwnPath: true}
		o.rounds.addWatchedServers(r)
		o.rounds.runRound(r, finish)
	})
}

// runAsOwner starts operation once this worker owns path and shares its directory, and passes its result to done.
func (o *owner) runAsOwner(path object.Path, done func(error), operation func(finish func(clock.Time, error))) {
	hash := path.Hash()
	o.waitForOwnership(hash, o.ownership.ownsPath, o.network.NewDeadline(), func(_ clock.Time, err error) {
		if err != nil {
			done(err)
			return
		}
		ownedSince, shared := o.ownership.settled, o.sharer.retainRegistration(getDirectory(path))
		finish := func(_ clock.Time, err error) {
			o.sharer.releaseReference(shared)
			if err == nil && !ownedSince.retains(hash) { // R1
				err = object.ErrNotOwner
			}
			done(err)
		}
		o.sharer.activateRegistration(shared, func(err error) { // R2
			if err != nil {
				finish(0, err)
				return
			}
			operation(finish)
		})
	})
}

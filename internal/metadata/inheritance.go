package metadata

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/peer"
	"github.com/loxbridge/ringcache/internal/ring"
)

// A new owner that has not yet observed or synced a path may adopt its previous version: one that is at least as new as
// any that was shown or acknowledged before the takeover. An heir finds it in its standby copies. A joiner asks the
// path's second choice, which was its owner or, if the joiner replaces an incarnation, its heir.

// previousVersion is a version with the start of its observation. confirmedAt is 0 if there is none.
type previousVersion struct {
	version     object.Fingerprint
	confirmedAt clock.Time
}

// findPreviousVersion returns the version of path as of the end of epoch, if this worker was then its owner or heir.
func (o *Owner) findPreviousVersion(path object.Path, epoch uint64) (found previousVersion) {
	hash := path.Hash()
	index := o.ownership.findEpoch(epoch)
	if firstIndex, since := o.ownership.getTenure(hash, index); firstIndex > index {
		found = o.findStandbyVersion(path, epoch)
	} else if e := o.table.find(path, hash); e != nil && since != 0 && e.floor >= since {
		if e.state != stateUnknown && e.floor > o.syncs.getRangeFloor(path) {
			return previousVersion{o.table.getVersion(e), e.confirmedAt}
		}
	} else if !o.isWatchedSince(path, since) {
		found = o.findStandbyVersion(path, o.ownership.epochs[firstIndex].ring.Epoch-1)
	}
	if found.confirmedAt <= o.syncs.getRangeFloor(path) {
		return previousVersion{}
	}
	return found
}

// isWatchedSince reports whether a view can have shown path absent during the tenure that began at since.
func (o *Owner) isWatchedSince(path object.Path, since clock.Time) (isWatched bool) {
	o.watches.visitCovering(path, func(w *Watch, name string, isPrefix bool) {
		isWatched = isWatched || w.appliesSince(since) && (!isPrefix || !w.isListedPrefix(name))
	})
	return isWatched
}

// canAdopt reports whether this worker has observed and synced nothing about the owned path since a recent takeover.
// If so, it returns the last epoch before the takeover.
func (o *Owner) canAdopt(path object.Path, now clock.Time) (epoch uint64, ok bool) {
	if now.Sub(o.ownership.takeoverAt) >= o.config.MaxStaleness {
		return 0, false
	}
	hash := path.Hash()
	firstIndex, since := o.ownership.getTenure(hash, len(o.ownership.epochs)-1)
	if since == 0 || now.Sub(since) >= o.config.MaxStaleness {
		return 0, false
	}
	if e := o.table.find(path, hash); e != nil && e.floor >= since || o.isWatchedSince(path, since) {
		return 0, false
	}
	return o.ownership.epochs[firstIndex].ring.Epoch - 1, true
}

func (o *Owner) isUsable(path object.Path, previous previousVersion, now clock.Time) bool {
	return previous.confirmedAt > o.syncs.getRangeFloor(path) && now.Sub(previous.confirmedAt) < o.config.MaxStaleness
}

// findInheritedVersion returns the previous version of an owned path from this worker's own standby copies.
func (o *Owner) findInheritedVersion(path object.Path, now clock.Time) (previous previousVersion, ok bool) {
	if epoch, ok := o.canAdopt(path, now); ok {
		previous = o.findStandbyVersion(path, epoch)
	}
	return previous, o.isUsable(path, previous, now)
}

// isInServedView reports whether a listing can show path.
func (o *Owner) isInServedView(path object.Path) (isServed bool) {
	o.watches.visitCovering(path, func(w *Watch, name string, isPrefix bool) {
		isServed = isServed || w.IsServed && (!isPrefix || !w.isListedPrefix(name))
	})
	return isServed
}

// tryInheritedLookup is TryLookup for a path without an entry. It changes nothing, so a failure causes no burst of
// events: the refreshes insert the entries. It can run during a merge of another section.
func (o *Owner) tryInheritedLookup(path object.Path, now clock.Time) (version object.Fingerprint, ok bool) {
	if o.isInMergingSection(path) {
		return version, false
	}
	previous, ok := o.findInheritedVersion(path, now)
	if !ok || o.isInServedView(path) || !o.network.HoldsLeases(now) {
		return version, false
	}
	return previous.version, true
}

// adoptVersion makes previous the entry of a path for which canAdopt holds.
func (o *Owner) adoptVersion(path object.Path, previous previousVersion, now clock.Time) {
	// The previous owner can have failed while it revoked an older version in a view.
	o.revokePath(path, false)
	o.setEntry(path, o.table.find(path, path.Hash()), previous.version, previous.confirmedAt, now)
	o.sendRevocations()
}

// serveInheritedVersion reports whether it has served l from a standby copy.
func (o *Owner) serveInheritedVersion(l *lookup, now clock.Time) bool {
	previous, ok := o.findInheritedVersion(l.path, now)
	switch {
	case !ok:
	case o.isInServedView(l.path):
		o.network.CountEvent("standby_adopted")
		o.adoptVersion(l.path, previous, now)
		o.serveLookup(l)
	default:
		o.network.CountEvent("standby_served")
		l.done(previous.version, nil, nil)
	}
	return ok
}

type handoverRequest struct {
	Path  object.Path
	Epoch uint64
}

type handoverReply struct {
	Version object.Fingerprint
	IsKnown bool
	// Age is the time since the start of the version's observation.
	Age time.Duration
}

var handoverMethod = peer.Method[handoverRequest, handoverReply]{Name: "handover"}

// offerMethod tells a joiner that the sender has entries or standby copies to hand over.
var offerMethod = peer.Method[peer.Empty, peer.Empty]{Name: "offer"}

// Each request for a handover costs one credit and each adopted version earns handoverReward, so that a joiner stops
// asking if its misses were not cached before it joined either.
const (
	maxHandoverCredit = 4096
	handoverReward    = 16
)

func (o *Owner) offerHandover(previous, current *ring.Ring) {
	for i := 0; i < len(current.Members) && (o.table.countEntries() > 0 || o.standbyBytes > 0); i++ {
		if member := current.Members[i].Incarnation; previous.FindMember(member) == nil {
			offerMethod.Call(o.network, member, &peer.Empty{}, o.network.NewDeadline(), func(*peer.Empty, error) {})
		}
	}
}

func (o *Owner) handleOffer(from peer.Address, _ *peer.Empty, reply func(*peer.Empty, error)) {
	o.offers[from.Incarnation] = true
	reply(&peer.Empty{}, nil)
}

func (o *Owner) handleHandover(_ peer.Address, request *handoverRequest, reply func(*handoverReply, error)) {
	now, result := o.network.Now(), &handoverReply{}
	if o.ownership.findEpoch(request.Epoch+1) >= 0 {
		if found := o.findPreviousVersion(request.Path, request.Epoch); found.confirmedAt != 0 {
			result = &handoverReply{found.version, true, now.Sub(found.confirmedAt)}
		}
	}
	reply(result, nil)
}

// requestHandover reports whether it has asked for the previous version of the flight's path. If that cannot be
// adopted, it calls observe.
func (o *Owner) requestHandover(f *flight, observe func()) bool {
	current := o.network.Ring
	epoch, ok := o.canAdopt(f.path, f.startedAt)
	if !ok || o.ownership.findEpoch(epoch) >= 0 || o.handoverCredit == 0 || len(current.Members) < 2 {
		return false
	}
	_, heir := current.GetOwnerAndHeirIndexes(f.path.Hash())
	if !o.offers[current.Members[heir].Incarnation] {
		return false
	}
	o.handoverCredit--
	// The deadline has passed at the first retransmission, so a silent worker delays the miss only until then.
	handoverMethod.Call(o.network, current.Members[heir].Incarnation, &handoverRequest{f.path, epoch}, f.startedAt, func(reply *handoverReply, err error) {
		if o.flights[f.path] != f {
			return
		}
		var previous previousVersion
		if err == nil && reply.IsKnown {
			previous = previousVersion{reply.Version, f.startedAt.Add(-clock.AddDrift(reply.Age))}
		}
		now := o.network.Now()
		if _, ok := o.canAdopt(f.path, now); ok && o.isUsable(f.path, previous, now) {
			o.adoptVersion(f.path, previous, now)
			o.network.CountEvent("version_handed_over")
			o.handoverCredit = min(o.handoverCredit+handoverReward, maxHandoverCredit)
			o.abortFlight(f)
		} else {
			observe()
		}
	})
	return true
}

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
	} else if !o.getStateWithoutEntry(path, since).isWatched {
		found = o.findStandbyVersion(path, o.ownership.epochs[firstIndex].ring.Epoch-1)
	}
	if found.confirmedAt <= o.syncs.getRangeFloor(path) {
		return previousVersion{}
	}
	return found
}

// canAdopt reports whether this worker has shown and synced nothing about the owned path since a recent takeover.
// If so, it returns the last epoch before the takeover.
func (o *Owner) canAdopt(path object.Path, now clock.Time) (epoch uint64, ok bool) {
	hash := path.Hash()
	firstIndex, since := o.ownership.getTenure(hash, len(o.ownership.epochs)-1)
	if since == 0 || now.Sub(since) >= o.config.MaxStaleness {
		return 0, false
	}
	e := o.table.find(path, hash)
	return o.ownership.epochs[firstIndex].ring.Epoch - 1, (e == nil || e.floor < since) && !o.getStateWithoutEntry(path, since).isWatched
}

// adoptVersion makes previous the entry of a path for which canAdopt holds, unless it is expired or synced.
func (o *Owner) adoptVersion(path object.Path, previous previousVersion, now clock.Time) bool {
	if previous.confirmedAt <= o.syncs.getRangeFloor(path) || now.Sub(previous.confirmedAt) >= o.config.MaxStaleness {
		return false
	}
	// The previous owner can have failed while it revoked an older version in a view.
	o.revokePath(path, false)
	o.setEntry(path, o.table.find(path, path.Hash()), previous.version, previous.confirmedAt, now)
	o.sendRevocations()
	return true
}

// adoptStandbyVersion reports whether it has given path an entry from this worker's own records.
func (o *Owner) adoptStandbyVersion(path object.Path, now clock.Time) bool {
	epoch, ok := o.canAdopt(path, now)
	return ok && o.adoptVersion(path, o.findPreviousVersion(path, epoch), now)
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
		now := o.network.Now()
		if _, ok := o.canAdopt(f.path, now); ok && err == nil && reply.IsKnown &&
			o.adoptVersion(f.path, previousVersion{reply.Version, f.startedAt.Add(-clock.AddDrift(reply.Age))}, now) {
			o.network.CountEvent("version_handed_over")
			o.handoverCredit = min(o.handoverCredit+handoverReward, maxHandoverCredit)
			o.abortFlight(f)
		} else {
			observe()
		}
	})
	return true
}

package coherence

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// prefixSync is the calls that share one round.
type prefixSync struct {
	waiters []func(error)
	// isAnnounced is false if all are for commit markers. Those publish writes, which change no final attributes.
	isAnnounced bool
}

// syncPrefix starts a round, or joins the next one if one is running.
func (rr *roundRunner) syncPrefix(prefix object.Path, isAnnounced bool, done func(error)) {
	if rr.network.Ring == nil {
		done(object.ErrNotOwner)
		return
	}
	next, isRunning := rr.prefixSyncs[prefix]
	if next == nil {
		next = new(prefixSync)
		rr.prefixSyncs[prefix] = next
	}
	next.waiters, next.isAnnounced = append(next.waiters, done), next.isAnnounced || isAnnounced
	if !isRunning {
		rr.runPrefixSync(prefix)
	}
}

func (rr *roundRunner) runPrefixSync(prefix object.Path) {
	current, shared := rr.prefixSyncs[prefix], rr.sharer.retainRegistration(getDirectory(prefix))
	rr.prefixSyncs[prefix] = nil
	finish := func(_ clock.Time, err error) {
		rr.sharer.releaseReference(shared)
		for _, waiter := range current.waiters {
			waiter(err)
		}
		if rr.prefixSyncs[prefix] != nil {
			rr.runPrefixSync(prefix)
		} else {
			delete(rr.prefixSyncs, prefix)
		}
	}
	rr.sharer.activateRegistration(shared, func(err error) { // R2
		if err != nil {
			finish(0, err)
			return
		}
		request := &publishRequest{Directory: shared.directory}
		publishMethod.CallOwner(rr.network, shared.hash, request, rr.network.NewDeadline(), func(reply *publishReply, err error) {
			if err != nil {
				finish(0, err)
				return
			}
			r := &round{names: span.Set{span.OfPrefix(prefix)}, isRemoval: true}
			r.addTargets(reply.Sharers...) // R3
			rr.addWatchedServers(r)
			join := peer.Join(2, func(err error) { finish(0, err) })
			rr.runRound(r, func(_ clock.Time, err error) { join(err) })
			if current.isAnnounced {
				rr.announceSync(prefix, 0, r.deadline, join) // R16
			} else {
				join(nil)
			}
		})
	})
}

// announceSync calls done once every member of the current epoch has logged a sync of prefix, as those of announcedEpoch have.
// Under the leases of a settled epoch, no former member can still answer, and the membershipInterval of any later one has yet
// to start. A ring change repeats it, because attributes can have moved from a member that had not logged it yet (R25).
func (rr *roundRunner) announceSync(prefix object.Path, announcedEpoch uint64, deadline clock.Time, done func(error)) {
	rr.waitForLeases(deadline, func(_ clock.Time, err error) {
		switch {
		case err != nil:
			done(err)
		case rr.network.Ring.Epoch == announcedEpoch:
			done(nil)
		case !rr.network.IsSettled():
			rr.network.WaitForChange(func() { rr.announceSync(prefix, announcedEpoch, deadline, done) })
		default:
			members, request := peer.GetWorkers(rr.network.Ring), &announceSyncRequest{prefix, rr.network.Ring.Epoch}
			finish := peer.Join(len(members), func(err error) {
				if err != nil {
					done(err)
					return
				}
				rr.announceSync(prefix, request.Epoch, deadline, done)
			})
			for _, member := range members {
				announceSyncMethod.Call(rr.network, member, request, deadline, func(_ *peer.Empty, err error) {
					finish(rr.ignoreIfDeparted(member, err))
				})
			}
		}
	})
}

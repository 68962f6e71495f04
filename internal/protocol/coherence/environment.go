package coherence

import (
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// environment is what every role has: the settings, the effects, and the epochs.
type environment struct {
	config  Config
	timing  policy.Timing
	network *peer.Network
	host    Host
	planner Planner
	// ownership follows the Engine's AdoptEpoch and SettleEpoch. Only the home sets its rebuilt epoch.
	ownership ownership
	ruleSet
	pinSet
}

// getRetention returns the longest that a staleness on any worker's clock lasts on this one.
func (e *environment) getRetention() time.Duration { return clock.AddDrift(e.timing.Staleness) }

// getTombstoneLifetime returns how long a lookup or a listing counts as a repetition of an earlier one (R13).
func (e *environment) getTombstoneLifetime() time.Duration { return 2 * e.timing.Staleness }

// waitForLeases calls done once this worker holds its leases, which can be at once, with the time at which it did.
func (e *environment) waitForLeases(deadline clock.Time, done func(now clock.Time, err error)) {
	switch now := e.network.Now(); {
	case e.network.IsStopped():
		done(now, object.ErrNotOwner)
	case now >= deadline:
		done(now, peer.ErrTimeout)
	case e.network.HoldsLeases(now):
		done(now, nil)
	default:
		e.network.WaitForChange(func() { e.waitForLeases(deadline, done) })
	}
}

// waitForOwnership is waitForLeases, and also waits until isOwned reports that hash has been taken over.
func (e *environment) waitForOwnership(hash uint64, isOwned func(uint64) bool, deadline clock.Time, done func(clock.Time, error)) {
	switch now := e.network.Now(); {
	case e.network.IsOwnedElsewhere(hash):
		done(now, object.ErrNotOwner)
	case now >= deadline:
		done(now, peer.ErrTimeout)
	case e.network.HoldsLeases(now) && isOwned(hash):
		done(now, nil)
	default:
		e.network.WaitForChange(func() { e.waitForOwnership(hash, isOwned, deadline, done) })
	}
}

func (e *environment) isMarkerKey(key string) bool {
	_, isMarker := e.config.Markers.MatchKey(key)
	return isMarker
}

func (e *environment) isMarkerEntry(listed *object.Entry) bool {
	return !listed.IsPrefix() && e.isMarkerKey(listed.Key)
}

// CountPages returns the number of LISTs that entryCount entries take.
func (e *environment) CountPages(entryCount int) int {
	return max((entryCount+e.config.PageSize-1)/e.config.PageSize, 1)
}

// countReopeningParts leaves slack in each page, because the split keys are old or sampled.
func (e *environment) countReopeningParts(entryCount int) int {
	return e.CountPages(entryCount + entryCount/8)
}

// isRefusal reports whether err is a 4xx status, with which the store can answer one kind of request and not another.
func isRefusal(err error) bool { return err != nil && object.ToError(err).Status/100 == 4 }

// isRetryable reports whether a request that failed with err should be routed again.
func (e *environment) isRetryable(err error) bool {
	return errors.Is(err, object.ErrNotOwner) && !e.network.IsStopped()
}

// ignoreIfDeparted returns err, which is that of a call to target, or nil if target has departed (R9).
func (e *environment) ignoreIfDeparted(target peer.Worker, err error) error {
	if err != nil && e.network.GetDepartureTime(target) != 0 {
		return nil
	}
	return err
}

// runWaiters runs a batch of waiters in each event, from this one on, so that a stampede does not delay the heartbeats.
func (e *environment) runWaiters(waiters []func(error), err error) {
	count := min(len(waiters), policy.BatchSize, 4*e.config.PageSize)
	for _, waiter := range waiters[:count] {
		waiter(err)
	}
	if count < len(waiters) {
		e.network.AfterFunc(0, func() { e.runWaiters(waiters[count:], err) })
	}
}

// isLive reports whether the view can still be asked for anything.
func (e *environment) isLive(w *watch) bool { return w.closedAt == 0 && !e.network.HasLeft(w.Server) }

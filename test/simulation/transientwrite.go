package simulation

import (
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// A key that goes from A to B and back to A while a store response with B is in flight looks unchanged to every later store
// request (R17). Independent writes hardly ever do that, so this part of the workload does it on purpose.

// startTransientWrite can change a key under prefix, which the store is about to read, and undoes that after the read.
func (s *simulation) startTransientWrite(prefix object.Path) {
	k, needsFirstListing := s.transientKey, s.transientKey != nil && s.transientKey.path.HasPrefix(prefix)
	switch keys := s.store.getKeysUnder(prefix.Key()); {
	case s.config.transientWriteChance == 0 || s.now >= s.faultsEndAt:
		return
	case needsFirstListing:
		s.transientKey = nil
	case len(keys) > 0 && s.drawChance(s.config.transientWriteChance):
		k = pick(s.random, keys...)
	default:
		return
	}
	if _, isMarker := s.config.node.Markers.MatchKey(k.key); isMarker { // restoreDirectory restores those
		return
	}
	previous, transient := k.getLatest(), s.store.newETag()
	s.writeDirectly(k, transient)
	s.schedule(nil, 1, func() {
		s.count("transient_write_undone")
		if previous.Exists() {
			s.restoreVersion(k, previous)
		} else {
			s.writeDirectly(k, object.ETag{})
		}
		s.revealKey(k, transient, needsFirstListing, func(error) {
			s.schedule(nil, s.drawDuration(0, 3*s.config.listLatency), func() { s.probeKey(k) })
		})
	})
}

// revealKey sends a request that the store can have to answer, and that then shows that k has lost the content transient.
func (s *simulation) revealKey(k *keyHistory, transient object.ETag, needsFirstListing bool, done func(error)) {
	switch choice := s.random.IntN(8); {
	case needsFirstListing, choice == 0:
		directory := k.key[:strings.LastIndexByte(k.key, '/')+1]
		s.sendUnrecorded(s.newFirstPage(s.newListing(directory, pick(s.random, "", "/"))), done)
	case choice == 1:
		s.sendConditionalDelete(k, transient, done)
	case choice < 4:
		request := pick(s.random, s.queries...)
		request.MaxKeys, request.Caller.IsStrict = object.StorePageSize, true
		s.sendUnrecorded(s.newFirstPage(request), done)
	default:
		s.sendUnrecorded(s.newLookup(k, s.drawChance(0.5), s.drawChance(0.7)), done)
	}
}

// sendConditionalDelete is recorded in the history, because it is applied if k returns to content meanwhile, or even later.
func (s *simulation) sendConditionalDelete(k *keyHistory, content object.ETag, done func(error)) {
	record, isFinished := s.history.BeginWrite(clientName, k.path, history.Absent, false), false
	finish := func(err error) {
		if !isFinished {
			isFinished = true
			record.End(toHistoryOutcome(err))
			done(err)
		}
	}
	s.callWorker(pick(s.random, s.workers...), s.newMutation(k, object.ETag{}, object.WriteConditions{IfMatch: content.Quoted()}, s.now+time.Second), finish)
	s.schedule(nil, time.Second, func() { finish(errConnection) })
}

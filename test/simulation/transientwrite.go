package simulation

import (
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
)

// A key that goes from A to B and back to A while a store response with B is in flight looks unchanged to every later store
// request (R17). Independent writes hardly ever do that, so this part of the workload does it on purpose.

// startTransientWrite can change a key under prefix, which the store is about to read, and undoes that after the read.
func (s *simulation) startTransientWrite(prefix object.Path) {
	if s.config.transientWriteChance == 0 || s.now >= s.faultsEndAt || !s.drawChance(s.config.transientWriteChance) {
		return
	}
	keys := s.store.getKeysUnder(prefix.Key())
	if len(keys) == 0 {
		return
	}
	k := pick(s.random, keys...)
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
		s.revealKey(k, transient, func(error) {
			s.schedule(nil, s.drawDuration(0, 3*s.config.listLatency), func() { s.probeKey(k) })
		})
	})
}

// revealKey sends a request that the store can have to answer, and that then shows that k has lost the content transient.
func (s *simulation) revealKey(k *keyHistory, transient object.ETag, done func(error)) {
	var o operation
	switch s.random.IntN(8) {
	case 0:
		s.callWorker(pick(s.random, s.workers...), s.newMutation(k, object.ETag{}, object.WriteConditions{IfMatch: transient.Quoted()}, s.now+time.Second), done)
		return
	case 1:
		directory := k.path[:strings.LastIndexByte(string(k.path), '/')+1]
		o = s.newFirstPage(object.ListRequest{Prefix: directory, Delimiter: pick(s.random, "", "/"), MaxKeys: object.StorePageSize})
	case 2, 3:
		request := pick(s.random, s.queries...)
		request.MaxKeys, request.Caller.IsStrict = object.StorePageSize, true
		o = s.newFirstPage(request)
	default:
		o = s.newLookup(k, s.drawChance(0.5), s.drawChance(0.7))
	}
	(&router{s: s}).route(o, s.now+time.Second, done)
}

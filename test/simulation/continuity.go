package simulation

import (
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// attributeResponse stands for a HEAD whose attributes the data path of an owner keeps.
type attributeResponse struct {
	startedAt time.Duration
	clockTime clock.Time
}

// checkFinalAttributes is checkAttributes for R16 and R25. It leaves out the syncs of the path at p itself, which the data path handles.
// syncedSince is the key's explicitlySyncedSince at the arrival of the stat, which may ignore the syncs that overlap it.
func (p *process) checkFinalAttributes(k *keyHistory, syncedSince time.Duration) {
	response, ok := k.finalResponses[p]
	if !ok || !p.node.Coherence.CanServeFinalAttributes(k.path, response.clockTime) {
		if !slices.ContainsFunc(k.finalHolders, func(source *process) bool { return p.pullFinalAttributes(k, source) }) {
			p.keepFinalAttributes(k, attributeResponse{p.s.now, p.clock.read(p.s.now)})
		}
		response = k.finalResponses[p]
	}
	if response.startedAt < syncedSince {
		p.s.failf("P3: %s returns the final attributes of %q from %v, and an acknowledged sync arrived at %v",
			p.id, k.key, response.startedAt, syncedSince)
	}
}

// checkAttributes follows a stat of k at p, and checks R15. Where the engine rejects the last response, a new one starts.
func (p *process) checkAttributes(k *keyHistory) {
	s, engine, now := p.s, p.node.Coherence, p.clock.read(p.s.now)
	response, ok := p.responses[k]
	if canServe, _ := engine.CanServeResponse(k.path, response.clockTime, true, now); !ok || !canServe {
		if p.responses == nil {
			p.responses = map[*keyHistory]attributeResponse{}
		}
		p.responses[k] = attributeResponse{s.now, now}
		s.schedule(p, 0, func() { engine.ExpectResponses(k.path) })
		return
	}
	if hasRecord, _ := engine.CanServeResponse(k.path, response.clockTime, false, now); !hasRecord {
		s.count("attributes_outlasted_record")
	}
	if response.startedAt < k.syncedSince || s.now-response.startedAt > s.getStaleness(k, response.startedAt, s.now, true) {
		s.failf("P3: %s returns the attributes of %q from %v, and an acknowledged sync arrived at %v", p.id, k.key, response.startedAt, k.syncedSince)
	}
}

package simulation

import (
	"math"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
)

// pathSyncs is what the data path of one process knows of its syncs of one key.
type pathSyncs struct {
	pendingCount int
	endedAt      clock.Time
}

// startPathSync ends the final attributes of k at p, and returns the function to call before the acknowledgment.
func (p *process) startPathSync(k *keyHistory) (finish func()) {
	delete(k.finalResponses, p)
	if k.pathSyncs == nil {
		k.pathSyncs = map[*process]pathSyncs{}
	}
	k.pathSyncs[p] = pathSyncs{pendingCount: k.pathSyncs[p].pendingCount + 1}
	return func() { k.pathSyncs[p] = pathSyncs{k.pathSyncs[p].pendingCount - 1, p.clock.read(p.s.now)} }
}

// keepFinalAttributes gives p a response for k.
func (p *process) keepFinalAttributes(k *keyHistory, response attributeResponse) {
	if k.finalResponses == nil {
		k.finalResponses = map[*process]attributeResponse{}
	}
	k.finalResponses[p] = response
	if !slices.Contains(k.finalHolders, p) {
		k.finalHolders = append(k.finalHolders, p)
	}
}

// pullFinalAttributes is the handover of R25 from source, which can have exited. The response keeps its real start.
func (p *process) pullFinalAttributes(k *keyHistory, source *process) (isImported bool) {
	response, ok := k.finalResponses[source]
	if !ok || source == p {
		return false
	}
	askedAt, syncedAt := p.clock.read(p.s.now), k.pathSyncs[p].endedAt
	if k.pathSyncs[p].pendingCount > 0 {
		syncedAt = math.MaxInt64
	}
	handover, ok := source.node.Coherence.ExportAttributes(k.path, response.clockTime, p.incarnation)
	if !ok || !p.node.Coherence.CanImportAttributes(k.path, handover, askedAt, syncedAt) {
		return false
	}
	p.s.count("attributes_handed_over")
	p.keepFinalAttributes(k, attributeResponse{response.startedAt, askedAt})
	return true
}

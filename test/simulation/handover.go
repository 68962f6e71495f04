package simulation

import (
	"math"
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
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

// attributePull is the handover of R25 from source, which can have exited. The response keeps its real start.
type attributePull struct {
	key               *keyHistory
	source, recipient *process
	askedAt           clock.Time
	response          attributeResponse
	handover          coherence.Handover
}

func (p *process) startPull(k *keyHistory, source *process) *attributePull {
	return &attributePull{key: k, source: source, recipient: p, askedAt: p.clock.read(p.s.now)}
}

func (pull *attributePull) exportAttributes() (ok bool) {
	if pull.response, ok = pull.key.finalResponses[pull.source]; !ok || pull.source == pull.recipient {
		return false
	}
	pull.handover, ok = pull.source.node.Coherence.ExportAttributes(pull.key.path, pull.response.clockTime, pull.recipient.incarnation)
	return ok
}

func (pull *attributePull) importAttributes() (isImported bool) {
	p, k := pull.recipient, pull.key
	syncedAt := k.pathSyncs[p].endedAt
	if k.pathSyncs[p].pendingCount > 0 {
		syncedAt = math.MaxInt64
	}
	if !p.node.Coherence.CanImportAttributes(k.path, pull.handover, pull.askedAt, syncedAt) {
		return false
	}
	p.s.count("attributes_handed_over")
	p.keepFinalAttributes(k, attributeResponse{pull.response.startedAt, pull.askedAt})
	return true
}

// pullFinalAttributes is a handover without delay.
func (p *process) pullFinalAttributes(k *keyHistory, source *process) (isImported bool) {
	pull := p.startPull(k, source)
	return pull.exportAttributes() && pull.importAttributes()
}

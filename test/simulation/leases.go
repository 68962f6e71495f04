package simulation

import (
	"cmp"
	"slices"

	"github.com/loxbridge/ringcache/internal/ring"
)

// epochRank orders the epochs of all the ring documents of a run.
type epochRank struct {
	// generation increases with each epoch that starts a cluster, or that follows a restored one.
	generation int
	epoch      uint64
}

func (r epochRank) compare(other epochRank) int {
	return cmp.Or(cmp.Compare(r.generation, other.generation), cmp.Compare(r.epoch, other.epoch))
}

// leaseRecord caches what checkLeases last saw of an incarnation.
type leaseRecord struct {
	ring, settled *ring.Ring
	rank          epochRank
	adoptedEpoch  uint64
}

// checkLeases runs after each event of p. It checks that no worker holds its leases under an epoch below a settled one.
func (s *simulation) checkLeases(p *process) {
	if p.usesCopy() {
		return
	}
	if settled := p.node.Network.Settled; settled != p.leases.settled {
		p.leases.settled = settled
		s.probeTakeover(p)
		if rank := s.store.ranks[settled.EpochID]; rank.compare(s.settledRank) > 0 {
			s.settledRank = rank
			s.recordSettlement(p, settled)
			for _, w := range s.workers {
				if w.process != nil {
					s.checkEpoch(w.process)
				}
			}
		}
	}
	s.checkEpoch(p)
}

func (s *simulation) recordSettlement(p *process, settled *ring.Ring) {
	s.tracef("epoch %d is settled at %s", settled.Epoch, p.id)
	if s.now-s.store.epochTimes[s.settledRank] < s.config.node.Membership.StoreLease {
		s.count("epoch_settled_early")
		if slices.ContainsFunc(s.workers, s.isBehindSettlement) {
			s.count("epoch_settled_by_fencing")
		}
	} else {
		s.count("epoch_settled_by_timeout")
	}
}

func (s *simulation) isBehindSettlement(w *worker) bool {
	return w.process != nil && w.process.node.Membership.LeaseExpiry() != 0 && w.process.leases.rank.compare(s.settledRank) < 0
}

func (s *simulation) checkEpoch(p *process) {
	current := p.node.Network.Ring
	if current == nil || p.hasExited || p.usesCopy() {
		return
	}
	if current != p.leases.ring {
		p.leases.ring, p.leases.rank = current, s.store.ranks[current.EpochID]
	}
	if p.leases.rank.compare(s.settledRank) < 0 && p.holdsLeases() {
		s.failf("lease invariant: %s holds its leases under epoch %+v, and epoch %+v is settled",
			p.id, p.leases.rank, s.settledRank)
	}
}

func (p *process) holdsLeases() bool { return p.node.Network.HoldsLeases(p.clock.convert(p.s.now)) }

// isConverged reports whether the ring is exactly the running workers, and each of them serves.
func (s *simulation) isConverged() bool { return s.isConvergedAmong(s.workers) }

func (s *simulation) isConvergedAmong(workers []*worker) bool {
	document, runningCount := s.store.document, 0
	if document == nil {
		return false
	}
	for _, w := range workers {
		if p := w.process; p != nil {
			network := p.node.Network
			if !network.IsSettled() || network.Ring.Epoch != document.Epoch ||
				network.Ring.ClusterID != document.ClusterID || !p.holdsLeases() || p.isDraining {
				return false
			}
			runningCount++
		}
	}
	return runningCount == len(document.Members)
}

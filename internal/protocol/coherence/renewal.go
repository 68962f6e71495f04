package coherence

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/ring"
)

// This file is the two ends of a relayed renewal (R8): the view server's bulletin, and its use by a sharer.

// bulletin has the views that one server has refreshed or withdrawn recently. It is the same for every sharer, so relays can copy it.
type bulletin struct {
	_      struct{} `cbor:",toarray"`
	Server ring.Incarnation
	// Age is an upper bound on the time from the bulletin's creation to the reply that carries it.
	Age time.Duration
	// Excluded is the owners that had an unacknowledged recall at its creation.
	Excluded []ring.Incarnation
	// Renewals has a pair for each refresh from FirstNumber on: the view's sequence, and its life at the creation in
	// milliseconds above the renewal flags.
	FirstNumber uint64
	Renewals    varintPairs
}

// The flags of a renewal are those of viewStatus.
const (
	renewalIsProven = 1 << iota
	renewalIsPrefetched
	renewalIsWithdrawn
	renewalFlagCount = iota
)

// varintPairs is a list that a relay forwards without decoding. Lists can be concatenated.
type varintPairs []byte

func (p varintPairs) append(first, second uint64) varintPairs {
	return binary.AppendUvarint(binary.AppendUvarint(p, first), second)
}

// all iterates over the pairs, up to a malformed one.
func (p varintPairs) all(yield func(first, second uint64) bool) {
	for {
		first, firstSize := binary.Uvarint(p)
		second, secondSize := binary.Uvarint(p[max(firstSize, 0):])
		if firstSize <= 0 || secondSize <= 0 || !yield(first, second) {
			return
		}
		p = p[firstSize+secondSize:]
	}
}

// refreshLog has the refreshes of a view server that are recent enough for its bulletin.
type refreshLog struct {
	firstNumber uint64
	refreshes   []loggedRefresh
}

type loggedRefresh struct {
	sequence   uint64
	finishedAt clock.Time
}

// trimRefreshLog drops the refreshes that every sharer has had the time to receive.
func (vs *viewServer) trimRefreshLog(now clock.Time) {
	log := &vs.refreshLog
	for len(log.refreshes) > 0 && now.Sub(log.refreshes[0].finishedAt) > vs.timing.GetBulletinLifetime() {
		log.firstNumber, log.refreshes = log.firstNumber+1, log.refreshes[1:]
	}
}

// logWithdrawal saves every sharer the poll by which it would learn that v is gone. The views of listings are left out,
// because a walk has so many that they would displace the renewals.
func (vs *viewServer) logWithdrawal(v *view) {
	if !v.getPolicy().BelongsToListing {
		vs.logRefresh(v)
	}
}

func (vs *viewServer) logRefresh(v *view) {
	now := vs.network.Now()
	vs.trimRefreshLog(now)
	vs.refreshLog.refreshes = append(vs.refreshLog.refreshes, loggedRefresh{v.Sequence, now})
}

func (vs *viewServer) buildBulletin() bulletin {
	now := vs.network.Now()
	vs.trimRefreshLog(now)
	built := bulletin{Server: vs.network.Self.Incarnation, FirstNumber: vs.refreshLog.firstNumber}
	for _, r := range vs.recalls {
		built.Excluded = append(built.Excluded, r.Incarnation) // R8
	}
	slices.Sort(built.Excluded)
	built.Excluded = slices.Compact(built.Excluded)
	for _, refresh := range vs.refreshLog.refreshes {
		if len(built.Renewals) > maxPartBytes/len(vs.network.Ring.Members) {
			break
		}
		var life uint64
		if v, ok := vs.views.Get(refresh.sequence); !ok { // R11
			life = renewalIsWithdrawn
		} else if vs.canServe(v, now) {
			life = uint64(v.expiresAt.Sub(now).Milliseconds()) << renewalFlagCount
			if v.isProven {
				life |= renewalIsProven
			}
			if vs.isPrefetched(v) {
				life |= renewalIsPrefetched
			}
		}
		built.Renewals = built.Renewals.append(refresh.sequence, life)
	}
	return built
}

// appendUse adds a pair for each count of use. Its first number is the view's sequence, above a bit for ExtendedCount.
func (p varintPairs) appendUse(use viewUse) varintPairs {
	if use.ExtendedCount > 0 {
		p = p.append(use.Sequence<<1|1, uint64(use.ExtendedCount))
	}
	if use.MissCount > 0 || use.ExtendedCount == 0 {
		p = p.append(use.Sequence<<1, uint64(use.MissCount))
	}
	return p
}

// recordUses receives the pairs of appendUse.
func (vs *viewServer) recordUses(uses varintPairs) {
	for key, count := range uses.all {
		switch v := vs.findView(key >> 1); {
		case v == nil:
		case key&1 == 0:
			vs.recordReplicaUse(v, viewUse{MissCount: int(count)})
		default:
			vs.recordReplicaUse(v, viewUse{ExtendedCount: int(count)})
		}
	}
}

// applyBulletin renews the watches and replicas of the views in received, whose creation was not before createdAt.
func (s *sharer) applyBulletin(received *bulletin, createdAt clock.Time) {
	server, ok := s.servers.Get(received.Server)
	if !ok || slices.Contains(received.Excluded, s.network.Self.Incarnation) { // R8
		return
	}
	server.relayedUntil = max(server.relayedUntil, createdAt.Add(s.timing.GetBulletinLifetime()+s.timing.GetRelayInterval()))
	number := received.FirstNumber
	for sequence, life := range received.Renewals.all {
		if number++; number <= server.renewalCount || life == 0 {
			continue
		}
		server.renewalCount = number
		expiresAt := createdAt.Add(time.Duration(life>>renewalFlagCount) * time.Millisecond) // R1
		if w := s.watches[viewID{received.Server, sequence}]; life&renewalIsWithdrawn != 0 {
			s.closeWatch(w)
		} else if w != nil && expiresAt > w.expiresAt && s.canRenewByRelay(w) {
			s.network.CountEvent("renewal_relayed")
			w.expiresAt, w.isProven, w.isPrefetched = expiresAt, life&renewalIsProven != 0, life&renewalIsPrefetched != 0
			if r := w.replica; r != nil {
				r.expiresAt = max(r.expiresAt, expiresAt) // R8
			}
			w.pollAt = s.getRenewalTime(w)
		}
	}
}

// maxRelayedMissingCount is the missing spans of a replica above which a poll renews it, because that also fetches them.
const maxRelayedMissingCount = 16

// canRenewByRelay reports whether a poll for w would bring nothing but its life.
func (s *sharer) canRenewByRelay(w *watch) bool {
	isNearlyComplete := w.replica == nil || len(w.replica.missing) <= maxRelayedMissingCount
	return w.closedAt == 0 && w.HasExtent && !w.isExtended() && isNearlyComplete
}

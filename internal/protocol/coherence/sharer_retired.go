package coherence

import (
	"crypto/sha256"
	"slices"

	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is the owner's side of R24. A view that is opened again revokes the replicas of its predecessor, although
// nearly all have not changed. Comparing one costs a tenth of freeing it and installing it again.

// retiredReplica is a replica that is no longer served, and whose records are still indexed.
type retiredReplica struct {
	// replica is nil once it is restored or discarded.
	replica *replica
	epoch   *epoch
	bounds  span.Span
	bytes   int64
}

type retiredReplicas struct {
	byBounds map[span.Span]*retiredReplica
	// expiry has every value of byBounds, and former ones.
	expiry expiryQueue[*retiredReplica]
	bytes  int64
}

// replicaOffer describes a retired replica to the server of a view with the same bounds.
type replicaOffer struct {
	_ struct{} `cbor:",toarray"`
	// Digest is the SHA-256 of its encoded entries in key order. No writer can choose keys or ETags that collide.
	Digest [sha256.Size]byte
	// Missing is the paths that it lacks.
	Missing span.Set
}

// retireReplica stops serving the replica of w, which has one, and keeps it for a later fetch of the same range.
func (s *sharer) retireReplica(w *watch) {
	r := s.detachReplica(w)
	s.discardRetiredReplica(s.retired.byBounds[w.bounds])
	retired := &retiredReplica{r, r.epoch, w.bounds, r.countBytes() + int64(len(r.offsets))*recordIndexBytes}
	s.retired.byBounds[w.bounds], s.retired.bytes = retired, s.retired.bytes+retired.bytes
	s.retired.expiry.push(retired)
}

// take removes retired, which can be nil, and returns its replica. It returns nil if that is gone.
func (t *retiredReplicas) take(retired *retiredReplica) *replica {
	if retired == nil || retired.replica == nil {
		return nil
	}
	r := retired.replica
	delete(t.byBounds, retired.bounds)
	retired.replica, t.bytes = nil, t.bytes-retired.bytes
	return r
}

func (s *sharer) discardRetiredReplica(retired *retiredReplica) {
	if r := s.retired.take(retired); r != nil {
		s.freeReplica(r)
	}
}

// evictRetiredReplica discards the oldest retired replica, and reports whether there was one.
func (s *sharer) evictRetiredReplica() bool {
	count := len(s.retired.byBounds)
	for count > 0 && len(s.retired.byBounds) == count {
		s.retired.expiry.expireOldest()
	}
	return count > 0
}

// offerRetiredReplica returns the retired replica for the range of w with its description, or nil.
func (s *sharer) offerRetiredReplica(w *watch) (*retiredReplica, *replicaOffer) {
	retired := s.retired.byBounds[w.bounds]
	if retired == nil || retired.epoch.isInterrupted || retired.replica.missing.CountBytes() > maxPartBytes/policy.BatchSize {
		return nil, nil
	}
	r, digest := retired.replica, sha256.New()
	s.replicas.removeLost(r)
	for _, offset := range r.offsets {
		digest.Write(r.getEntry(offset))
	}
	return retired, &replicaOffer{Digest: [sha256.Size]byte(digest.Sum(nil)), Missing: slices.Clone(r.missing)}
}

// restoreReplica makes retired the replica of w, which is expired until the caller renews it. It returns nil if retired is gone.
func (s *sharer) restoreReplica(w *watch, retired *retiredReplica) *replica {
	r, t := s.retired.take(retired), &s.replicas
	if r == nil {
		return nil
	}
	s.network.CountEvent("replica_restored")
	s.dropReplica(w)
	w.replica, r.watch, r.missing = r, w, r.missing.Intersect(w.extent...)
	r.additions = []addition{{0, s.network.Now()}} // R15
	t.bytes, t.recordCount = t.bytes+r.countBytes(), t.recordCount+len(r.offsets)
	return r
}

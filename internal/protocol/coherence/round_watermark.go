package coherence

import (
	"cmp"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// watermark records one revocation at this worker.
type revocationWatermark struct {
	names     span.Set
	isRemoval bool
	sender    ring.Incarnation
	// roundNumber counts the rounds of sender.
	roundNumber uint64
	// viewSequence is that of this worker's view whose round has set the watermark, or 0.
	viewSequence uint64
	// response is that of this worker's store request, which started at startedAt. It is nil for a sync or another sender.
	response  *snapshot
	startedAt clock.Time
	time      clock.Time
	node      *span.Node[*revocationWatermark]
}

// watermarkKey is equal for watermarks of one span that the later one replaces (R11).
type watermarkKey struct {
	bounds    span.Span
	isRemoval bool
	sender    ring.Incarnation
}

func (f *revocationWatermark) getKey() watermarkKey {
	return watermarkKey{f.names.GetBounds(), f.isRemoval, f.sender}
}

type watermarkLog struct {
	watermarks []*revocationWatermark // oldest first
	// tree and byKey have the watermarks that are not replaced.
	tree  span.Tree[*revocationWatermark]
	byKey map[watermarkKey]*revocationWatermark
	// mergedAt is the watermark of every path. It stands for the watermarks that the log has dropped (R11).
	mergedAt    clock.Time
	isScheduled bool
	// roundCount is the rounds that this worker has started.
	roundCount uint64
	// keptBytes is the memory of the snapshots that releaseResponse has kept.
	keptBytes int64
}

func (l *watermarkLog) unindex(f *revocationWatermark) {
	l.tree.Remove(f.node)
	f.node = nil
	if l.byKey[f.getKey()] == f {
		delete(l.byKey, f.getKey())
	}
}

func (l *watermarkLog) mergeOldest() {
	if oldest := l.watermarks[0]; oldest.node != nil {
		l.mergedAt = oldest.time
		l.unindex(oldest)
	}
	l.watermarks[0], l.watermarks = nil, l.watermarks[1:]
}

// setWatermark sets the time of added, and keeps it. Nothing may modify its names afterwards.
func (rr *roundRunner) setWatermark(added *revocationWatermark) {
	l, names := &rr.watermarks, added.names
	if len(names) == 0 {
		return
	}
	added.time = rr.network.Now()
	if l.byKey == nil {
		l.byKey = map[watermarkKey]*revocationWatermark{}
	}
	if len(names) == 1 {
		// A response says nothing of what has happened since its request started (R11).
		if replaced := l.byKey[added.getKey()]; replaced != nil && (added.response == nil || replaced.time < added.startedAt) {
			added.roundNumber = max(added.roundNumber, replaced.roundNumber)
			l.unindex(replaced)
		}
		l.byKey[added.getKey()] = added
	}
	l.watermarks, added.node = append(l.watermarks, added), l.tree.Insert(names.GetBounds(), added)
	if len(l.watermarks) > policy.MaxWatermarkCount {
		l.mergeOldest()
	}
	if !l.isScheduled {
		rr.trimWatermarks()
	}
}

func (rr *roundRunner) trimWatermarks() {
	l, delay := &rr.watermarks, rr.timing.Staleness/2
	horizon := rr.network.Now().Add(-delay)
	for count := 0; len(l.watermarks) > 0 && l.watermarks[0].time < horizon; count++ {
		if count == policy.BatchSize { // Hits wait for the event.
			delay = 0
			break
		}
		l.mergeOldest()
	}
	l.isScheduled = len(l.watermarks) > 0
	if l.isScheduled {
		rr.network.AfterFunc(delay, rr.trimWatermarks)
	}
}

// findSince returns the watermarks from since on, newest first, clipped to names. Those of removals are clipped to removalScope instead,
// which contains names. It omits the watermarks that ignored has set.
func (l *watermarkLog) findSince(since clock.Time, names, removalScope span.Set, ignored ring.Incarnation) (found []revocationWatermark) {
	for overlapping := range l.tree.Overlapping(removalScope.GetBounds()) {
		if overlapping.time < since || overlapping.sender == ignored {
			continue
		}
		f := *overlapping
		if f.isRemoval {
			f.names = f.names.Intersect(removalScope...)
		} else {
			f.names = f.names.Intersect(names...)
		}
		if len(f.names) > 0 {
			found = append(found, f)
		}
	}
	slices.SortFunc(found, func(a, b revocationWatermark) int { return cmp.Compare(b.time, a.time) })
	if l.mergedAt != 0 && l.mergedAt >= since {
		found = append(found, revocationWatermark{names: removalScope, time: l.mergedAt})
	}
	return found
}

type watermarkRequest struct {
	Path        object.Path
	RoundNumber uint64
}

var watermarkMethod = peer.Method[watermarkRequest, peer.Empty]{Name: "floor", AwaitsDeparture: true}

func (rr *roundRunner) handleWatermark(from peer.Worker, request *watermarkRequest, reply func(*peer.Empty, error)) {
	rr.setWatermark(&revocationWatermark{names: span.Set{span.OfPath(request.Path)}, sender: from.Incarnation, roundNumber: request.RoundNumber})
	reply(new(peer.Empty), nil)
}

// setOwnWatermark gives r its number, and sets its watermark at this worker.
func (rr *roundRunner) setOwnWatermark(r *round) {
	rr.watermarks.roundCount++
	r.number = rr.watermarks.roundCount
	own := &revocationWatermark{
		names: r.names, isRemoval: r.isRemoval, sender: rr.network.Self.Incarnation, roundNumber: r.number,
		response: r.response, startedAt: r.startedAt,
	}
	if len(r.renewed) > 0 {
		own.names = r.renewed // R6
	}
	rr.setWatermark(own)
	if r.view != nil {
		own.viewSequence = r.view.Sequence
		rr.network.AfterFunc(rr.network.ScaleTimeout(rr.timing.Lead), func() {
			rr.releaseResponse(own, rr.timing.Staleness/2-rr.timing.Lead, func() { own.response = nil })
		})
	}
}

// keptResponseDivisor gives the part of the memory limit that the snapshots of old watermarks may take in addition.
const keptResponseDivisor = 64

// releaseResponse calls release, which drops the snapshot of f. The memory limit does not count that once its view has dropped
// it. Without it, an overlapping LIST conflicts on unchanged names and leaves them in no view. So for a small one, release
// runs after remainingTime, which is the rest of the watermark's lifetime.
func (rr *roundRunner) releaseResponse(f *revocationWatermark, remainingTime time.Duration, release func()) {
	if f.response == nil || f.node == nil {
		release()
		return
	}
	size := f.response.countBytes()
	if size > maxComparedBytes || rr.watermarks.keptBytes+size > rr.config.MemoryLimit/keptResponseDivisor {
		release()
		return
	}
	rr.watermarks.keptBytes += size
	rr.network.AfterFunc(remainingTime, func() {
		rr.watermarks.keptBytes -= size
		release()
	})
}

// findRevokedSince returns the part of names that can have been revoked at this worker from since on.
func (rr *roundRunner) findRevokedSince(since clock.Time, names span.Set) (revoked span.Set) {
	for _, f := range rr.watermarks.findSince(since, names, names, 0) {
		revoked.AddAll(f.names)
	}
	return revoked
}

// widenWatermarks frees the common prefixes and snapshots in the watermarks that the rounds of v have set (R11).
func (rr *roundRunner) widenWatermarks(v *view) {
	for f := range rr.watermarks.tree.Overlapping(v.bounds) {
		if f.viewSequence == v.Sequence {
			remainingTime := f.time.Add(rr.timing.Staleness / 2).Sub(rr.network.Now())
			rr.releaseResponse(f, max(remainingTime, 0), func() { f.names, f.response = span.Set{f.names.GetBounds()}, nil })
		}
	}
}

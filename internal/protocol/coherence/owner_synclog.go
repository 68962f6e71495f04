package coherence

import (
	"slices"
	"sort"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file is R16. Final attributes outlast every entry and registration, so a client's prefix sync goes to all members.

// maxSyncRangeCount bounds the ranges of a syncLog. A prefix adds at most two.
const maxSyncRangeCount = 1024

// syncLog has an upper bound on the time of the latest prefix sync of every path. Each range ends where the next starts,
// and the paths before the first were never synced.
type syncLog []syncRange

type syncRange struct {
	start    object.Path
	syncedAt clock.Time
}

// countThrough returns the number of ranges that start at or before path.
func (l syncLog) countThrough(path object.Path) int {
	return sort.Search(len(l), func(index int) bool { return l[index].start > path })
}

func (l syncLog) getSyncTime(path object.Path) clock.Time {
	if count := l.countThrough(path); count > 0 {
		return l[count-1].syncedAt
	}
	return 0
}

func (l *syncLog) recordSync(names span.Span, now clock.Time) {
	first := sort.Search(len(*l), func(index int) bool { return (*l)[index].start >= names.Start })
	*l = slices.Replace(*l, first, l.countThrough(names.End), syncRange{names.Start, now}, syncRange{names.End, l.getSyncTime(names.End)})
	for len(*l) > maxSyncRangeCount {
		l.mergeNarrowestRanges()
	}
}

// mergeNarrowestRanges merges the two adjacent ranges with the longest common prefix, so that syncs of many directories in
// one tree do not end the attributes of another tree (R11).
func (l *syncLog) mergeNarrowestRanges() {
	ranges, narrowest, longest := *l, 0, 0
	for index := range len(ranges) - 2 {
		start, end, length := ranges[index].start, ranges[index+2].start, 0
		for length < min(len(start), len(end)) && start[length] == end[length] {
			length++
		}
		if length > longest {
			narrowest, longest = index, length
		}
	}
	ranges[narrowest].syncedAt = max(ranges[narrowest].syncedAt, ranges[narrowest+1].syncedAt)
	*l = slices.Delete(ranges, narrowest+1, narrowest+2)
}

type announceSyncRequest struct {
	Prefix object.Path
	Epoch  uint64
}

var announceSyncMethod = peer.Method[announceSyncRequest, peer.Empty]{Name: "announce_sync", AwaitsDeparture: true}

func (o *owner) handleAnnounceSync(_ peer.Worker, request *announceSyncRequest, reply func(*peer.Empty, error)) {
	o.syncLog.recordSync(span.OfPrefix(request.Prefix.Clone()), o.network.Now())
	if o.network.Ring == nil || o.network.Ring.Epoch < request.Epoch {
		o.earlySyncEpoch = max(o.earlySyncEpoch, request.Epoch)
	}
	reply(new(peer.Empty), nil)
}

func (o *owner) canServeFinalAttributes(path object.Path, startedAt clock.Time) bool {
	return !o.rules.FindRule(path).IsStrict() && o.syncLog.getSyncTime(path) < startedAt && o.membershipInterval.hasLastedSince(path.Hash(), startedAt)
}

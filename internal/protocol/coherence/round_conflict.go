package coherence

import (
	"maps"
	"slices"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

// This file decides which names of a store response may be cached, from the watermarks that its round has found (R5).

type watermarkReport struct {
	_           struct{} `cbor:",toarray"`
	Names       span.Set
	Age         time.Duration
	Sender      ring.Incarnation
	RoundNumber uint64
	// HasResponse means that the watermark is that of a store response, which has exactly Entries in Names.
	HasResponse bool
	Entries     object.Entries
}

// maxComparedBytes bounds the entries in the watermark reports of one worker, which a single event compares.
const maxComparedBytes = 1 << 20

func (rr *roundRunner) reportWatermarks(watermarks []revocationWatermark) (reports []watermarkReport) {
	now, budget := rr.network.Now(), maxComparedBytes
	for _, f := range watermarks {
		report := watermarkReport{Names: f.names, Age: now.Sub(f.time), Sender: f.sender, RoundNumber: f.roundNumber}
		if f.response != nil {
			report.Entries, report.HasResponse = f.response.copyEntries(f.names, budget)
			budget -= len(report.Entries)
		}
		reports = append(reports, report)
	}
	return reports
}

// mergeOldReports replaces those of reports, the newest first, that do not fit a message by one watermark above them (R11).
func mergeOldReports(reports []watermarkReport) []watermarkReport {
	size := 0
	for index, report := range reports {
		size += report.Names.CountBytes()
		if size <= maxPartBytes {
			continue
		}
		bounds := report.Names.GetBounds()
		for _, older := range reports[index:] {
			bounds = span.New(min(bounds.Start, older.Names[0].Start), max(bounds.End, older.Names.GetBounds().End))
		}
		return append(reports[:index], watermarkReport{Names: span.Set{bounds}, Age: report.Age})
	}
	return reports
}

// findConflicts adds to r.conflicts once every target has replied.
func (rr *roundRunner) findConflicts(r *round) {
	self, removalScope := rr.network.Self.Incarnation, r.names
	if r.view != nil {
		removalScope = span.Set{r.view.bounds}
	}
	local := slices.DeleteFunc(rr.watermarks.findSince(r.startedAt, r.names, removalScope, 0), func(f revocationWatermark) bool {
		return f.sender == self && f.roundNumber == r.number
	})
	rr.recordConflicts(r, self, rr.reportWatermarks(local))
	for _, reporter := range slices.Sorted(maps.Keys(r.replies)) {
		rr.recordConflicts(r, reporter, r.replies[reporter].watermarks)
	}
}

// recordConflicts adds the conflicts with the watermarks of reporter to r. Another round sets its first watermark at its own
// worker, which alone has the response. If that worker has replied since, the round's other watermarks add nothing.
func (rr *roundRunner) recordConflicts(r *round, reporter ring.Incarnation, reports []watermarkReport) {
	for _, report := range reports {
		conflicts := report.Names
		if senderReply, ok := r.replies[report.Sender]; ok && report.Sender != reporter && report.RoundNumber <= senderReply.roundCount {
			conflicts = conflicts.Subtract(senderReply.names)
		} else if report.HasResponse {
			conflicts = r.response.findDifferences(report.Names, report.Entries)
		}
		if len(conflicts) == 0 {
			rr.network.CountEvent("conflict_excused")
		} else {
			rr.network.CountEvent("conflict")
			r.conflicts.AddAll(conflicts)
		}
	}
}

// findDifferences returns the paths in names at which s differs from other, which is another response's entries in names.
func (s *snapshot) findDifferences(names span.Set, other object.Entries) span.Set {
	own, ok := s.copyEntries(names, maxComparedBytes)
	if !ok {
		return names
	}
	changed, _ := compareSnapshots(indexEntries(s.root, other), indexEntries(s.root, own), ownerIndex{})
	return changed
}

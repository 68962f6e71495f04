package rangesync

import (
	"maps"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// A pinned section under a long rule has views whatever its demand, so that a sparse read takes no store request. Every worker
// shares its directory, and so keeps replicas. The owner of its hash lists the gaps between its views.

// pinKeeper is the state of a Syncer for the pinned sections.
type pinKeeper struct {
	pins           []*pinnedSection
	isCheckingPins bool
}

type pinnedSection struct {
	object.Section
	release    func()
	isWatching bool
	// openings has the start of each view that is being opened.
	openings map[string]bool
}

// maxPinnedOpenings bounds the gaps of one section that are listed at a time.
const maxPinnedOpenings = 16

// KeepPinnedViews follows each change of the engine's pinned sections.
func (s *Syncer) KeepPinnedViews() {
	sections := s.engine.GetPinnedSections()
	missing := map[object.Section]bool{}
	for _, section := range sections {
		missing[section] = true
	}
	s.pins = slices.DeleteFunc(s.pins, func(p *pinnedSection) bool {
		isKept := missing[p.Section]
		if delete(missing, p.Section); !isKept {
			p.isWatching = false
			p.release()
		}
		return !isKept
	})
	for _, section := range sections {
		if missing[section] {
			s.pins = append(s.pins, &pinnedSection{Section: section, release: func() {}, openings: map[string]bool{}})
		}
	}
	if len(s.pins) > 0 && !s.isCheckingPins {
		s.isCheckingPins = true
		s.network.AfterFunc(0, s.checkPins)
	}
}

func (s *Syncer) checkPins() {
	if s.isCheckingPins = len(s.pins) > 0 && !s.network.IsStopped(); !s.isCheckingPins {
		return
	}
	s.network.AfterFunc(s.timing.Lead, s.checkPins)
	for _, p := range s.pins {
		if p.isWatching {
			s.fillPinnedSection(p)
			continue
		}
		releasePrevious := p.release
		p.release = s.engine.ShareDirectory(p.Prefix, func(err error) { p.isWatching = err == nil && slices.Contains(s.pins, p) })
		releasePrevious()
	}
}

// fillPinnedSection opens a view at the start of each gap.
func (s *Syncer) fillPinnedSection(p *pinnedSection) {
	if !p.isWatching || s.network.IsOwnedElsewhere(p.HashSection(p.Start)) || !s.engine.HasMemoryForPinnedView() {
		return
	}
	gaps := map[string]string{}
	rest, isCovered := p.Section, false
	for info := range s.engine.FindViews(p.Query, span.OfSection(p.Section), false) {
		// No miss brings back the view of a departed server, so its range does not wait until the replicas have expired.
		departedAt := s.network.GetDepartureTime(info.Server)
		isOrphaned := departedAt != 0 && s.network.Now().Sub(departedAt) > 2*s.timing.Lead
		if !info.HasExtent || !s.engine.IsExtensible(info) || isOrphaned {
			continue
		}
		if span.OfSection(info.Section).Start > span.OfSection(rest).Start {
			gaps[rest.Start] = info.Start
		}
		if isCovered = span.OfSection(info.Section).End >= span.OfSection(p.Section).End; isCovered {
			break
		}
		rest.Start = max(rest.Start, info.End)
	}
	if !isCovered {
		gaps[rest.Start] = p.End
	}
	for _, start := range slices.Sorted(maps.Keys(gaps)) {
		if !p.openings[start] && len(p.openings) < maxPinnedOpenings {
			s.openPinnedView(p, object.Section{Query: p.Query, Start: start, End: gaps[start]})
		}
	}
}

func (s *Syncer) openPinnedView(p *pinnedSection, gap object.Section) {
	s.network.CountEvent("pinned_view_opened")
	limit := policy.GetViewPages(len(s.network.Ring.Members)) * s.engine.GetPageSize()
	request := &coherence.OpenRequest{
		Plan: coherence.Plan{Section: gap, LastLimit: limit, ExpectedCount: limit}, Kind: policy.RangeSyncView, IsPrefetched: true,
	}
	p.openings[gap.Start] = true
	s.engine.Open(request, func(reply *coherence.OpenReply, err error) {
		if err != nil {
			s.network.AfterFunc(s.timing.Staleness, func() { delete(p.openings, gap.Start) })
			return
		}
		delete(p.openings, gap.Start)
		if reply.RequestCount > 0 && reply.End != gap.End {
			s.fillPinnedSection(p)
		}
	})
}

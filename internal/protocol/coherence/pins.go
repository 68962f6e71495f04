package coherence

import (
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file finds the ranges whose views stay open without demand: those that are pinned and have a long rule. It affects only cost.

type pinSet struct {
	pinnedPrefixes []object.Path
	// pinnedNames is the paths under pinnedPrefixes that have long rules, and pinnedSections lists them.
	pinnedNames    span.Set
	pinnedSections []object.Section
}

// SetPinnedPrefixes replaces the pinned prefixes, which are in order.
func (e *Engine) SetPinnedPrefixes(prefixes []object.Path) {
	e.pinSet = pinSet{pinnedPrefixes: prefixes}
	var outer object.Path
	for _, pinned := range prefixes {
		if outer != "" && pinned.HasPrefix(outer) {
			continue
		}
		outer = pinned
		for names, rule := range getRuleRanges(e.rules, span.OfPrefix(pinned)) {
			if !e.isLong(rule) {
				continue
			}
			e.pinnedNames.Add(names)
			// S3 accepts only UTF-8 as the start of a LIST.
			if section := newSection(max(pinned, rule.Prefix), names); utf8.ValidString(section.Start) && utf8.ValidString(section.End) {
				e.pinnedSections = append(e.pinnedSections, section)
			}
		}
	}
}

// newSection returns a recursive section of prefix that contains names, whose ends are prefixes or the ends of prefixes.
func newSection(prefix object.Path, names span.Span) object.Section {
	section := object.Section{Query: object.Query{Prefix: prefix}}
	if key := names.Start.Key(); names.Start != prefix {
		section.Start = key[:len(key)-1] + string([]byte{key[len(key)-1] - 1}) + string(utf8.MaxRune)
	}
	if names.End.HasPrefix(prefix) {
		section.End = names.End.Key()
	}
	return section
}

// GetPinnedSections returns the sections that should have views whatever their demand. The caller must not modify them.
func (e *Engine) GetPinnedSections() []object.Section { return e.pinnedSections }

// HasMemoryForPinnedView is false once further views for pins would displace the metadata that is in demand.
func (e *Engine) HasMemoryForPinnedView() bool {
	return e.GetStats().ViewBytes*100 < e.config.MemoryLimit*policy.PinnedViewMemoryPercent
}

func (vs *viewServer) isPinned(v *view) bool { return vs.pinnedNames.Overlaps(v.bounds) }

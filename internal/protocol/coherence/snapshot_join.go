package coherence

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// This file builds a snapshot from the pages of a listing. A page that the view's previous snapshot has is not decoded, and
// a listing without any change allocates no entries.

// newSnapshot joins the pages of section. previous, which can be nil, is an earlier snapshot with the same markers.
func newSnapshot(section object.Section, pages []object.ListPage, previous *snapshot, markers *object.Markers) (*snapshot, error) {
	s := &snapshot{root: getRoot(section.Prefix)}
	isUnchanged := s.joinEntries(pages, previous)
	lastKey, prefix, first := section.Start, section.Prefix.Key(), 0
	checkKey := func(key string) error {
		if key <= lastKey || !strings.HasPrefix(key, prefix) {
			return object.ErrInternal.Withf("the store listed %q after %q under the prefix %q, expected byte order", key, lastKey, prefix)
		}
		return nil
	}
	var decoded object.Entry
	for _, page := range pages {
		s.date = max(s.date, page.Date)
		start := s.offsets[first]
		for _, run := range page.Runs {
			s.runs = append(s.runs, run.MoveTo(int(start+run.Start)))
		}
		if previousFirst, ok := previous.findPage(&page); ok {
			if err := checkKey(page.Entries.GetFirstKey()); err != nil {
				return nil, err
			}
			for index := previousFirst + 1; index <= previousFirst+page.Count && !isUnchanged; index++ {
				s.offsets = append(s.offsets, start+previous.offsets[index]-previous.offsets[previousFirst])
			}
			s.copyAnnotations(first, &page, previous, previousFirst)
			first += page.Count
			lastKey = s.getKey(first - 1)
			continue
		}
		for rest, ok := page.Entries.DecodeFirst(&decoded); ok; rest, ok = rest.DecodeFirst(&decoded) {
			if err := checkKey(decoded.Key); err != nil {
				return nil, err
			}
			if decoded.IsPrefix() {
				s.listedPrefixes = append(s.listedPrefixes, strings.Clone(decoded.Key))
			}
			if decoded.IsModifiedWithin(youngFileAge, page.Date) {
				s.youngIndexes = append(s.youngIndexes, int32(first))
			}
			if _, isMarker := markers.MatchKey(decoded.Key); isMarker && !decoded.IsPrefix() {
				s.markers.Add(span.OfPath(section.GetPath(decoded.Key)))
			}
			if !isUnchanged {
				s.offsets = append(s.offsets, start+uint32(len(page.Entries)-len(rest)))
			}
			lastKey, first = decoded.Key, first+1
		}
	}
	return s, nil
}

// joinEntries sets the entries of s. If they are those of previous, it shares them and their offsets.
func (s *snapshot) joinEntries(pages []object.ListPage, previous *snapshot) (isUnchanged bool) {
	size, count, runCount := 0, 0, 0
	isUnchanged = previous != nil
	for _, page := range pages {
		isUnchanged = isUnchanged && bytes.HasPrefix(previous.entries[size:], page.Entries)
		size, count, runCount = size+len(page.Entries), count+page.Count, runCount+len(page.Runs)
	}
	s.runs = make([]object.EntryRun, 0, runCount)
	if isUnchanged && size == len(previous.entries) {
		s.entries, s.offsets = previous.entries, previous.offsets
		return true
	}
	parts := make([][]byte, len(pages))
	for index := range pages {
		parts[index] = pages[index].Entries
	}
	// Unlike make, bytes.Join does not clear the memory first.
	s.entries, s.offsets = bytes.Join(parts, nil), make([]uint32, 1, count+1)
	return false
}

// findPage returns the index from which s, which can be nil, has the entries of page. It fails for common prefixes, and if a
// file that is old in s can be young at the page's date.
func (s *snapshot) findPage(page *object.ListPage) (first int, ok bool) {
	if s == nil || len(page.Entries) == 0 || len(s.listedPrefixes) > 0 || page.Date < s.date {
		return 0, false
	}
	first = s.countBefore(s.root + object.Path(page.Entries.GetFirstKey()))
	return first, first+page.Count <= s.countEntries() && bytes.Equal(s.getEntries(first, first+page.Count), page.Entries)
}

// copyAnnotations adds the young files and the markers of page, which starts at first in s and at previousFirst in previous.
func (s *snapshot) copyAnnotations(first int, page *object.ListPage, previous *snapshot, previousFirst int) {
	youngFirst, _ := slices.BinarySearch(previous.youngIndexes, int32(previousFirst))
	youngEnd, _ := slices.BinarySearch(previous.youngIndexes, int32(previousFirst+page.Count))
	for _, index := range previous.youngIndexes[youngFirst:youngEnd] {
		if previous.getEntry(int(index)).IsModifiedWithin(youngFileAge, page.Date) { // R13
			s.youngIndexes = append(s.youngIndexes, index+int32(first-previousFirst))
		}
	}
	if len(previous.markers) > 0 {
		lastPath := s.root + object.Path(s.getKey(first+page.Count-1))
		s.markers.AddAll(previous.markers.Intersect(span.New(s.root+object.Path(s.getKey(first)), span.OfPath(lastPath).End))) // R14
	}
}

// getKnownPage returns the ListRequest.Known of a page of up to pageSize entries after startAfter. s can be nil.
func (s *snapshot) getKnownPage(startAfter string, pageSize int) *object.ListPage {
	if s == nil {
		return new(object.ListPage)
	}
	first := s.countBefore(span.OfPath(s.root + object.Path(startAfter)).End)
	countRunsBefore := func(index int) int {
		offset := s.offsets[min(index, s.countEntries())]
		return sort.Search(len(s.runs), func(runIndex int) bool { return s.runs[runIndex].Start >= offset })
	}
	// Deletions bring later entries into the page.
	return &object.ListPage{Entries: s.entries, Runs: s.runs[countRunsBefore(first):countRunsBefore(first+2*pageSize)]}
}

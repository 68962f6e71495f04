package readhistory

import (
	"maps"
	"slices"

	"github.com/loxbridge/ringcache/internal/object"
)

// A client that moves a directory lists it once to copy and again to delete. If only the first listing is outdated, it deletes
// files that it has not copied. So a Page records what a listing had, and thereby what it omitted.
//
// A page replaces the earlier pages of its query. A version that it lacks needs no further record, because the page is itself
// the latest to omit that. For each of its own entries, it keeps the times of the latest replaced page that omitted the entry.

const (
	// pageOverhead is the size of a Page and of its share of a Listings, without its keys and slices.
	pageOverhead = 256
	// omissionSize is the size of an element of Page.omissions, with its share of the map.
	omissionSize = 48
)

// omissionTimes are the fields of an Omission that differ between the entries of a page.
type omissionTimes struct{ requestedAt, servedAt, revealedAt Time }

// Page is one response to a listing. It is immutable once it is in a Listings.
type Page struct {
	Section               object.Section
	RequestedAt, ServedAt Time
	// hashes has the sorted HashEntry values of the entries.
	hashes []uint32
	// omissions is indexed by an element of hashes.
	omissions map[uint32]omissionTimes
}

// HashEntry identifies a version of a key, or a common prefix, whose etag is zero. It is the low half of object.HashVersion.
func HashEntry(path object.Path, etag object.ETag) uint32 {
	return uint32(object.HashVersion(path, etag))
}

func (p *Page) getSize() int {
	section := &p.Section
	keySize := len(section.Prefix) + len(section.Delimiter) + len(section.Start) + len(section.End)
	return pageOverhead + keySize + 4*cap(p.hashes) + omissionSize*len(p.omissions)
}

func (p *Page) covers(path object.Path) bool {
	if !path.HasPrefix(p.Section.Prefix) {
		return false
	}
	name, _ := p.Section.GetName(path.Key())
	return p.coversName(name)
}

func (p *Page) coversName(name string) bool {
	return name > p.Section.Start && (p.Section.End == "" || name <= p.Section.End)
}

func (p *Page) hasEntry(hash uint32) bool {
	_, isFound := slices.BinarySearch(p.hashes, hash)
	return isFound
}

// hashEntry returns the entry by which p, which covers path, would return the version with versionHash.
func (p *Page) hashEntry(path object.Path, versionHash uint64) uint32 {
	if name, isPrefix := p.Section.GetName(path.Key()); isPrefix {
		return HashEntry(p.Section.GetPath(name), object.ETag{})
	}
	return uint32(versionHash)
}

// findOmission returns the latest of p and its replaced pages that lacked an entry which p covers, or the zero value.
func (p *Page) findOmission(hash uint32) omissionTimes {
	if p.hasEntry(hash) {
		return p.omissions[hash]
	}
	return omissionTimes{requestedAt: p.RequestedAt, servedAt: p.ServedAt}
}

// canReplace reports whether p covers the start of earlier, and is at least as recent. It never splits a page in two.
func (p *Page) canReplace(earlier *Page) bool {
	coversStart := p.Section.Start <= earlier.Section.Start && (p.Section.End == "" || earlier.Section.Start < p.Section.End)
	return p.Section.Query == earlier.Section.Query && coversStart && earlier.RequestedAt <= p.RequestedAt && earlier.ServedAt <= p.ServedAt
}

// replace gives p the omissions of earlier that were served after oldest. hashes and entries are as in Listings.Add.
// It returns the part of earlier beyond p, or nil.
func (p *Page) replace(earlier *Page, hashes []uint32, entries object.Entries, oldest Time) (remainder *Page) {
	hasSameSection := p.Section == earlier.Section
	if hasSameSection && p.omissions == nil && slices.Equal(p.hashes, earlier.hashes) {
		p.omissions = maps.Clone(earlier.omissions)
		maps.DeleteFunc(p.omissions, func(_ uint32, times omissionTimes) bool { return times.servedAt <= oldest })
		return nil
	}
	var entry object.Entry
	for _, hash := range hashes {
		if !hasSameSection {
			if entries, _ = entries.DecodeFirst(&entry); !earlier.coversName(entry.Key) {
				continue
			}
		}
		if times := earlier.findOmission(hash); times.servedAt > oldest {
			p.addOmission(hash, times)
		}
	}
	if object.IsEarlierEnd(p.Section.End, earlier.Section.End) {
		remainder = new(*earlier)
		remainder.Section.Start = p.Section.End
	}
	return remainder
}

func (p *Page) addOmission(hash uint32, times omissionTimes) {
	if times.revealedAt == 0 {
		times.revealedAt = p.ServedAt
	}
	if p.omissions == nil {
		p.omissions = map[uint32]omissionTimes{}
	}
	other := p.omissions[hash]
	p.omissions[hash] = omissionTimes{
		max(times.requestedAt, other.requestedAt), max(times.servedAt, other.servedAt), max(times.revealedAt, other.revealedAt),
	}
}

// Pages are the pages of one client that cover one path.
type Pages []*Page

// HaveVersion reports whether a page has the version of path with versionHash, or a common prefix of path.
func (pages Pages) HaveVersion(path object.Path, versionHash uint64) bool {
	return slices.ContainsFunc(pages, func(page *Page) bool { return page.hasEntry(page.hashEntry(path, versionHash)) })
}

// MayDiffer reports whether the client can have been served an entry that another listing omitted.
func (pages Pages) MayDiffer() bool {
	return len(pages) > 1 || (len(pages) == 1 && len(pages[0].omissions) > 0)
}

// FindOmissions returns, for each page, the latest omission of the version of path with versionHash. CanRefuse is false in each.
func (pages Pages) FindOmissions(path object.Path, versionHash uint64) (omissions []Omission) {
	for _, page := range pages {
		if times := page.findOmission(page.hashEntry(path, versionHash)); times.servedAt != 0 {
			omissions = append(omissions, Omission{
				Record: Record{RequestedAt: times.requestedAt, ServedAt: times.servedAt},
				Prefix: page.Section.Prefix, RevealedAt: times.revealedAt,
			})
		}
	}
	return omissions
}

package readguard

import (
	"slices"
	"unsafe"

	"github.com/loxbridge/ringcache/internal/object"
)

// Repeated listings of a changing directory would fill a pageTable, and an evictionSummary cannot tell what they omitted.
// So a page can replace earlier pages of its query. A version that it lacks needs no record, because it is itself the
// latest page to omit that. For each of its own entries, it records the latest replaced page that omitted it.

// omission has the times of the latest page that lacked the entry with hash. The zero value is no omission.
type omission struct {
	hash                 uint32
	requestedAt, shownAt timestamp
}

func (o omission) merge(other omission) omission {
	return omission{o.hash, max(o.requestedAt, other.requestedAt), max(o.shownAt, other.shownAt)}
}

// replacedPages is what remains of the pages that one listedPage has replaced. A nil pointer has none.
type replacedPages struct {
	// The pages cover no name above end, unless that is empty.
	end          string
	firstShownAt timestamp
	omissions    []omission
}

func (r *replacedPages) getSize() int {
	if r == nil {
		return 0
	}
	return int(unsafe.Sizeof(*r)) + len(r.end) + cap(r.omissions)*int(unsafe.Sizeof(omission{}))
}

func (r *replacedPages) indexOmissions() map[uint32]omission {
	if r == nil {
		return nil
	}
	omissionByHash := make(map[uint32]omission, len(r.omissions))
	for _, o := range r.omissions {
		omissionByHash[o.hash] = o
	}
	return omissionByHash
}

// hasReplacedPageOf reports whether a page that p has replaced can cover path, which p covers.
func (p *listedPage) hasReplacedPageOf(path object.Path) bool {
	name, _ := p.section.GetName(path.Key())
	return p.replaced != nil && (p.replaced.end == "" || name <= p.replaced.end)
}

// findOmission returns the latest of p, which covers path, and its replaced pages that lacked the version with versionHash.
func (p *listedPage) findOmission(path object.Path, versionHash uint64) omission {
	hash := p.hashEntry(path, versionHash)
	if !slices.Contains(p.hashes, hash) {
		return omission{hash, p.requestedAt, p.shownAt}
	}
	if p.replaced != nil {
		if index := slices.IndexFunc(p.replaced.omissions, func(o omission) bool { return o.hash == hash }); index >= 0 {
			return p.replaced.omissions[index]
		}
	}
	return omission{}
}

// canReplace reports whether p covers the start of earlier, and is at least as recent. It never splits a page in two.
func (p *listedPage) canReplace(earlier *listedPage) bool {
	return p.section.Query == earlier.section.Query &&
		p.section.Start <= earlier.section.Start && (p.section.End == "" || earlier.section.Start < p.section.End) &&
		earlier.requestedAt <= p.requestedAt && earlier.shownAt <= p.shownAt
}

// replacePage merges earlier into p, which has entries and is in no table yet. It returns the part of earlier beyond p, or nil.
func (p *listedPage) replacePage(earlier *listedPage, entries object.Entries) (remainder *listedPage) {
	replaced := &replacedPages{end: earlier.section.End, firstShownAt: earlier.getFirstShownAt()}
	if p.replaced != nil {
		replaced.firstShownAt = min(replaced.firstShownAt, p.replaced.firstShownAt)
		if object.IsEarlierEnd(replaced.end, p.replaced.end) {
			replaced.end = p.replaced.end
		}
	}
	isShown := make(map[uint32]bool, len(earlier.hashes))
	for _, hash := range earlier.hashes {
		isShown[hash] = true
	}
	ownOmissions, earlierOmissions := p.replaced.indexOmissions(), earlier.replaced.indexOmissions()
	var entry object.Entry
	for _, hash := range p.hashes {
		entries, _ = entries.DecodeFirst(&entry) // There is one hash for each entry.
		latest := omission{hash: hash}.merge(ownOmissions[hash])
		if earlier.coversName(entry.Key) {
			latest = latest.merge(earlierOmissions[hash])
			if !isShown[hash] && (entry.IsPrefix() || mayFollowWrite(earlier.shownAt, &entry.Fingerprint)) {
				latest = latest.merge(omission{hash, earlier.requestedAt, earlier.shownAt})
			}
		}
		if !isExpired(latest.shownAt, p.shownAt) {
			replaced.omissions = append(replaced.omissions, latest)
		}
	}
	replaced.omissions = slices.Clone(replaced.omissions) // It frees the spare capacity.
	p.replaced, p.maxWrittenAt = replaced, max(p.maxWrittenAt, earlier.maxWrittenAt)
	if object.IsEarlierEnd(p.section.End, earlier.section.End) {
		remainder = new(*earlier)
		remainder.section.Start = p.section.End
	}
	return remainder
}

// replacePages returns what remains of pages, which belong to c, once page has replaced all that it can.
func (c *clientPages) replacePages(pages []*listedPage, page *listedPage, entries object.Entries) (remaining []*listedPage) {
	for _, earlier := range pages {
		if !page.canReplace(earlier) || page.repeats(earlier) || isExpired(earlier.shownAt, page.shownAt) {
			remaining = append(remaining, earlier)
			continue
		}
		c.size -= earlier.getSize()
		if remainder := page.replacePage(earlier, entries); remainder != nil {
			remaining, c.size = append(remaining, remainder), c.size+remainder.getSize()
		}
	}
	return remaining
}

package storage

import (
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// CompactPage is a listing page whose procedural objects are index ranges. Its size, and the time to compute it, depend
// only on its stored objects and common prefixes. Any process can expand it.
type CompactPage struct {
	_         struct{} `cbor:",toarray"`
	Segments  []Segment
	Count     int
	NextToken string
}

// Segment is literal entries followed by Count procedural objects.
type Segment struct {
	_       struct{} `cbor:",toarray"`
	Entries object.Entries
	// Dataset is nil if it equals that of the previous segment.
	Dataset           *dataset.Spec
	FirstIndex, Count int64
}

// NewLiteralPage returns the CompactPage that expands to page.
func NewLiteralPage(page object.ListPage) CompactPage {
	return CompactPage{Segments: []Segment{{Entries: page.Entries}}, Count: page.Count, NextToken: page.NextToken}
}

// Expand computes the entries.
func (p CompactPage) Expand() (page object.ListPage, err error) {
	page = object.ListPage{Count: p.Count, NextToken: p.NextToken}
	var current *dataset.Dataset
	for _, segment := range p.Segments {
		if segment.Dataset != nil {
			if current, err = dataset.New(*segment.Dataset); err != nil {
				return object.ListPage{}, err
			}
		}
		if page.Entries == nil && current != nil {
			page.Entries = make(object.Entries, 0, p.Count*len(current.AppendEntries(nil, 0, 1)))
		}
		page.Entries = append(page.Entries, segment.Entries...)
		if segment.Count > 0 {
			page.Entries = current.AppendEntries(page.Entries, segment.FirstIndex, segment.Count)
		}
	}
	return page, nil
}

// pageBuilder appends to a CompactPage. Its last segment has no procedural objects yet.
type pageBuilder struct {
	CompactPage
	lastDataset *dataset.Dataset
	lastName    string
}

func (b *pageBuilder) addEntry(name string, version object.Fingerprint, class object.StorageClass) {
	last := &b.Segments[len(b.Segments)-1]
	last.Entries, b.lastName = last.Entries.AppendWithClass(name, version, class), name
	b.Count++
}

func (b *pageBuilder) addRange(source *dataset.Dataset, firstIndex, count int64) {
	last := &b.Segments[len(b.Segments)-1]
	last.FirstIndex, last.Count = firstIndex, count
	if source != b.lastDataset {
		last.Dataset, b.lastDataset = &source.Spec, source
	}
	b.Segments, b.lastName = append(b.Segments, Segment{}), source.Key(firstIndex+count-1)
	b.Count += int(count)
}

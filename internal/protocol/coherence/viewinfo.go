package coherence

import (
	"cmp"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/peer"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
	"github.com/loxbridge/ringcache/internal/ring"
)

func (info *ViewInfo) getID() viewID { return viewID{info.Server.Incarnation, info.Sequence} }

func (id viewID) compare(other viewID) int {
	return cmp.Or(cmp.Compare(id.Server, other.Server), cmp.Compare(id.Sequence, other.Sequence))
}

// ViewInfo describes a view to other workers.
type ViewInfo struct {
	Server   peer.Worker
	Sequence uint64
	object.Section
	Kind policy.ViewKind `cbor:",omitempty"`
	// IsInternal means that the view was opened for a listing that is no client's, and that none has listed it since (R13).
	IsInternal bool `cbor:",omitempty"`
	// IsPrefetched means that the owners should fetch their partitions before a miss does.
	IsPrefetched bool `cbor:",omitempty"`
	// HasExtent means that End is final and that the following fields are set. Otherwise the section contains the extent.
	HasExtent      bool     `cbor:",omitempty"`
	ListedPrefixes []string `cbor:",omitempty"`
	EntryCount     int      `cbor:",omitempty"`
}

// getPublished returns what a home records of the view.
func (info *ViewInfo) getPublished() ViewInfo {
	return ViewInfo{Server: info.Server, Sequence: info.Sequence, Section: info.Section, Kind: info.Kind, IsInternal: info.IsInternal}
}

func (info *ViewInfo) getPolicy() policy.ViewPolicy { return info.Kind.GetPolicy() }

// belongsTo reports whether the view was opened for the listing query.
func (info *ViewInfo) belongsTo(query object.Query) bool {
	return info.Query == query && info.getPolicy().BelongsToListing
}

// coverage is a view's description with the paths that follow from it.
type coverage struct {
	ViewInfo
	bounds span.Span
	extent span.Set
}

func newCoverage(info ViewInfo) coverage {
	var listed span.Set
	for _, prefix := range info.ListedPrefixes {
		listed.Add(span.OfPrefix(info.GetPath(prefix)))
	}
	bounds := span.OfSection(info.Section)
	return coverage{info, bounds, span.Set{bounds}.Subtract(listed)}
}

// selectRevoked returns the part of names that concerns the view. Only a removal can make a listed common prefix dirty (R4).
func (c *coverage) selectRevoked(names span.Set, isRemoval bool) span.Set {
	if isRemoval {
		return names.Intersect(c.bounds)
	}
	return names.Intersect(c.extent...)
}

type viewID struct {
	Server   ring.Incarnation
	Sequence uint64
}

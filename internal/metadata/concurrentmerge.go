package metadata

import (
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

// A merge takes milliseconds, most of them in page faults, so hits do not wait for it. They see the state from before
// the install, which therefore remains one step:
//   - The merge writes the entries in its section, the ordered index, spilled fingerprints, the dirty names of watches
//     and unsent revocations. New records enter the hash index last, so the merge must not call table.find.
//   - A concurrent hit reads none of those. It needs a current entry outside the section, with an inline fingerprint.

// mergeBesideHits is mergeShare while TryLookup and Prefetch can run.
func (i *installation) mergeBesideHits(share object.Entries) {
	t := i.table
	t.merging = &i.watch.Section
	index := t.index // Hits read the original, which shares its slots with this copy.
	i.store.RunBesideHits(func() {
		i.mergeShare(share)
		index.insertAll(t.unindexed)
	})
	t.index, t.merging, t.unindexed = index, nil, t.unindexed[:0]
}

// IsMerging reports whether the caller runs during RunBesideHits, when it must not call Peek.
func (o *Owner) IsMerging() bool { return o.table.merging != nil }

// mustWaitForMerge reports whether a running merge can be writing what a lookup of path, whose record is e or nil, reads.
func (o *Owner) mustWaitForMerge(path object.Path, e *entry, now clock.Time) bool {
	section := o.table.merging
	if section == nil {
		return false
	}
	if path.HasPrefix(section.Prefix) {
		if name, _ := section.GetName(path.Key()); section.HasName(name) {
			return true
		}
	}
	return !o.isCurrent(e, now) || e.state != stateInline
}

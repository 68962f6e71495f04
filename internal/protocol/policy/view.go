package policy

import "time"

// ViewKind is the purpose for which a view was opened.
type ViewKind uint8

const (
	// ListingView is opened for the clients of one listing.
	ListingView ViewKind = iota
	// RangeSyncView is opened by range sync, for the lookups and listings in a range of keys.
	RangeSyncView
)

// ViewPolicy is every difference in how the kinds of views are opened, awaited, refreshed and evicted.
type ViewPolicy struct {
	// BelongsToListing means that the view's clients read it from its start to its end. So it is the preferred source of
	// that listing's pages, all its pages are refreshed for one stale page, and it is evicted first once it is idle.
	BelongsToListing bool
	// IsSpeculative means that the view is opened for predicted misses. So those decide its priority, it reports its
	// actual misses to range sync, and it is postponed while the first rounds of other such views are slow.
	IsSpeculative bool
	// ExpectsLookups means that most owners replicate the view. So its entries are indexed by owner in advance, misses
	// wait for it, and it is refreshed and reopened for clients that show less demand than they have.
	ExpectsLookups bool
	// IsAwaitedByListings means that listings wait for the view's reopening after its server has departed, and that their
	// workers keep its split keys for that.
	IsAwaitedByListings bool
	// missTimeoutDivisor gives the part of Timing.MaxWait for which a miss waits for the view's LIST.
	missTimeoutDivisor time.Duration
}

// GetPolicy returns the policy of the views of kind k.
func (k ViewKind) GetPolicy() ViewPolicy {
	if k == RangeSyncView {
		return ViewPolicy{IsSpeculative: true, ExpectsLookups: true, IsAwaitedByListings: true, missTimeoutDivisor: 1}
	}
	return ViewPolicy{BelongsToListing: true, missTimeoutDivisor: 8} // Its few misses wait for about one LIST.
}

// GetMissTimeout returns how long a miss waits for the view's running LIST.
func (p ViewPolicy) GetMissTimeout(timing *Timing) time.Duration {
	return timing.MaxWait / p.missTimeoutDivisor
}

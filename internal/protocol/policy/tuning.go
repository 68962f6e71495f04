// Package policy has the costs, sizes and durations of the coherence protocol and of range sync, and the cost rule as pure
// functions. Nothing in it affects safety.
package policy

import "time"

// The cost rule. Costs and demand are counted in misses of single paths.
const (
	// ListCost is the cost of one LIST. S3 prices it at 12.5 HEADs, and a miss costs a HEAD and as much again in waiting.
	ListCost = 6.25
	// ScarceListCost replaces ListCost while the request rate, not the price, is the limit.
	ScarceListCost = 1.25
	// LatencyBoundListCost replaces ListCost while most misses are from clients in a closed loop. Hits would let those
	// send tens to hundreds of times as many requests.
	LatencyBoundListCost = 0.5
	// ScarceMissRate is the misses per second from which a prefix's request rate counts as scarce: half of S3's limit.
	ScarceMissRate = 1750
	// ListingValue is the cost of a LIST for which a client waits, as a multiple of one for which none does.
	ListingValue = 1.25
	// MinRefreshWeight is the least share of the store that views get, relative to misses. Clients that wait for their
	// misses show less demand than they have.
	MinRefreshWeight = 12
	// ProbeShare is the share of the cost of misses that may be spent on listing ranges of unknown density.
	ProbeShare = 0.025
	// MaxGrowthFactor bounds the pages that one dense page pays for.
	MaxGrowthFactor = 16
	// ReopeningCost is the cost, per member and page, of the round and the partitions of a view that has to be opened again.
	// A view is credited with it for its first WarmUpPeriodCount periods, in which its clients still wait for other views.
	// For as long after a removal, the refreshes of prefetched views count at ScarceListCost.
	ReopeningCost, WarmUpPeriodCount = 0.06, 4
	// ProofFactor is the demand, as a multiple of a view's cost, from which its neighbors are expected to be in demand.
	ProofFactor = 2
)

// Sizes.
const (
	// MaxViewPages is the size of a full view in a ring of up to 64.
	MaxViewPages = 32
	// Every owner takes a revocation and a fetch for every view, so in a larger ring a full view has a page for each
	// membersPerViewPage, which keeps the size of a partition. maxLargeViewPages bounds that, so that views spread evenly.
	membersPerViewPage, maxLargeViewPages = 2, 160
	// ViewPagesPerWorker makes views smaller in a small ring, because hits wait while an owner installs its partition.
	ViewPagesPerWorker = 7
	// MaxMergeFactor is how much larger than a full view a merged one may be.
	MaxMergeFactor = 1.5
	// MaxMergeDensityRatio bounds the ratio of the misses per page of views that are merged.
	MaxMergeDensityRatio = 2
	// SubrangePages is the expected size of the parts of a new view that are listed in parallel.
	SubrangePages = 1.9
	// SubrangeLimitFactor is how much larger than expected a subrange between two misses may be.
	SubrangeLimitFactor = 5
	// ListingViewPages is the size of a view that is opened ahead of the clients of a listing.
	ListingViewPages = 4
	// MaxReadAheadPages bounds what is listed ahead of readers in key order.
	MaxReadAheadPages = 128
	// OrderedMissesPerPage is the density that is assumed for fast readers in key order, until a view has measured it.
	OrderedMissesPerPage = 32
	// MinListKeys is the smallest max-keys of a LIST. So few keys add little to its latency.
	MinListKeys = 16
	// MaxDirtyCost is the cost of a page's dirty names above which the page is listed again.
	MaxDirtyCost = 64
	// MaxGapListCount is the dirty ranges that one page lists separately, before it lists all the rest.
	MaxGapListCount = 3
	// MaxMarkersAhead bounds the commit markers that a view confirms at once, each of which can cost a sync.
	MaxMarkersAhead = 1024
	// MaxRepairCount bounds the refreshes of an unread view ahead of a listing after syncs: one for each adjacent view.
	MaxRepairCount = 2
	// HotForwardCount is the forwarded requests per second from which a listing gets a view at its own worker.
	HotForwardCount = 100
	// ReportSampleCount and CoordinatorSampleCount bound the misses in one report and at one coordinator.
	ReportSampleCount, CoordinatorSampleCount = 64, 8192
	// MinSampleCount is the misses in a range without a view below which it is not listed.
	MinSampleCount = 4
	// MaxNonWalkCount bounds the listings within the lead for which a worker asks about a walk and finds none.
	MaxNonWalkCount = 12
	// MaxCoordinatorPages is the number of top-level prefixes that the ring coordinates, in store pages. So many are
	// probably small, and the misses of any others go to one coordinator for their bucket.
	MaxCoordinatorPages = 8
)

// Bounds on a worker's state.
const (
	// ViewMemoryPercent is the share of the memory limit that views may take, and ReplicaMemoryPercent is the total use
	// above which no partition is fetched.
	ViewMemoryPercent, ReplicaMemoryPercent = 70, 90
	// DirectoryMemoryPercent is the share that registrations and the records of a home may take.
	DirectoryMemoryPercent = 50
	// MaxDirectoryMemoryPercent is the share from which a home no longer records new registrations by directory.
	MaxDirectoryMemoryPercent = 75
	// ExtentMemoryPercent is the share that the common prefixes of other workers' views may take.
	ExtentMemoryPercent = 20
	// MarkerMemoryPercent is the share that a home's records of commit markers may take.
	MarkerMemoryPercent = 10
	// MarkerRetention is how long a home keeps the record of a commit marker that no lookup or view has read. A marker that
	// is read less often costs a sync of its directory each time. Until then, the home shares that directory.
	MarkerRetention = time.Hour
	// MaxFlightCount bounds the paths that wait for the store.
	MaxFlightCount = 1 << 16
	// An owner fetches partitions of at least PartitionWindow entries at a time. Each poll asks for about PartitionPollSize, which
	// one event installs. They follow each other without a pause while UnpacedIdleCPUShare of the processors is idle.
	PartitionWindow, PartitionPollSize, UnpacedIdleCPUShare = 1 << 14, 1 << 12, 0.4
	// OutdatedReplicaPercent is the part of a partition that must be missing after removals before polls fetch it. Extending a
	// replica takes a pass over the partition, so below that it is better left to the misses, which spread the work over time.
	// PermanentlyOutdatedPercent replaces it once no restart is likely, since the misses take a call for each view and owner.
	OutdatedReplicaPercent, PermanentlyOutdatedPercent = 15, 5
	// LostReplicaPercent is the part of a replica that joiners must have taken before a poll frees it.
	LostReplicaPercent = 8
	// MinRelayedServerCount is the watched view servers from which relayed renewals take fewer messages than polls.
	MinRelayedServerCount = 8
	// MinComparedReplicaCount is the replicas of a view from which taking a directory from it costs far more than a second LIST.
	MinComparedReplicaCount = 16
	// MaxWatermarkCount bounds the revocation watermarks. Older ones merge into one watermark for all paths.
	MaxWatermarkCount = 1 << 15
	// BatchSize bounds the records that one event expires, and the views in one poll.
	BatchSize = 256
)

// Timing is the durations that scale with the staleness bound.
type Timing struct {
	// Staleness is how long a store response may be served. It is also the period over which demand is counted.
	Staleness time.Duration
	// Lead is how far ahead of its readers a range is listed, and the time constant of range sync's estimates.
	Lead time.Duration
	// MinRefreshLead is the store outage that a view in demand outlasts at any time.
	MinRefreshLead time.Duration
	// MaxWait is how long a miss or a forwarded listing waits for a view's running LIST.
	MaxWait time.Duration
	// ListingInterval is how often the requests for one page count as demand.
	ListingInterval time.Duration
	// Margin is the slack of a renewal, the resolution of a view's time of use, and the pause after a failed refresh.
	Margin time.Duration
	// Retention is how long an unused view stays published, so that its next use needs no new round.
	Retention time.Duration
}

// NewTiming returns the Timing for a staleness.
func NewTiming(staleness time.Duration) Timing {
	return Timing{
		Staleness: staleness, Lead: min(staleness/10, 3*time.Second), MaxWait: min(staleness/15, 2*time.Second),
		MinRefreshLead: staleness * 7 / 48, ListingInterval: staleness / 3, Margin: staleness / 64, Retention: 2 * staleness,
	}
}

const (
	minMessageInterval = 50 * time.Millisecond
	// pollSpacing is the mean time between a worker's polls, and reportSpacing that between the reports to a coordinator.
	pollSpacing, reportSpacing = 12 * time.Millisecond, 2 * time.Millisecond
	// watchScanSpacing is the mean time between two watches that a worker examines for its polls.
	watchScanSpacing = 10 * time.Microsecond
	// A period has refreshSlotCount slots, in each of which a view server starts up to maxRefreshBurst times its mean of LISTs.
	refreshSlotCount, maxRefreshBurst = 64, 1.5
	// levelRateFactor leaves slack for the jitter of the refreshes, each of which would otherwise move all others earlier.
	levelRateFactor = 1.02
	// refreshLatencyCount is the number of LIST latencies by which a refresh starts early.
	refreshLatencyCount = 3
)

// GetPollInterval returns the time between two polls of one view server.
func (t Timing) GetPollInterval(memberCount, watchCount int) time.Duration {
	return min(max(minMessageInterval, time.Duration(memberCount)*pollSpacing,
		time.Duration(watchCount)*watchScanSpacing), t.MaxWait)
}

// GetRelayInterval returns the time between two calls for bulletins. Three of them and a LIST fit in the refresh lead.
func (t Timing) GetRelayInterval() time.Duration { return max(t.MinRefreshLead/6, minMessageInterval) }

// GetBulletinLifetime returns how long a refresh stays in its server's bulletins, and a bulletin at a relay.
func (t Timing) GetBulletinLifetime() time.Duration { return 4 * t.GetRelayInterval() }

// GetReportInterval returns the time for which a worker collects misses before it reports them.
func GetReportInterval(memberCount int) time.Duration {
	return max(minMessageInterval, time.Duration(memberCount)*reportSpacing)
}

// GetRefreshLead returns how long before its expiry a view is refreshed.
func (t Timing) GetRefreshLead(pageLatency, queueDelay, pollInterval time.Duration) time.Duration {
	return min(max(refreshLatencyCount*(pageLatency+queueDelay)+pollInterval+t.Margin, t.MinRefreshLead), t.Staleness/2)
}

// GetViewPages returns the size of a full view.
func GetViewPages(memberCount int) int {
	return min(memberCount*ViewPagesPerWorker, max(MaxViewPages, min(memberCount/membersPerViewPage, maxLargeViewPages)))
}

package rangesync

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tidwall/btree"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/readahead"
)

// exploration finds the ranges in which misses are dense. Only a LIST tells how many pages lie between two samples.
type exploration struct {
	// samples has the recent misses outside every view, and sampleCost is their sum. arrivals has them oldest first.
	samples    btree.Map[string, *sample]
	sampleCost float64
	arrivals   []*sample
	// latencyBoundCost is the part of missCost whose callers are latency-bound.
	missCost, latencyBoundCost policy.DecayingSum
	// peakLoopRate is the highest recent rate of latencyBoundCost, and peakAt its time. It is kept for a period.
	peakLoopRate float64
	peakAt       clock.Time
	// probeCredit is the pages that misses have paid for, and earnedCredit those that dense views have.
	probeCredit  float64
	earnedCredit policy.DecayingSum
	// foundMisses over foundPages is the density of the recent views.
	foundMisses, foundPages policy.DecayingSum
	// sparseCount is the number of recent views that were not worth their LISTs. One that was halves it.
	sparseCount int
	// foundCost is the cost that the samples in those views would have by now, and foundCount is their number.
	foundCost, foundCount policy.DecayingSum
	// lookupSurplus is the sampled lookups less the sampled listings, for which no owner needs a share.
	lookupSurplus policy.DecayingSum
	// clusteredAt is when a subrange between two samples last had far more pages than expected.
	clusteredAt, plannedAt clock.Time
	// pageStride is the distance of a page in the latest probe for latency-bound callers, or nil.
	pageStride *readahead.Stride
	// overtakeAt is the earliest time of the next attempt to overtake readers in key order.
	overtakeAt clock.Time
}

type sample struct {
	key       string
	cost      float64
	arrivedAt clock.Time
}

// newExploration allows the first probe once the misses have cost as much as it does.
func newExploration() exploration { return exploration{probeCredit: 1 - policy.ProbeShare} }

// getMissRate returns the cost of the misses per second, over the last few reports.
func (c *coordinator) getMissRate(now clock.Time) float64 {
	return c.missCost.Get(now, c.timing.MaxWait/2) / (c.timing.MaxWait / 2).Seconds()
}

// predictMisses returns the misses per period of a range whose samples have the given cost.
func (c *coordinator) predictMisses(cost float64, now clock.Time) float64 {
	if cost <= 0 {
		return 0
	}
	return cost * max(c.getDemandRate(now)*c.timing.Staleness.Seconds()/max(c.sampleCost, cost), 1)
}

func (c *coordinator) removeSample(removed *sample) {
	if current, _ := c.samples.Get(removed.key); current == removed {
		c.samples.Delete(removed.key)
		c.sampleCost -= removed.cost
	}
}

func (c *coordinator) addMisses(report *missReport) {
	if c.isDenied {
		c.passToSubdirectories(report)
		return
	}
	now := c.network.Now()
	if report.IsScarce {
		c.scarceAt = now
	}
	c.missCost.Add(report.Cost, now, c.timing.MaxWait/2)
	c.latencyBoundCost.Add(report.LatencyBoundCost, now, c.timing.MaxWait/2)
	c.recordLoopRate(now)
	c.probeCredit = min(c.probeCredit+report.Cost*policy.ProbeShare/max(c.getListCost(), policy.ScarceListCost),
		policy.MaxViewPages)
	previousCost := c.sampleCost
	for _, key := range report.Samples {
		if strings.HasSuffix(key, "/") {
			c.lookupSurplus.Add(-1, now, c.timing.Lead)
		} else {
			c.lookupSurplus.Add(1, now, c.timing.Lead)
		}
		added := &sample{key, report.Cost / float64(len(report.Samples)), now}
		c.arrivals, c.sampleCost = append(c.arrivals, added), c.sampleCost+added.cost
		if replaced, ok := c.samples.Set(key, added); ok {
			c.sampleCost -= replaced.cost
		}
	}
	for len(c.arrivals) > policy.CoordinatorSampleCount ||
		(len(c.arrivals) > 0 && now.Sub(c.arrivals[0].arrivedAt) > c.timing.Staleness) {
		c.removeSample(c.arrivals[0])
		c.arrivals[0], c.arrivals = nil, c.arrivals[1:]
	}
	c.scaleFoundCost(max(c.sampleCost, policy.ReportSampleCount)/max(previousCost, policy.ReportSampleCount), now)
	if c.isWatching && now.Sub(c.plannedAt) >= policy.GetReportInterval(1)/2 {
		c.plannedAt = now
		c.overtakeReaders(now)
		c.explore(now)
	}
}

// scaleFoundCost follows the samples in the gaps, which grow and expire alike everywhere.
func (c *coordinator) scaleFoundCost(factor float64, now clock.Time) {
	cost, limit := c.foundCost.Get(now, c.timing.Lead), float64(c.toEntryCount(c.foundPages.Get(now, c.timing.Lead)))
	c.foundCost.Add(min(cost*factor, limit)-cost, now, c.timing.Lead)
}

// estimatePagesPerCost returns the pages per unit of the samples' cost. It errs upward while few have been counted.
func (c *coordinator) estimatePagesPerCost(now clock.Time) float64 {
	count := c.foundCount.Get(now, c.timing.Lead)
	cost := c.foundCost.Get(now, c.timing.Lead) * count / (count + 2)
	return c.foundPages.Get(now, c.timing.Lead) / max(cost, math.SmallestNonzeroFloat32)
}

// gap is a section without a cover, with its samples.
type gap struct {
	start, end string
	samples    []*sample
}

func (c *coordinator) findGaps(minSampleCount int) (gaps []gap) {
	for rest := c.samples.Values(); len(rest) > 0; {
		position := c.query.GetPath(rest[0].key)
		covering, isCovered := c.findCover(position)
		end := covering.end
		if !isCovered {
			end = c.findGapEnd(position)
		}
		count := max(sort.Search(len(rest), func(index int) bool { return object.IsEarlierEnd(end, rest[index].key) }), 1)
		if !isCovered && count >= minSampleCount {
			previous, _ := c.findPreviousCover(position)
			gaps = append(gaps, gap{previous.end, end, rest[:count]})
		}
		rest = rest[count:]
	}
	return gaps
}

// isProbingWasteful reports whether probes displace misses and keep finding nothing. Their credit is no bound then: in
// an overload, most of the misses that pay for them are never sent.
func (c *coordinator) isProbingWasteful(now clock.Time) bool {
	return c.sparseCount >= policy.MinSampleCount && c.scarceAt != 0 && now.Sub(c.scarceAt) < c.timing.Staleness
}

// explore spends the credit: on whole gaps while the recent views have been dense, and otherwise on single pages.
func (c *coordinator) explore(now clock.Time) {
	foundPages := c.foundPages.Get(now, c.timing.Lead)
	density := c.foundMisses.Get(now, c.timing.Lead) / max(foundPages, 1)
	isDense, credit := density >= c.getListCost(), c.probeCredit
	if isDense {
		credit += c.earnedCredit.Get(now, c.timing.Lead)
	}
	// More pages than the store lists within the lead would only wait, and hide the misses that correct the estimates.
	credit = min(credit, policy.ScarceMissRate-c.pendingPages)
	if c.isProbingWasteful(now) {
		credit, c.probeCredit = min(credit, 1-c.pendingPages), min(c.probeCredit, 1)
	}
	if credit < 1 {
		return
	}
	minSampleCount := policy.MinSampleCount
	if isDense && c.isLatencyBound(now) {
		minSampleCount = 1
	}
	gaps, spent := c.findGaps(minSampleCount), 0.0
	sampleCount := 0
	for _, g := range gaps {
		sampleCount += len(g.samples)
	}
	c.random.Shuffle(len(gaps), func(i, j int) { gaps[i], gaps[j] = gaps[j], gaps[i] })
	for _, g := range gaps {
		budget := credit * float64(len(g.samples)) / float64(sampleCount)
		switch {
		case credit-spent < 1:
		case isDense && (c.clusteredAt == 0 || now.Sub(c.clusteredAt) > c.timing.Lead):
			spent += c.fillGap(g, density, max(budget, min(float64(c.getViewPages()), policy.ProofFactor*credit)), now)
		default:
			spent += c.probeGap(g, budget)
		}
	}
	c.earnedCredit.Add(-max(spent-c.probeCredit, 0), now, c.timing.Lead)
	c.probeCredit = max(c.probeCredit-spent, 0)
}

// getKeyBefore returns a start-after key that is just before key, and not before the gap. S3 accepts only UTF-8.
func (g *gap) getKeyBefore(key string) string {
	before := strings.ToValidUTF8(key[:len(key)-1], "")
	if before > key {
		return g.start
	}
	return max(before, g.start)
}

// probeGap lists one page at each of a few evenly spaced samples, and returns their number.
func (c *coordinator) probeGap(g gap, budget float64) (spent float64) {
	stride := max(len(g.samples)/max(int(budget), 1), policy.MinSampleCount)
	// A few samples can be one small dataset, which a single page from the first would cover.
	offset := 0
	if stride > policy.ReportSampleCount {
		offset = c.random.IntN(stride)
	}
	var starts []string
	for index := offset; index < len(g.samples) && len(starts) < len(g.samples)/stride; index += stride {
		starts = append(starts, g.getKeyBefore(g.samples[index].key))
	}
	slices.Sort(starts)
	starts = append(slices.Compact(starts), g.end)
	for index, start := range starts[:len(starts)-1] {
		c.network.CountEvent("range_probed")
		section := object.Section{Start: start, End: starts[index+1]}
		spent += c.openSampledView(coherence.Plan{Section: section, LastLimit: c.toEntryCount(1), ExpectedCount: c.toEntryCount(1)}, c.getListCost())
	}
	return spent
}

// fillGap lists about budget pages of the gap, with its samples as split keys.
func (c *coordinator) fillGap(g gap, density, budget float64, now clock.Time) (spent float64) {
	c.network.CountEvent("range_dense")
	start, subrangeLimit := cmp.Or(g.start, g.getKeyBefore(g.samples[0].key)), c.toEntryCount(math.Ceil(policy.SubrangePages))
	parts := c.divideGap(g, start, budget, now)
	plan, viewPages, subrangePages := coherence.Plan{Section: object.Section{Start: start}}, 0.0, 0.0
	for _, s := range parts {
		subrangePages += s.pageCount
		isLast := s.key == g.samples[len(g.samples)-1].key
		if subrangePages < policy.SubrangePages && !isLast {
			continue
		}
		viewPages, plan.InnerLimit = viewPages+subrangePages, max(plan.InnerLimit,
			subrangeLimit+c.toEntryCount(math.Ceil(policy.SubrangeLimitFactor*subrangePages)))
		if !isLast && viewPages < float64(c.getViewPages()) && spent+viewPages < budget {
			plan.SplitKeys, subrangePages = append(plan.SplitKeys, s.key), 0
			continue
		}
		plan.End, plan.LastLimit, plan.ExpectedCount = s.key, plan.InnerLimit, c.toEntryCount(viewPages)
		if isLast {
			plan.End = g.end
			if !c.isLatencyBound(now) {
				plan.LastLimit = c.toEntryCount(math.Ceil(subrangePages))
			}
		}
		spent += c.openSampledView(plan, density)
		if spent >= budget {
			break
		}
		plan, viewPages, subrangePages = coherence.Plan{Section: object.Section{Start: s.key}}, 0, 0
	}
	return spent
}

// openSampledView returns the plan's expected number of pages. The view's result corrects the estimates.
func (c *coordinator) openSampledView(plan coherence.Plan, density float64) float64 {
	expectedPages := float64(c.engine.CountPages(plan.ExpectedCount))
	request := &coherence.OpenRequest{
		Plan: plan, PredictedMisses: density * expectedPages, IsLikelySparse: c.isProbingWasteful(c.network.Now()),
	}
	request.IsPrefetched = len(plan.SplitKeys) > 0 && c.lookupSurplus.Get(c.network.Now(), c.timing.Lead) > 0
	c.openView(request, func(reply *coherence.OpenReply) {
		now, cost := c.network.Now(), 0.0
		var covered []*sample
		c.samples.Ascend(plan.Start+"\x00", func(key string, s *sample) bool {
			isCovered := !object.IsEarlierEnd(reply.End, key)
			if isCovered {
				covered, cost = append(covered, s), cost+s.cost
			}
			return isCovered
		})
		count := len(covered)
		if count > 0 && len(plan.SplitKeys) == 0 {
			count--
			cost -= covered[0].cost // one sample has chosen the view, and is no evidence
		}
		predicted, pageCount := c.predictMisses(cost, now), float64(c.engine.CountPages(reply.EntryCount))
		if c.isLatencyBound(now) {
			predicted = max(predicted, c.estimateMissesByKeys(reply, now))
		}
		c.foundCost.Add(cost, now, c.timing.Lead)
		c.foundCount.Add(float64(count), now, c.timing.Lead)
		c.foundMisses.Add(predicted, now, c.timing.Lead)
		c.foundPages.Add(c.toPageCount(reply.EntryCount), now, c.timing.Lead)
		c.sparseCount++
		if earned := predicted / c.getListCost(); earned >= pageCount {
			c.sparseCount = min(c.sparseCount/2, policy.MinSampleCount)
			if c.isLatencyBound(now) {
				earned = math.Inf(1)
			}
			c.earnedCredit.Add(min(earned, policy.MaxGrowthFactor*pageCount), now, c.timing.Lead)
		}
		if len(plan.SplitKeys) > 0 && object.IsEarlierEnd(reply.End, plan.SplitKeys[len(plan.SplitKeys)/4]) {
			c.clusteredAt = now
		}
		for _, s := range covered {
			c.removeSample(s)
		}
		// Readers in descending order have left such a view before it opens, so it would never be proven.
		if pageCount == 1 && len(covered) >= policy.MinSampleCount && predicted >= policy.ProofFactor*policy.ListCost {
			c.readBackward(plan.Start, c.measureStride(reply.SampleKeys, reply.End, reply.EntryCount), firstReadAheadPages)
		}
	})
	return expectedPages
}

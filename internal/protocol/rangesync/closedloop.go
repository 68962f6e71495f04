package rangesync

import (
	"slices"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/readahead"
)

// The misses of callers in a closed loop are many pages apart. A listed page rarely has two, and they are too few as
// split keys, so distances between keys stand in for both.

// isLatencyBound reports whether most of the recent misses are from callers in a closed loop. Their misses stay few, so
// they pay for little and are the only evidence of a gap, and they speed up only once nearly all is listed.
func (c *coordinator) isLatencyBound(now clock.Time) bool {
	timeConstant := c.timing.MaxWait / 2
	return c.latencyBoundCost.Get(now, timeConstant) > max(c.missCost.Get(now, timeConstant)/2, policy.MinSampleCount)
}

// recordLoopRate replaces a peakLoopRate that is lower than the current rate of latency-bound misses, or older than a period.
func (c *coordinator) recordLoopRate(now clock.Time) {
	timeConstant := c.timing.MaxWait / 2
	rate := c.latencyBoundCost.Get(now, timeConstant) / timeConstant.Seconds()
	if rate >= c.peakLoopRate || now.Sub(c.peakAt) > c.timing.Staleness {
		c.peakLoopRate, c.peakAt = rate, now
	}
}

// getDemandRate returns the miss rate from which misses are predicted. The LISTs of a cold start delay the misses of a closed
// loop, which then sends fewer. At that rate the remaining ranges would seem too sparse to list, so its peak counts.
func (c *coordinator) getDemandRate(now clock.Time) float64 {
	if c.isLatencyBound(now) {
		return max(c.getMissRate(now), c.peakLoopRate)
	}
	return c.getMissRate(now)
}

// estimateMissesByKeys returns the misses per period that a new view would have at the spacing of the next samples.
func (c *coordinator) estimateMissesByKeys(reply *coherence.OpenReply, now clock.Time) float64 {
	var keys []string
	cost := 0.0
	c.samples.Ascend(reply.End, func(key string, s *sample) bool {
		keys, cost = append(keys, key), cost+s.cost
		return len(keys) < policy.ReportSampleCount
	})
	pageCount := c.toPageCount(reply.EntryCount)
	if len(keys) < policy.MinSampleCount || reply.End == "" || pageCount < 1 {
		return 0
	}
	c.pageStride = readahead.NewStride(slices.Concat(reply.SampleKeys[:1], keys, reply.SampleKeys[1:]), pageCount)
	return c.predictMisses(cost, now) * pageCount / max(c.pageStride.CountBetween(reply.End, keys[len(keys)-1]), pageCount)
}

// maxDistanceFactor is the multiple of their expected distance from which two samples probably have a jump in the keys
// between them.
const maxDistanceFactor = 16

// gapPart is a candidate split key, with the expected pages since the previous one.
type gapPart struct {
	key       string
	pageCount float64
}

// divideGap returns the samples of g, with guessed keys between distant ones, for somewhat over budget pages.
func (c *coordinator) divideGap(g gap, start string, budget float64, now clock.Time) (parts []gapPart) {
	mayGuess := c.pageStride != nil && c.isLatencyBound(now)
	for _, s := range g.samples {
		if budget < -policy.MaxViewPages {
			break
		}
		pageCount := s.cost * c.estimatePagesPerCost(now)
		if mayGuess && pageCount > 1 {
			if distance := c.pageStride.CountBetween(start, s.key); distance < maxDistanceFactor*pageCount {
				// Before any sample has been counted, the distance can be millions of pages.
				count := min(distance, (budget+policy.MaxViewPages)/policy.SubrangePages+1)
				for _, key := range c.pageStride.Multiply(policy.SubrangePages).GetKeysAfter(start, s.key, int(count)) {
					parts = append(parts, gapPart{key, policy.SubrangePages})
					distance, budget = distance-policy.SubrangePages, budget-policy.SubrangePages
				}
				pageCount = max(distance, 0)
			}
		}
		pageCount = min(pageCount, policy.MaxViewPages/4)
		parts, start, budget = append(parts, gapPart{s.key, pageCount}), s.key, budget-pageCount
	}
	return parts
}

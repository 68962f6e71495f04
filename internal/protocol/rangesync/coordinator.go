package rangesync

import (
	"errors"
	"strings"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
	"github.com/loxbridge/ringcache/internal/protocol/span"
)

// coordinator opens the range-sync views of one query. The open ones are among its worker's watches, so a new
// coordinator needs nothing from the old one.
type coordinator struct {
	*Syncer
	query      object.Query
	reportedAt clock.Time
	// isWatching means that the watches are complete, and isDenied that the store has refused to list the prefix.
	isWatching, isDenied bool
	openings             span.Tree[*coherence.OpenRequest]
	pendingPages         float64
	// sparseMisses is the predicted misses of the views that only scarcity justifies. scarceAt is its latest report.
	sparseMisses policy.DecayingSum
	scarceAt     clock.Time

	exploration
	dueViews dueViews
}

func (s *Syncer) getCoordinator(query object.Query) *coordinator {
	c := s.coordinators[query]
	if c != nil {
		c.reportedAt = s.network.Now()
		return c
	}
	c = &coordinator{
		Syncer: s, query: query, reportedAt: s.network.Now(), exploration: newExploration(), dueViews: newDueViews(),
	}
	s.coordinators[query] = c
	release := s.engine.ShareDirectory(query.Prefix, func(err error) { c.isWatching = err == nil })
	var expire func()
	expire = func() {
		if c.isWatching && !c.isDenied && s.network.Now().Sub(c.reportedAt) < s.timing.Staleness {
			s.network.AfterFunc(s.timing.Staleness/2, expire)
			return
		}
		c.isWatching = false
		delete(s.coordinators, query)
		release()
	}
	s.network.AfterFunc(s.timing.Staleness, expire)
	return c
}

// getListCost returns the cost of a LIST: its price, unless the misses that this leaves would limit the throughput of
// their callers or exceed the request rate.
func (c *coordinator) getListCost() float64 {
	now, period := c.network.Now(), c.timing.Staleness
	if c.isLatencyBound(now) {
		return policy.LatencyBoundListCost
	}
	missRate := c.getMissRate(now) + c.sparseMisses.Get(now, 2*period)/(2*period).Seconds()
	if missRate > policy.ScarceMissRate || (c.scarceAt != 0 && now.Sub(c.scarceAt) < period) {
		return policy.ScarceListCost
	}
	return policy.ListCost
}

// passToSubdirectories reports the samples one level deeper, where the store may allow LISTs.
func (c *coordinator) passToSubdirectories(report *missReport) {
	length := len(c.query.Prefix.Key())
	for _, key := range report.Samples {
		if index := strings.IndexByte(key[length:], '/'); index >= 0 {
			c.addSample(object.Query{Prefix: c.query.GetPath(key[:length+index+1])}, key,
				report.Cost/float64(len(report.Samples)))
		}
	}
}

// openView counts the plan's whole section as covered until the view is open. Then it calls onOpened, unless that is nil.
func (c *coordinator) openView(request *coherence.OpenRequest, onOpened func(*coherence.OpenReply)) {
	request.Query, request.Kind, request.ListCost = c.query, policy.RangeSyncView, c.getListCost()
	request.IsListedNext = c.lookupSurplus.Get(c.network.Now(), c.timing.Lead) < 0 // Most of the misses are listings.
	bounds := span.OfSection(request.Section)
	if bounds.IsEmpty() {
		return
	}
	node := c.openings.Insert(bounds, request)
	pageCount := float64(c.engine.CountPages(request.ExpectedCount))
	c.pendingPages += pageCount
	c.engine.Open(request, func(reply *coherence.OpenReply, err error) {
		c.pendingPages -= pageCount
		c.openings.Remove(node)
		if errors.Is(err, object.ErrAccessDenied) {
			c.network.CountEvent("range_denied")
			c.isDenied = true
		}
		if errors.Is(err, object.ErrThrottled) {
			c.plannedAt = c.network.Now().Add(c.timing.Margin)
			if request.IsPrefetched && !request.IsReplacement {
				c.earnedCredit.Add(pageCount, c.network.Now(), c.timing.Lead)
			}
		}
		if err == nil && onOpened != nil {
			onOpened(reply)
		}
	})
}

// cover is a section that has a view or an opening. An empty Start or End is unbounded.
type cover struct {
	start, end string
	entryCount int
	isListed   bool
}

// visitCovers passes to visit the views, and then the openings, that overlap bounds. Each series ends when it returns false.
func (c *coordinator) visitCovers(bounds span.Span, isBackward bool, visit func(cover) bool) {
	for info := range c.engine.FindViews(c.query, bounds, isBackward) {
		if info.HasExtent && !visit(cover{info.Start, info.End, info.EntryCount, true}) {
			break
		}
	}
	openings := c.openings.Overlapping(bounds)
	if isBackward {
		openings = c.openings.OverlappingBackward(bounds)
	}
	for request := range openings {
		if !visit(cover{request.Start, request.End, request.ExpectedCount, false}) {
			break
		}
	}
}

func (c *coordinator) getPosition(key string) object.Path { return span.GetPositionAfter(c.query, key) }

// isLastEnd reports whether no key of the prefix follows the section end.
func (c *coordinator) isLastEnd(end string) bool {
	return end == "" || !c.getPosition(end).HasPrefix(c.query.Prefix)
}

// findCover returns the cover of position that reaches farthest.
func (c *coordinator) findCover(position object.Path) (found cover, ok bool) {
	c.visitCovers(span.OfPath(position), false, func(other cover) bool {
		if !ok || object.IsEarlierEnd(found.end, other.end) {
			found, ok = other, true
		}
		return true
	})
	return found, ok
}

// findGapEnd returns the start of the first cover that starts after position, or "".
func (c *coordinator) findGapEnd(position object.Path) (end string) {
	c.visitCovers(span.New(position, span.OfPrefix(c.query.Prefix).End), false, func(next cover) bool {
		isLater := c.getPosition(next.start) > position
		if isLater && object.IsEarlierEnd(next.start, end) {
			end = next.start
		}
		return !isLater
	})
	return end
}

// findPreviousCover returns the cover that starts last before position.
func (c *coordinator) findPreviousCover(position object.Path) (found cover, ok bool) {
	if position > c.query.Prefix {
		c.visitCovers(span.New(c.query.Prefix, position), true, func(other cover) bool {
			if !ok || other.start > found.start {
				found, ok = other, true
			}
			return false
		})
	}
	return found, ok
}

func (c *coordinator) getViewPages() int { return policy.GetViewPages(len(c.network.Ring.Members)) }

func (c *coordinator) toEntryCount(pageCount float64) int {
	return max(int(pageCount*float64(c.engine.GetPageSize())), 1)
}

func (c *coordinator) toPageCount(entryCount int) float64 {
	return float64(entryCount) / float64(c.engine.GetPageSize())
}

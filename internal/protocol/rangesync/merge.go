package rangesync

import (
	"math"
	"slices"

	"github.com/loxbridge/ringcache/internal/protocol/coherence"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// dueView is a view in the second half of its period. Its server waits for the decision.
type dueView struct {
	*coherence.ViewReport
	decide func(isMerged bool)
}

// isSparserThan reports whether v has far fewer misses per entry than other, beyond chance. The cost rule sees only a
// view's mean, so merging the two would keep the pages behind slow readers listed.
func (v *dueView) isSparserThan(other *dueView) bool {
	most, least := v.PredictedMisses+2*math.Sqrt(v.PredictedMisses+1), other.PredictedMisses-2*math.Sqrt(other.PredictedMisses)
	return policy.MaxMergeDensityRatio*most*float64(other.ExpectedCount) < least*float64(v.ExpectedCount)
}

// dueViews has the undecided views by their bounds.
type dueViews struct {
	byStart, byEnd map[string]*dueView
}

func newDueViews() dueViews { return dueViews{map[string]*dueView{}, map[string]*dueView{}} }

func (d dueViews) remove(view *dueView, isMerged bool) {
	delete(d.byStart, view.Start)
	delete(d.byEnd, view.End)
	view.decide(isMerged)
}

// recordDueView merges a view with its neighbors shortly before its refresh. A view costs every sharer a watch and
// renewals, and its last page is half empty on average.
func (c *coordinator) recordDueView(report *dueView) {
	pageCount := float64(c.engine.CountPages(report.ExpectedCount))
	if report.PredictedMisses < policy.ListCost*pageCount {
		c.sparseMisses.Add(report.PredictedMisses, c.network.Now(), 2*c.timing.Staleness)
	}
	isDuplicate := c.dueViews.byStart[report.Start] != nil || c.dueViews.byEnd[report.End] != nil
	isSparse := report.PredictedMisses < c.getListCost()*c.toPageCount(report.ExpectedCount)
	if isDuplicate || isSparse {
		report.decide(false)
		return
	}
	c.dueViews.byStart[report.Start], c.dueViews.byEnd[report.End] = report, report
	c.network.AfterFunc(report.RefreshDelay-c.timing.Margin, func() {
		if c.dueViews.byStart[report.Start] == report {
			c.mergeViews(report)
		}
	})
}

func (c *coordinator) mergeViews(due *dueView) {
	group, entryCount := []*dueView{due}, due.ExpectedCount
	fits := func(neighbor *dueView) bool {
		// A view of under a page is often not worth its LIST alone, so it may join a full one.
		return neighbor != nil && !due.isSparserThan(neighbor) && !neighbor.isSparserThan(due) &&
			(c.toPageCount(entryCount+neighbor.ExpectedCount) <= policy.MaxMergeFactor*float64(c.getViewPages()) ||
				(c.toPageCount(min(entryCount, neighbor.ExpectedCount)) < 1 &&
					c.toPageCount(max(entryCount, neighbor.ExpectedCount)) < 2*float64(c.getViewPages())))
	}
	for next := c.dueViews.byStart[due.End]; fits(next) && next.Start != ""; next = c.dueViews.byStart[next.End] {
		group, entryCount = append(group, next), entryCount+next.ExpectedCount
	}
	for previous := c.dueViews.byEnd[due.Start]; fits(previous) &&
		previous.End != ""; previous = c.dueViews.byEnd[previous.Start] {
		group, entryCount = slices.Insert(group, 0, previous), entryCount+previous.ExpectedCount
	}
	// Every owner fetches its share of the merged view again, which only several views fewer are worth.
	if len(group) == 1 || (3*c.toPageCount(entryCount) > float64(len(group)*c.getViewPages()) &&
		!slices.ContainsFunc(group, c.isUnsustainable)) {
		c.dueViews.remove(due, false)
		return
	}
	c.network.CountEvent("views_merged")
	request := &coherence.OpenRequest{IsReplacement: true, IsPrefetched: due.HasReplicas}
	request.Start, request.End, request.ExpectedCount = group[0].Start, group[len(group)-1].End, entryCount
	for _, member := range group {
		c.dueViews.remove(member, true)
		request.SplitKeys = append(append(request.SplitKeys, member.Start), member.SplitKeys...)
		request.InnerLimit, request.PredictedMisses = max(request.InnerLimit,
			member.InnerLimit), request.PredictedMisses+member.PredictedMisses
	}
	request.LastLimit = request.InnerLimit
	c.openView(request, nil)
}

// isUnsustainable reports whether a view is dense, but too short to be worth its LIST.
func (c *coordinator) isUnsustainable(view *dueView) bool {
	return view.PredictedMisses < policy.ProofFactor*policy.ListCost && c.toPageCount(view.ExpectedCount) < 1
}

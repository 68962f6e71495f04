package recovery

import (
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// This file decides how far the LISTs of new views run in parallel, above all in a cold start.

// A saturated view server lists up to maxJoinFactor subranges as one, by one more for each parallelSubrangeCount in progress.
const maxJoinFactor, parallelSubrangeCount = 4, 16

// SelectJoinFactor returns how many subranges of a new view are listed as one. The last page of each is half wasted, which
// buys nothing while the worker's LISTs already wait for a processor, or for longer than the joined subrange takes.
// backlogPageCount is their wait for the store, in latencies of a page.
func (p *Planner[Server]) SelectJoinFactor(backlogPageCount, idleCPUShare float64) int {
	if backlogPageCount < maxJoinFactor*policy.SubrangePages && idleCPUShare > policy.UnpacedIdleCPUShare/2 {
		return 1
	}
	return min(1+p.openingSubrangeCount/parallelSubrangeCount, maxJoinFactor)
}

// StartOpening records a new view with subrangeCount subranges. finish follows its first round or its failure.
func (p *Planner[Server]) StartOpening(subrangeCount int) (finish func()) {
	p.openingSubrangeCount += subrangeCount
	return func() { p.openingSubrangeCount -= subrangeCount }
}

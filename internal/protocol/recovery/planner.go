// Package recovery plans the work that restores a worker's hit rate after a ring change. Ring transitions, missing
// replicas and the views of departed servers go in. The order and pace of fetches, reopenings and moves come out.
//
// It sends no message, reads no clock, and has no access to anything that can be served. Package coherence carries out
// each decision under its own safety rules, so a wrong decision costs only time.
package recovery

import (
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/protocol/policy"
)

// Planner is the recovery state of one incarnation. Server identifies a view server to the caller.
type Planner[Server comparable] struct {
	timing policy.Timing

	// removedAt is when an epoch last removed a member, or 0.
	removedAt clock.Time
	// nextMoveAt is the earliest time at which another view moves to a joiner.
	nextMoveAt clock.Time

	// nextReopenAt is the latest time that a gradual reopening has reserved.
	nextReopenAt          clock.Time
	pendingReopeningCount int
	// openingSubrangeCount is the subranges of the new range-sync views whose first updates are running.
	openingSubrangeCount int

	// queue has the servers whose partitions wait for the window, in order, and isQueued has exactly those.
	queue    []Server
	isQueued map[Server]bool
	// usedWindow is the cost of the batches that are running or pausing. None starts from window on.
	usedWindow, window int
}

// NewPlanner returns a Planner without work.
func NewPlanner[Server comparable](timing policy.Timing) *Planner[Server] {
	return &Planner[Server]{timing: timing, isQueued: map[Server]bool{}, window: policy.PartitionWindow}
}

// Transition is one effect of an adopted epoch on this worker. An epoch can have both, as a skipped one does.
type Transition uint8

const (
	// Join means that a new member can have taken paths from this worker.
	Join Transition = iota
	// Removal means that this worker can have gained the paths of a former member.
	Removal
)

// HandleTransition records transition.
func (p *Planner[Server]) HandleTransition(transition Transition, now clock.Time) {
	switch transition {
	case Join:
		p.PostponeMoves(now) // A joiner fetches its partitions before it gets views, which would double its messages.
	case Removal:
		p.removedAt = now
	}
}

// GetHedgeInterval returns how long a page waits for the settlement of transition before it gets a second read, or 0.
func (p *Planner[Server]) GetHedgeInterval(transition Transition) time.Duration {
	if transition != Removal {
		return 0
	}
	return p.timing.Margin / 4
}

// IsWarmingUp reports whether a removal is so recent that callers still wait, and so show less demand than they have.
func (p *Planner[Server]) IsWarmingUp(now clock.Time) bool {
	return p.removedAt != 0 && now.Sub(p.removedAt) < policy.WarmUpPeriodCount*p.timing.Staleness
}

// IsRestartLikely reports whether a removal is so recent that its member can be about to return. The replicas that were not
// extended meanwhile are then complete again, and have nothing to free.
func (p *Planner[Server]) IsRestartLikely(now clock.Time) bool {
	return p.removedAt != 0 && now.Sub(p.removedAt) < p.timing.Staleness
}

// ReserveMove reports whether a view may now move to the joiner that owns its hash. Views move one at a time.
func (p *Planner[Server]) ReserveMove(now clock.Time) bool {
	if now < p.nextMoveAt {
		return false
	}
	p.nextMoveAt = now.Add(p.timing.Margin)
	return true
}

// IsOverloaded reports whether a worker has no time for the refreshes of another view. queueDelay is the wait of its store requests.
func (p *Planner[Server]) IsOverloaded(queueDelay time.Duration, idleCPUShare float64) bool {
	return queueDelay >= p.timing.Margin || idleCPUShare < saturatedIdleCPUShare
}

// ReserveOffer reports whether a view may now move from a server whose refreshes are about to end after their views expire.
func (p *Planner[Server]) ReserveOffer(queueDelay time.Duration, now clock.Time) bool {
	return queueDelay >= p.timing.Lead && p.ReserveMove(now)
}

// PostponeMoves keeps every view at its server for a staleness.
func (p *Planner[Server]) PostponeMoves(now clock.Time) { p.nextMoveAt = now.Add(p.timing.Staleness) }

// Progress is what a Planner does not decide: how far the takeover itself has come.
type Progress struct {
	// IsTakingOver means that requests can wait for the settlement of the current epoch, or for a lease.
	IsTakingOver bool
	// IsRebuildingHome means that requests can wait for the reports about the directories that this worker has gained.
	IsRebuildingHome bool
}

// Status is the recovery that a worker has yet to do. It is the zero value when there is none.
type Status struct {
	Progress
	// QueuedServerCount counts the view servers whose partitions wait for a fetch, and ActiveEntryCount the entries of
	// the fetches that are running or pausing.
	QueuedServerCount, ActiveEntryCount int
	// PendingReopeningCount counts the views of departed servers that this worker has yet to open again.
	PendingReopeningCount int
}

// GetStatus returns progress together with the planned work.
func (p *Planner[Server]) GetStatus(progress Progress) Status {
	return Status{
		Progress: progress, QueuedServerCount: len(p.queue), ActiveEntryCount: p.usedWindow,
		PendingReopeningCount: p.pendingReopeningCount,
	}
}

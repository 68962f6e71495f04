// Package readahead decides which ranges of a large listing to list in parallel, ahead of its clients. The store has
// no call that splits a key range, so the planner guesses split keys from the keys that it has seen.
package readahead

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/metadata"
)

const (
	// maxTaskCount LISTs of 200 ms in flight take under half of a prefix's request budget.
	maxTaskCount = 320
	maxWindow    = 1 << 14
	// minSplitWindow is the window from which a listing is long enough to be worth the LISTs that find nothing.
	minSplitWindow = 8
	// fastGrowthWindow is the window from which a stall doubles it. Below, a stall adds half.
	fastGrowthWindow = 64
	// stallInterval is the longest time from the end of a stall to the next one, for a client that the store is holding up.
	stallInterval = time.Second
)

// Config is the configuration of a Planner.
type Config struct {
	// Lifetime is the age from which a listed range is listed again.
	Lifetime time.Duration
	// SectionPages is the most store pages that one task lists.
	SectionPages int
}

// Task asks for a view from Start to End, of at most PageLimit store pages. An empty End is unbounded.
type Task struct {
	Start, End string
	PageLimit  int
}

// Result describes the view that a Task has produced.
type Result struct {
	End                   string
	EntryCount, PageCount int
	// SampleKeys are evenly spaced keys of the view, from its first to its last.
	SampleKeys []string
	// Age is the time since the view's first LIST.
	Age time.Duration
}

type spanState int

const (
	unlisted spanState = iota
	opening
	listed
)

// span is the keys from start to the start of the next span.
type span struct {
	start               string
	state               spanState
	pageCount           int
	listedAt, reachedAt clock.Time
	// run is the run that the span's first keys are expected to continue. canSplit is true if they are known to.
	run      run
	canSplit bool
}

// Planner is the read-ahead of one listing. It is not safe for concurrent use.
type Planner struct {
	config Config
	spans  []*span // sorted, and contiguous up to the end of the key space
	splitter
	// position is the section that a client reached last, and window is the number of pages to have listed from there on.
	position string
	window   int
	// isStalled is true if that client had to wait. stalledAt is the latest time at which a client was waiting.
	isStalled bool
	stalledAt clock.Time
	// speedLimit, unless it is 0, is an upper bound on the window. It comes from reachedPageCount,
	// the size of the sections that clients have reached since measuredAt.
	speedLimit, reachedPageCount int
	measuredAt                   clock.Time

	taskCount int
}

// NewPlanner returns a Planner that plans nothing until a client stalls.
func NewPlanner(config Config) *Planner {
	return &Planner{config: config, spans: []*span{{}}}
}

func (p *Planner) findIndex(key string) int {
	return sort.Search(len(p.spans), func(i int) bool { return p.spans[i].start > key }) - 1
}

func (p *Planner) getEnd(index int) string {
	if index+1 < len(p.spans) {
		return p.spans[index+1].start
	}
	return ""
}

// RecordProgress records that a client has reached the section at start. The window grows only while clients wait
// for the store, so it stays small for a client that is slower than the store, and for one that stops early.
func (p *Planner) RecordProgress(start string, isStalled bool, now clock.Time) {
	if isStalled {
		switch {
		case now.Sub(p.stalledAt) >= stallInterval:
		case p.window < fastGrowthWindow:
			p.window += max(p.window/2, 1)
		default:
			p.window = min(2*p.window, maxWindow)
		}
		p.window, p.stalledAt = max(p.window, 1), now
	}
	p.position, p.isStalled = start, isStalled
	index := p.findIndex(start)
	// When sections are listed again, every client among them reports one, which is no progress of the listing.
	if s := p.spans[index]; s.reachedAt == 0 || now.Sub(s.reachedAt) > p.config.Lifetime {
		s.reachedAt, p.reachedPageCount = now, p.reachedPageCount+max(s.pageCount, 1)
	}
	switch s := p.spans[index]; {
	case s.state == opening, s.state == listed && !isStalled:
	case s.start != start:
		p.spans = slices.Insert(p.spans, index+1, &span{start: start})
	case now.Sub(s.listedAt) > stallInterval: // the view is probably gone, as opposed to this report being late
		s.state = unlisted
	}
}

// measureSpeed limits the window to what the clients read in half of a lifetime, so that it does not expire unread.
// Their speed shows only while the store does not hold them up, so an interval with a stall can only raise the limit.
func (p *Planner) measureSpeed(now clock.Time) {
	elapsed := now.Sub(p.measuredAt)
	if elapsed < stallInterval {
		return
	}
	limit := max(int(time.Duration(p.reachedPageCount)*p.config.Lifetime/2/elapsed), minSplitWindow)
	if p.speedLimit != 0 {
		limit = min(limit, 2*max(p.speedLimit, fastGrowthWindow)) // one fast interval must not start a burst
	}
	if hasStalled := p.isStalled || p.stalledAt >= p.measuredAt; !hasStalled || p.speedLimit != 0 && limit > p.speedLimit {
		p.speedLimit = limit
	}
	p.reachedPageCount, p.measuredAt = 0, now
}

func (p *Planner) getWindow() int { return min(p.window, cmp.Or(p.speedLimit, maxWindow)) }

// PlanTasks returns the tasks to start now. The caller reports each with RecordResult or RecordFailure.
func (p *Planner) PlanTasks(now clock.Time) (tasks []Task) {
	p.measureSpeed(now)
	first, window := p.findIndex(p.position), p.getWindow()
	spareCount := p.countSpare(first, window, now)
	if window < p.window {
		// A limited window is always full, so its last span would otherwise be listed by one task after another.
		spareCount = max(spareCount, minSplitWindow)
	}
	for index, pageCount := first, 0; index < len(p.spans) && pageCount < window && p.taskCount < maxTaskCount; index++ {
		s := p.spans[index]
		if s.state == unlisted {
			if s.canSplit && spareCount > 0 && p.window >= minSplitWindow {
				spareCount -= p.splitSpan(index, spareCount)
			}
			// While clients wait and tasks are few, short tasks return their span sooner, to be split again.
			if s.pageCount = p.config.SectionPages; (p.isStalled || now.Sub(p.stalledAt) < stallInterval) && p.taskCount < maxTaskCount/2 {
				s.pageCount = 1
			}
			s.state, s.canSplit = opening, false
			p.taskCount++
			tasks = append(tasks, Task{s.start, p.getEnd(index), s.pageCount})
		}
		pageCount += s.pageCount
	}
	return tasks
}

// countSpare marks the expired spans in the window as unlisted, and returns how many more spans could be opened.
func (p *Planner) countSpare(first, window int, now clock.Time) int {
	pageCount, unlistedCount := 0, 0
	for _, s := range p.spans[first:] {
		if s.state == listed && now.Sub(s.listedAt) > p.config.Lifetime {
			s.state = unlisted
		}
		if s.state == unlisted {
			unlistedCount++
		}
		if pageCount += max(s.pageCount, 1); pageCount >= window {
			return 0
		}
	}
	return min((window-pageCount)/2, maxTaskCount-p.taskCount-unlistedCount)
}

// splitSpan divides an unlisted span at up to limit keys, and returns their number.
func (p *Planner) splitSpan(index, limit int) int {
	s := p.spans[index]
	keys := p.chooseSplitKeys(s.run, s.start, p.getEnd(index), p.config.SectionPages)
	keys = keys[max(0, len(keys)-limit):]
	for i, key := range keys {
		p.spans = slices.Insert(p.spans, index+1+i, &span{start: key, run: s.run})
	}
	return len(keys)
}

// RecordFailure returns the range of task to the plan.
func (p *Planner) RecordFailure(task Task) {
	p.taskCount--
	p.spans[p.findIndex(task.Start)].state = unlisted
}

// RecordResult records the view of task.
func (p *Planner) RecordResult(task Task, result Result, now clock.Time) {
	p.taskCount--
	index := p.findIndex(task.Start)
	s := p.spans[index]
	if s.state, s.pageCount, s.listedAt = listed, result.PageCount, now.Add(-result.Age); p.isStalled && task.Start == p.position {
		p.stalledAt = now
	}
	continued := p.learnResult(s.run, task.Start, result)
	// A view that its holder had already can pass the task's end.
	for index+1 < len(p.spans) && p.spans[index+1].state != opening && !metadata.IsEarlierEnd(result.End, p.getEnd(index+1)) {
		p.spans = slices.Delete(p.spans, index+1, index+2)
	}
	if metadata.IsEarlierEnd(result.End, p.getEnd(index)) {
		p.spans = slices.Insert(p.spans, index+1, &span{start: result.End, run: continued, canSplit: continued.firstKey != ""})
	}
}
